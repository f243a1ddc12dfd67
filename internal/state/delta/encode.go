package delta

import (
	"github.com/driftwell/driftwell/internal/reuse"
	"github.com/driftwell/driftwell/internal/wire"
)

// Encode appends to dst the delta of a window against a source. It also returns
// the changes that bring the index up to date. With no index, it copies only from
// the bytes that are overwritten and from the window itself.
func Encode(dst []byte, w *Window, source *Source, index *Index, format Format) ([]byte, []Change, error) {
	e := encoders.Take()
	defer e.release()
	if err := e.start(w, format); err != nil {
		return nil, nil, err
	}
	e.source, source.window = source, w

	var changes []Change
	if index != nil {
		e.findLeads(index)
		e.expectSources()
		changes = make([]Change, 0, len(w.Blocks))
	}
	e.fragments.reset()
	e.search.patience = fullPatience
	for i, at := 0, 0; i < len(w.Blocks) && e.source.err == nil; i++ {
		at = e.parseBlock(i, at)
		if index != nil {
			changes = append(changes, Change{Block: w.Blocks[i], anchors: indexed(e.sketches[i][:])})
		}
	}
	if e.source.err != nil {
		return nil, nil, e.source.err
	}
	return e.finish(dst), changes, nil
}

// Literal appends to dst a delta that spells the whole window out, and so decodes
// against any base.
func Literal(dst []byte, w *Window, format Format) ([]byte, error) {
	e := encoders.Take()
	defer e.release()
	if err := e.start(w, format); err != nil {
		return nil, err
	}
	return e.finish(dst), nil
}

// encoder is the working memory of one call to Encode.
type encoder struct {
	window *Window
	source *Source
	syntax syntax
	// arithmetic is nil unless that format is wanted. The search goes by the syntax above in any case.
	arithmetic *arithmeticSyntax
	literals   []span // of the window
	done       int    // the window before this position has been written out

	sketches  [MaxBlocks]sketch
	leads     [MaxBlocks][]lead // parts of allLeads
	allLeads  []lead
	unrelated [MaxBlocks]bool // to the bytes that it overwrites
	seen      seenAnchors
	fragments fragments
	search    search
}

type span struct{ start, end int32 }

const maxIdleEncoders = 16

var encoders = reuse.Stack[*encoder]{Max: maxIdleEncoders, New: func() *encoder { return new(encoder) }}

func (e *encoder) start(w *Window, format Format) error {
	e.window, e.done, e.literals = w, 0, e.literals[:0]
	for i := range min(len(w.Blocks), MaxBlocks) {
		e.leads[i], e.unrelated[i] = nil, false
	}
	e.syntax = syntax{bitCoder: bitCoder{bytes: e.syntax.bytes[:0]}, window: w, recent: initialRecent()}
	if len(w.Data) != len(w.Blocks)*BlockSize || !e.syntax.blockNames() {
		return errInvalidWindow
	}
	if format == Arithmetic {
		e.arithmetic = newArithmeticSyntax(newWriter(nil), w)
		e.arithmetic.blockNames()
	}
	return nil
}

func (e *encoder) release() {
	e.window, e.source, e.syntax.window, e.arithmetic = nil, nil, nil, nil
	encoders.Put(e)
}

// emit writes the literal bytes up to a match, and the match.
func (e *encoder) emit(m *match) {
	m.literals = m.at - e.done
	e.syntax.instruction(&m.instruction, m.name, e.done)
	if e.arithmetic != nil {
		e.arithmetic.instruction(m.instruction, e.done)
	}
	if m.literals > 0 {
		e.literals = append(e.literals, span{int32(e.done), int32(m.at)})
	}
	e.done = m.end()
}

func (e *encoder) finish(dst []byte) []byte {
	if e.done < len(e.window.Data) {
		e.emit(&match{at: len(e.window.Data)})
	}
	w := wire.Writer(dst)
	if e.arithmetic != nil {
		w.Bytes(e.arithmetic.finish())
	} else {
		w.Bytes(nil)
		w.Bytes(e.syntax.finish())
	}
	for _, l := range e.literals {
		w.Raw(e.window.Data[l.start:l.end])
	}
	return w
}
