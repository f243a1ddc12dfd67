package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// A table is a sparse file of buckets, one to a block, so that a lookup reads
// one block and an insert changes one. Slots fill from the start of a bucket and
// are never freed. A table never grows: when any bucket is full, a larger table
// follows it. That happens at about three quarters of its capacity.
const (
	hashBytes      = 12
	outcomeBytes   = 6
	slotBytes      = hashBytes + len(Fingerprint{}) + outcomeBytes
	slotsPerBucket = volume.BlockSize / slotBytes

	minTableBytes = 4 * volume.BlockSize
	maxTableBytes = 512 << 20
)

// A slot's outcome is one of these, or firstAnswer plus an answer's address.
const (
	outcomeRunning = iota
	outcomeNotKept
	firstAnswer
	// No answer has the address that this would stand for, so older programs read it as an answer that is gone.
	outcomeRolledBack = 1<<(8*outcomeBytes) - 1
)

type salt [16]byte

// keyHash stands for a key. It is never all zeros, which marks a free slot.
type keyHash [hashBytes]byte

func hashKey(s salt, key string) keyHash {
	sum := sha256.Sum256(append(s[:], key...))
	sum[0] |= 1
	return keyHash(sum[:hashBytes])
}

type slot struct {
	hash        keyHash
	fingerprint Fingerprint
	outcome     uint64
}

func (s slot) encode() []byte {
	b := make([]byte, 0, slotBytes+8-outcomeBytes)
	b = append(append(b, s.hash[:]...), s.fingerprint[:]...)
	return binary.LittleEndian.AppendUint64(b, s.outcome)[:slotBytes]
}

func decodeSlot(b []byte) slot {
	var outcome [8]byte
	copy(outcome[:], b[slotBytes-outcomeBytes:slotBytes])
	return slot{keyHash(b), Fingerprint(b[hashBytes:]), binary.LittleEndian.Uint64(outcome[:])}
}

// bucket is the block of a table in which a hash belongs.
type bucket struct {
	offset int64
	data   [volume.BlockSize]byte
}

var buckets = sync.Pool{New: func() any { return new(bucket) }}

func (b *bucket) read(dir directory, table *file, hash keyHash) error {
	count := uint64(table.size / volume.BlockSize)
	b.offset = int64(binary.LittleEndian.Uint64(hash[hashBytes-8:])%count) * volume.BlockSize
	return dir.read(table.inode, b.data[:], b.offset)
}

// position returns where hash is, or else the first free slot. A full bucket
// without the hash gives -1.
func (b *bucket) position(hash keyHash) (at int, found bool) {
	for i := range slotsPerBucket {
		at = i * slotBytes
		if b.data[at] == 0 {
			return at, false
		}
		if bytes.Equal(b.data[at:at+hashBytes], hash[:]) {
			return at, true
		}
	}
	return -1, false
}

func findSlot(dir directory, table *file, hash keyHash) (slot, bool, error) {
	b := buckets.Get().(*bucket)
	defer buckets.Put(b)
	if err := b.read(dir, table, hash); err != nil {
		return slot{}, false, err
	}
	at, found := b.position(hash)
	if !found {
		return slot{}, false, nil
	}
	return decodeSlot(b.data[at:]), true, nil
}

// insert writes s into the newest of tables, starting another if need be.
func (l *Ledger) insert(tables *series, from account, s slot) (err error) {
	for table := tables.writable(); err == nil; table, err = l.extend(tables, l.nextTableBytes(*tables), 0) {
		if table == nil {
			continue
		}
		if fits, err := l.insertInto(table, from, s); fits || err != nil {
			return err
		}
	}
	return err
}

// insertInto reports false if the slot's bucket is full.
func (l *Ledger) insertInto(table *file, from account, s slot) (fits bool, _ error) {
	b := buckets.Get().(*bucket)
	defer buckets.Put(b)
	if err := b.read(l.dir, table, s.hash); err != nil {
		return false, err
	}
	at, _ := b.position(s.hash)
	if at < 0 {
		return false, nil
	}
	table.records++
	table.charge(from, int64(slotBytes))
	copy(b.data[at:], s.encode())
	return true, l.dir.write(table.inode, b.data[:], b.offset)
}

// nextTableBytes grows the tables while they overflow, and otherwise fits the
// next to the traffic that the last one saw.
func (l *Ledger) nextTableBytes(tables series) int64 {
	if len(tables) == 0 {
		return minTableBytes
	}
	last := tables[len(tables)-1]
	size := 2 * last.records * int64(slotBytes)
	if !last.closed {
		size = 3 * last.size
	}
	// A table must not spend the whole budget, or all that is left of it, while it is still empty.
	freeBytes := l.options.BudgetBytes - l.header.bytes()
	size = max(minTableBytes, min(size, maxTableBytes, l.options.BudgetBytes/8, freeBytes/2))
	return size - size%volume.BlockSize
}
