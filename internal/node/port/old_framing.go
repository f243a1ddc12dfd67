package port

import (
	"bytes"
	"sync/atomic"
)

const (
	oldRequestEnd = " HTTP/1.0"
	encodingField = "transfer-encoding:"
)

// oldFraming looks through a connection's bytes for a head that says HTTP/1.0 and has Transfer-Encoding. net/http drops
// that field unseen, so the request would run without its body. To refuse all that have no length would not do, since
// nginx sends those for a POST with no body.
//
// It does not know where bodies are, so one that quotes such a head counts too.
type oldFraming struct {
	isFaulty  atomic.Bool
	inOldHead bool
	// start and end have the first and the last bytes of the current line.
	start, end []byte
}

func (f *oldFraming) scan(p []byte) {
	const kept = len(encodingField)
	for len(p) > 0 {
		line, rest, isWhole := bytes.Cut(p, []byte("\n"))
		f.start = append(f.start, line[:min(len(line), kept-len(f.start))]...)
		f.end = append(f.end, line[max(0, len(line)-kept):]...)
		f.end = append(f.end[:0], f.end[max(0, len(f.end)-kept):]...)
		if p = rest; isWhole {
			f.endLine()
		}
	}
}

func (f *oldFraming) endLine() {
	end := bytes.TrimSuffix(f.end, []byte("\r"))
	switch {
	case len(end) == 0:
		f.inOldHead = false
	case f.inOldHead && bytes.EqualFold(f.start, []byte(encodingField)):
		f.isFaulty.Store(true)
	case bytes.HasSuffix(end, []byte(oldRequestEnd)):
		f.inOldHead = true
	}
	f.start, f.end = f.start[:0], f.end[:0]
}
