package delta

import (
	"cmp"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/wire"
)

// Encode appends to dst the delta of a window against a base. It also returns
// the changes that bring the index up to date. With no index, it copies only from
// the bytes that are overwritten and from the window itself.
func Encode(dst []byte, w *Window, base Base, index *Index) ([]byte, []Change, error) {
	e := encoders.Get().(*encoder)
	defer e.release()
	if err := e.start(w); err != nil {
		return nil, nil, err
	}
	e.source = openSource(w, base)
	defer e.source.close()

	var changes []Change
	if index != nil {
		e.findLeads(index)
		changes = make([]Change, 0, len(w.Blocks))
	}
	e.fragments.reset()
	for i, at := 0, 0; i < len(w.Blocks) && e.source.err == nil; i++ {
		at = e.parseBlock(i, at)
		if index != nil {
			changes = append(changes, changeTo(w.Blocks[i], e.source.block(w.Blocks[i]), e.sketches[i]))
		}
	}
	if e.source.err != nil {
		return nil, nil, e.source.err
	}
	return e.finish(dst), changes, nil
}

// Literal appends to dst a delta that spells the whole window out, and so decodes
// against any base.
func Literal(dst []byte, w *Window) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer e.release()
	if err := e.start(w); err != nil {
		return nil, err
	}
	return e.finish(dst), nil
}

// encoder is the working memory of one call to Encode.
type encoder struct {
	window   *Window
	source   *source
	syntax   syntax
	literals []byte
	done     int // the window before this position has been written out

	sketches  [MaxBlocks]sketch
	leads     [MaxBlocks][]lead
	seen      map[uint32]int // the latest position of each anchor in the window
	fragments fragments
	search    search
}

var encoders = sync.Pool{New: func() any { return &encoder{seen: map[uint32]int{}} }}

func (e *encoder) start(w *Window) error {
	e.window, e.done, e.literals = w, 0, e.literals[:0]
	for i := range min(len(w.Blocks)+1, MaxBlocks) {
		e.leads[i] = e.leads[i][:0]
	}
	e.syntax.start(newWriter(e.syntax.bytes[:0]), w)
	if len(w.Data) != len(w.Blocks)*BlockSize || !e.syntax.blockNames() {
		return errInvalidWindow
	}
	return nil
}

func (e *encoder) release() {
	e.window, e.source, e.syntax.window = nil, nil, nil
	encoders.Put(e)
}

// emit writes a copy that starts at a position, and the literal bytes before it.
func (e *encoder) emit(at int, in instruction) {
	in.literals = at - e.done
	e.syntax.instruction(in, e.done)
	e.literals = append(e.literals, e.window.Data[e.done:at]...)
	e.done = at + in.length
}

func (e *encoder) finish(dst []byte) []byte {
	if e.done < len(e.window.Data) {
		e.emit(len(e.window.Data), instruction{})
	}
	w := wire.Writer(dst)
	w.Bytes(e.syntax.finish())
	w.Raw(e.literals)
	return w
}

// A lead is a diagonal on which some of a block's anchors were found.
type lead struct {
	diagonal
	votes int
}

const maxLeads = 4

// findLeads looks up each block's anchors, and keeps the diagonals that most agree on.
func (e *encoder) findLeads(index *Index) {
	clear(e.seen)
	for i := range e.window.Blocks {
		e.sketches[i] = sketchOf(e.window.block(i))
		for _, a := range e.sketches[i] {
			if a.key == 0 {
				break
			}
			at := i*BlockSize + int(a.offset)
			if earlier, found := e.seen[a.key]; found {
				e.vote(i, diagonal{output, int64(earlier - at)})
			}
			if file, offset, found := index.find(a); found {
				e.vote(i, diagonal{file, offset - int64(at)})
			}
			e.seen[a.key] = at
		}
		slices.SortStableFunc(e.leads[i], func(a, b lead) int { return cmp.Compare(b.votes, a.votes) })
		e.leads[i] = e.leads[i][:min(len(e.leads[i]), maxLeads)]
	}
}

func (e *encoder) vote(block int, d diagonal) {
	if i := slices.IndexFunc(e.leads[block], func(l lead) bool { return l.diagonal == d }); i >= 0 {
		e.leads[block][i].votes++
	} else {
		e.leads[block] = append(e.leads[block], lead{d, 1})
	}
}
