package entry

import (
	"bytes"
	"testing"
)

func TestADateInAnOldLogIsReadButIsNoBarrier(t *testing.T) {
	for _, payload := range []string{`{}`, `{"until":{"node":"a","process":1,"at_ns":2},"wall_until":7}`} {
		if decoded, err := Decode(append([]byte{byte(Barrier)}, payload...)); err != nil || decoded.Kind != Date {
			t.Errorf("%s decodes as %+v, %v", payload, decoded, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Entry{Kind: Part, Moment: Moment{Quiet: true, Locks: []byte("locks")}, Payload: []byte("patch")}.Encode())
	f.Add(Entry{Kind: Tombstone}.Encode())
	f.Add([]byte{byte(kinds)})
	f.Add(Entry{Kind: Date, Payload: []byte("date")}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := Decode(data)
		if err != nil {
			return
		}
		again, err := Decode(e.Encode())
		isKnown := e.Kind < kinds || e.Kind == Date // which is stored as a barrier
		if err != nil || !isKnown || again.Kind != e.Kind || again.Moment.Quiet != e.Moment.Quiet ||
			!bytes.Equal(again.Moment.Locks, e.Moment.Locks) || !bytes.Equal(again.Payload, e.Payload) {
			t.Fatalf("%+v came back as %+v, error %v", e, again, err)
		}
	})
}
