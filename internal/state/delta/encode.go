package delta

import (
	"sync"

	"github.com/driftwell/driftwell/internal/wire"
)

// Encode appends to dst the delta of a window against a source. It also returns
// the changes that bring the index up to date. With no index, it copies only from
// the bytes that are overwritten and from the window itself.
func Encode(dst []byte, w *Window, source *Source, index *Index) ([]byte, []Change, error) {
	e := encoders.Get().(*encoder)
	defer e.release()
	if err := e.start(w); err != nil {
		return nil, nil, err
	}
	e.source, source.window = source, w

	var changes []Change
	if index != nil {
		e.findLeads(index)
		changes = make([]Change, 0, len(w.Blocks))
	}
	e.fragments.reset()
	e.search.patience = fullPatience
	for i, at := 0, 0; i < len(w.Blocks) && e.source.err == nil; i++ {
		at = e.parseBlock(i, at)
		if index != nil {
			changes = append(changes, Change{w.Blocks[i], indexed(e.sketches[i][:])})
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
	source   *Source
	syntax   syntax
	literals []byte
	done     int // the window before this position has been written out

	sketches  [MaxBlocks]sketch
	leads     [MaxBlocks][]lead
	unrelated [MaxBlocks]bool // to the bytes that it overwrites
	seen      seenAnchors
	fragments fragments
	search    search
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) start(w *Window) error {
	e.window, e.done, e.literals = w, 0, e.literals[:0]
	for i := range min(len(w.Blocks), MaxBlocks) {
		e.leads[i], e.unrelated[i] = e.leads[i][:0], false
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

// emit writes the literal bytes up to a position, and the instruction that starts there.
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
