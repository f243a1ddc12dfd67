package ledger

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"
)

// The volume's checksums should keep such bytes away. If they do not, a lookup still only fails.
func FuzzTablesAndAnswers(f *testing.F) {
	f.Add([]byte{firstAnswer}, []byte{3, 'a', 'b', 'c'})
	f.Add([]byte{0xff, 0xff, 0xff}, []byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, outcome, answers []byte) {
		r, key := newRig(t, 1<<20), Key{Text: "key"}
		r.must(r.Put(key, Record{State: Answered, Answer: make([]byte, 20)}))
		var b bucket
		table := r.header.keys[0]
		r.must(b.read(r.dir, table, hashKey(r.header.salt, key.Text)))
		r.must(r.dir.write(table.inode, outcome, b.offset+int64(slotBytes-outcomeBytes)))
		r.must(r.dir.write(r.header.answers[0].inode, answers, 0))
		if record, err := r.Lookup(key); err == nil && record.State == Absent || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("the key is %+v: %v", record, err)
		}
	})
}

// A forged ledger's files are sparse, and so cost its forger nothing.
func FuzzForgedLedger(f *testing.F) {
	const huge = 1 << 40
	honest := newRig(f, 1<<20)
	honest.must(honest.Put(Key{Text: "key"}, answered("answer")))
	header := honest.header.encode()
	f.Add(header, int64(len(header)), int64(huge), binary.AppendUvarint(nil, huge/2))
	f.Add(header, int64(huge), int64(1), []byte{})
	f.Fuzz(func(t *testing.T, header []byte, headerBytes, answersBytes int64, answers []byte) {
		r := newRig(t, 1<<20)
		r.must(r.Put(Key{Text: "key"}, answered("answer")))
		segment := r.header.answers[0].inode
		inode, _, err := r.dir.stat(headerName)
		if errors.Join(err, r.dir.replace(headerName, header), r.head.Truncate(inode, headerBytes, 0),
			r.dir.write(segment, answers, 0), r.head.Truncate(segment, answersBytes, 0), Rebase(r.head)) != nil {
			return
		}
		forged, err := Open(r.head, r.options)
		if err != nil {
			return
		}
		_, _ = forged.Lookup(Key{Text: "key"}) // any result will do
		_ = errors.Join(forged.Put(Key{Text: "new"}, answered("answer")), forged.Tick(100*time.Hour, 2))
	})
}
