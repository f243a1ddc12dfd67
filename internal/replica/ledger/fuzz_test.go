package ledger

import (
	"errors"
	"testing"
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
