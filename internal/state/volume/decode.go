package volume

import (
	"bytes"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// decoder applies one frame's operations to a draft. It rejects what could make
// later code panic or run away; whether the result is right is for the Sum to say.
type decoder struct {
	*wire.Reader
	draft  *draft
	detail detail
	ino    Inode
}

// apply carries out a frame. If the frame is the last of a state, it returns that
// state's stamp, having checked the Sum. After an error the draft is garbage.
func (d *draft) apply(frame []byte, detail detail) (*stamp, error) {
	in := decoder{Reader: wire.NewReader(frame), draft: d, detail: detail}
	for in.Len() > 0 {
		op := in.Byte()
		if op == opEnd && detail != holesOnly {
			return in.end()
		}
		in.operation(op)
	}
	return nil, in.Err()
}

func (in *decoder) operation(op byte) {
	switch {
	case op == opSerial:
		in.draft.lastSerial = in.atMost(firstPrivateSerial - 1)
	case op == opSelect:
		in.ino = Inode(in.atMost(maxInode))
	case in.ino == 0:
		in.Fail()
	case op == opRemove:
		in.draft.remove(in.ino)
	case op == opMeta:
		in.meta()
	case op == opEntry:
		in.entry()
	case op == opHoles:
		r := in.blockRange()
		in.draft.punch(in.ino, r.First, r.First+r.Count)
	case op == opBlocks && in.detail != holesOnly:
		in.blocks()
	case op == opReserved:
		in.reserved()
	default:
		in.Fail()
	}
}

func (in *decoder) atMost(limit uint64) uint64 {
	x := in.Uint()
	if x > limit {
		in.Fail()
		return 0
	}
	return x
}

func (in *decoder) blockRange() Range {
	first := in.atMost(maxFileBlocks)
	return Range{int64(first), int64(in.atMost(maxFileBlocks - first))}
}

func (in *decoder) meta() {
	m := in.draft.file(in.ino).meta
	mask, numbers := in.atMost(2*xattrsBit-1), m.numbers()
	for i := range numbers {
		if mask&(1<<i) != 0 {
			numbers[i] += in.Int()
		}
	}
	m.setNumbers(numbers)
	if mask&targetBit != 0 {
		m.target = in.Text()
	}
	if mask&btimeBit != 0 {
		m.btime = m.atime + in.Int()
	}
	if mask&xattrsBit != 0 {
		m.xattrs = in.xattrs()
	}
	if in.Err() != nil || !validMode(m.mode) || m.size < 0 || m.size > MaxFileBytes || len(m.target) > maxTargetBytes {
		in.Fail()
		return
	}
	in.draft.setMeta(in.ino, m)
}

func (in *decoder) xattrs() xattrs {
	if encoded := in.Text(); len(encoded) <= MaxXattrBytes {
		if _, err := xattrsOf(encoded).decode(); err == nil {
			return xattrsOf(encoded)
		}
	}
	in.Fail()
	return xattrs{}
}

func (in *decoder) entry() {
	name, child := in.Text(), Inode(in.atMost(maxInode))
	if in.Err() != nil || checkName(name) != nil || !in.draft.file(in.ino).isDir() {
		in.Fail()
		return
	}
	in.draft.setEntry(in.ino, name, child)
}

func (in *decoder) blocks() {
	span := in.blockRange()
	var r ref
	for i := range span.Count {
		copy(r.checksum[:], in.Raw(len(r.checksum)))
		if in.detail == withSlots {
			r.slot += slot(in.Int())
		}
		if in.detail == withNewSlots {
			r.slot = slot(in.draft.totalBlocks() + 1)
		}
		if in.Err() != nil || r.isHole() {
			in.Fail()
			return
		}
		in.draft.setBlock(in.ino, span.First+i, r)
		if in.draft.listed != nil {
			in.draft.listed(in.ino, span.First+i)
		}
	}
}

func (in *decoder) reserved() {
	first := in.atMost(maxFileWords)
	count, set := in.atMost(min(maxRunWords, maxFileWords-first)), in.Fixed64()
	for word := first; word < first+count && in.Err() == nil; word++ {
		in.draft.setReserved(in.ino, word, set)
	}
}

func (in *decoder) end() (*stamp, error) {
	s := &stamp{version: id.Version(in.Uint()), sum: Sum(in.Fixed64()), mark: bytes.Clone(in.Bytes())}
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if s.sum != in.draft.sum() {
		return nil, ErrDiverged
	}
	if len(s.mark) == 0 {
		s.mark = nil
	}
	return s, nil
}
