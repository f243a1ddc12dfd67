package volume

import (
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// The difference between two states is encoded as a list of operations. A cut's
// metadata, a copy's manifest and the index file all use it, and differ only in
// how much they say about blocks.
const (
	opSerial   byte = iota + 1 // the newest inode's serial
	opSelect                   // the inode to which the next operations apply
	opRemove                   // no operands
	opMeta                     // a mask, then each numeric field in it as a difference, then its other fields
	opEntry                    // a name and its inode, or 0
	opHoles                    // the first block and a count
	opBlocks                   // the first block, a count and that many refs
	opEnd                      // version, Sum and mark
	opReserved                 // the first word of reserved blocks, a count and the bits that each has
)

// detail is how much an encoding says about the blocks that changed.
type detail int

const (
	holesOnly     detail = iota // a cut's blocks travel apart from its metadata
	withChecksums               // a copy chooses slots of its own
	withSlots
	// withNewSlots only decodes. It reads what withChecksums wrote, and numbers the blocks as they come.
	withNewSlots
)

const (
	frameBytes = 256 << 10
	// MaxFrameBytes bounds a frame that [View.Describe] emits.
	MaxFrameBytes = 1 << 20
	maxMarkBytes  = MaxFrameBytes - 2*frameBytes
	maxRunBlocks  = 1024
	maxRunWords   = 32

	metaFields = 9
	targetBit  = 1 << metaFields
	btimeBit   = targetBit << 1
	xattrsBit  = targetBit << 2
)

// numbers lists the numeric fields, with those that change most in front, where
// one byte of mask reaches them.
func (m *meta) numbers() [metaFields]int64 {
	return [...]int64{m.mtime, m.ctime, m.size, int64(m.nlink), int64(m.mode), int64(m.uid), int64(m.gid), m.atime, int64(m.parent)}
}

func (m *meta) setNumbers(n [metaFields]int64) {
	m.mtime, m.ctime, m.size, m.atime, m.parent = n[0], n[1], n[2], n[7], Inode(n[8])
	m.nlink, m.mode, m.uid, m.gid = uint32(n[3]), uint32(n[4]), uint32(n[5]), uint32(n[6])
}

// stamp names a state at the end of its encoding.
type stamp struct {
	version id.Version
	sum     Sum
	mark    []byte
}

// encoder emits operations in frames, each of which decodes on its own. A frame
// is valid only during the call to emit. The same two states always give the
// same frames.
type encoder struct {
	detail detail
	emit   func(frame []byte) error
	err    error
	out    wire.Writer

	ino, selected Inode
	run           Range // of blocks not yet written to out
	refs          []ref // the run's, or empty if it is of holes

	omitted  []position // the new blocks, if the detail is holesOnly
	unlisted bool       // if set, nobody needs that list
}

// encodeState emits what turns from into to, and then to's stamp.
func encodeState(from, to *state, version id.Version, mark []byte, d detail, emit func([]byte) error) error {
	e := encoder{detail: d, emit: emit}
	e.changes(from, to)
	e.out.Byte(opEnd)
	e.out.Uint(uint64(version))
	e.out.Fixed64(uint64(to.sum()))
	e.out.Bytes(mark)
	e.flush()
	return e.err
}

// encodeMeta returns all that turns from into to, but for the new blocks, which it lists.
func encodeMeta(from, to *state) (meta []byte, omitted []position) {
	e := encoder{detail: holesOnly, emit: func(frame []byte) error {
		meta = append(meta, frame...)
		return nil
	}}
	e.changes(from, to)
	e.flush()
	return meta, e.omitted
}

func (e *encoder) flush() {
	if e.err == nil {
		e.err = e.emit(e.out)
	}
	e.out, e.selected = e.out[:0], 0
}

// begin starts an operation on the current inode.
func (e *encoder) begin(op byte) {
	if len(e.out) >= frameBytes {
		e.flush()
	}
	if e.selected != e.ino {
		e.selected = e.ino
		e.out.Byte(opSelect)
		e.out.Uint(uint64(e.ino))
	}
	e.out.Byte(op)
}

func (e *encoder) changes(from, to *state) {
	if from.lastSerial != to.lastSerial {
		e.out.Byte(opSerial)
		e.out.Uint(to.lastSerial)
	}
	diffFiles(from, to, func(ino Inode, before, after *file) {
		e.ino = ino
		if after == absent {
			e.begin(opRemove)
			return
		}
		e.meta(&before.meta, &after.meta)
		diffEntries(before.entries, after.entries, func(name string, _, child Inode) {
			e.begin(opEntry)
			e.out.Text(name)
			e.out.Uint(uint64(child))
		})
		diffTries(before.blocks, after.blocks, func(n uint64, _, r ref) {
			switch {
			case !r.isHole() && e.detail == holesOnly:
				if !e.unlisted {
					e.omitted = append(e.omitted, position{ino, int64(n)})
				}
			case int64(n) < blocksFor(after.size): // The new size implies the holes past it.
				e.block(int64(n), r)
			}
		})
		e.endRun()
		e.reserved(before, after)
	})
}

func (e *encoder) reserved(before, after *file) {
	var first, count, bits uint64
	endRun := func() {
		if count > 0 {
			e.begin(opReserved)
			e.out.Uint(first)
			e.out.Uint(count)
			e.out.Fixed64(bits)
		}
	}
	diffTries(before.reserved, after.reserved, func(word, _, set uint64) {
		if int64(word)*wordBlocks >= blocksFor(after.size) { // The new size implies this.
			return
		}
		if word != first+count || set != bits || count == maxRunWords {
			endRun()
			first, count, bits = word, 0, set
		}
		count++
	})
	endRun()
}

func (e *encoder) meta(before, after *meta) {
	if *before == *after {
		return
	}
	var mask uint64
	was, now := before.numbers(), after.numbers()
	for i := range now {
		if now[i] != was[i] {
			mask |= 1 << i
		}
	}
	if after.target != before.target {
		mask |= targetBit
	}
	if after.btime != before.btime {
		mask |= btimeBit
	}
	if after.xattrs != before.xattrs {
		mask |= xattrsBit
	}
	e.begin(opMeta)
	e.out.Uint(mask)
	for i := range now {
		if now[i] != was[i] {
			e.out.Int(now[i] - was[i])
		}
	}
	if mask&targetBit != 0 {
		e.out.Text(after.target)
	}
	if mask&btimeBit != 0 {
		e.out.Int(after.btime - after.atime) // which is mostly zero
	}
	if mask&xattrsBit != 0 {
		e.out.Text(after.xattrs.encoded())
	}
}

func (e *encoder) block(n int64, r ref) {
	if n != e.run.First+e.run.Count || r.isHole() != (len(e.refs) == 0) || len(e.refs) == maxRunBlocks {
		e.endRun()
	}
	if e.run.Count == 0 {
		e.run.First = n
	}
	e.run.Count++
	if !r.isHole() {
		e.refs = append(e.refs, r)
	}
}

func (e *encoder) endRun() {
	if e.run.Count == 0 {
		return
	}
	if len(e.refs) == 0 {
		e.begin(opHoles)
	} else {
		e.begin(opBlocks)
	}
	e.out.Uint(uint64(e.run.First))
	e.out.Uint(uint64(e.run.Count))
	var previous slot
	for _, r := range e.refs {
		e.out.Raw(r.checksum[:])
		if e.detail == withSlots {
			e.out.Int(int64(r.slot) - int64(previous))
			previous = r.slot
		}
	}
	e.run, e.refs = Range{}, e.refs[:0]
}
