package entry

import (
	"bytes"
	"testing"
)

// 5eba9b2 takes it for a barrier, and ignores that one's payload.
func TestADateIsABarrierWithAPayload(t *testing.T) {
	want := CutOff{WallUntil: 7}
	data := want.Entry().Encode()
	decoded, err := Decode(data)
	if got, _ := decoded.CutOff(); err != nil || data[0] != byte(Barrier) || decoded.Kind != Date || got != want {
		t.Errorf("%q decodes as %+v, %v", data, decoded, err)
	}
	if decoded, _ = Decode(CutOff{}.Entry().Encode()); decoded.Kind != Date {
		t.Error("a date that says nothing would end a leader's fencing")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Entry{Kind: Part, Moment: Moment{Quiet: true, Locks: []byte("locks")}, Payload: []byte("patch")}.Encode())
	f.Add(Entry{Kind: Tombstone}.Encode())
	f.Add([]byte{byte(kinds)})
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := Decode(data)
		if err != nil {
			return
		}
		again, err := Decode(e.Encode())
		if err != nil || e.Kind >= kinds || again.Kind != e.Kind || again.Moment.Quiet != e.Moment.Quiet ||
			!bytes.Equal(again.Moment.Locks, e.Moment.Locks) || !bytes.Equal(again.Payload, e.Payload) {
			t.Fatalf("%+v came back as %+v, error %v", e, again, err)
		}
	})
}
