package stream

import (
	"bytes"
	"errors"
	"io"

	"github.com/gobwas/ws"
)

// maxFrameBytes is the longest payload that is kept until it is whole. A longer one is passed on in fragments.
const maxFrameBytes = 1 << 20

// ErrMalformedFrame means that the app has sent something that is not a server's WebSocket frame.
var ErrMalformedFrame = errors.New("the app sent a malformed WebSocket frame")

// Frames passes on an app's side of a WebSocket in whole frames, so that the client can be sent a close
// frame at any moment. It looks only at their headers. It is not safe for concurrent use.
type Frames struct {
	// To is given one or more whole frames in each write.
	To io.Writer

	// pending is the start of a frame. closed is set once the client has been sent a close frame.
	pending []byte
	closed  bool
}

// Pending returns the length of the unfinished frame that is being kept.
func (f *Frames) Pending() int { return len(f.pending) }

// Write takes the app's next bytes.
func (f *Frames) Write(p []byte) (int, error) {
	rest := p
	if len(f.pending) > 0 {
		f.pending = append(f.pending, p...)
		rest = f.pending
	}
	for {
		whole, long, err := f.scan(rest)
		if whole > 0 {
			if _, err := f.To.Write(rest[:whole]); err != nil {
				return 0, err
			}
		}
		rest = rest[whole:]
		switch {
		case err != nil:
			return 0, err
		case long:
			if rest, err = f.sendFragment(rest); err != nil {
				return 0, err
			}
		case len(rest) == len(f.pending): // It is still the same frame, which need not be copied again.
			return len(p), nil
		default:
			f.pending = append([]byte(nil), rest...)
			return len(p), nil
		}
		f.pending = nil
	}
}

// scan returns the length of the whole frames with which data begins, and whether a fragment of the next is due.
func (f *Frames) scan(data []byte) (whole int, long bool, err error) {
	for r := bytes.NewReader(data); !f.closed; {
		r.Reset(data[whole:])
		h, err := ws.ReadHeader(r)
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return whole, false, nil
		case err != nil, h.Masked, h.OpCode.IsControl() && (!h.Fin || h.Length > ws.MaxControlFramePayloadSize):
			return whole, false, ErrMalformedFrame
		case h.Length > int64(r.Len()):
			return whole, r.Len() >= maxFrameBytes, nil
		}
		whole, f.closed = len(data)-r.Len()+int(h.Length), h.OpCode == ws.OpClose
	}
	if whole < len(data) {
		return whole, false, ErrMalformedFrame // Nothing may follow a close frame.
	}
	return whole, false, nil
}

// sendFragment sends as much as there is of a frame, and returns the header of a frame that will hold the rest.
func (f *Frames) sendFragment(start []byte) ([]byte, error) {
	r := bytes.NewReader(start)
	h, err := ws.ReadHeader(r)
	if err != nil {
		return nil, err
	}
	payload := start[len(start)-r.Len():]
	if err := f.send(ws.Frame{Header: ws.Header{Rsv: h.Rsv, OpCode: h.OpCode, Length: int64(len(payload))}, Payload: payload}); err != nil {
		return nil, err
	}
	return ws.CompileFrame(ws.Frame{Header: ws.Header{Fin: h.Fin, OpCode: ws.OpContinuation, Length: h.Length - int64(len(payload))}})
}

func (f *Frames) send(frame ws.Frame) error {
	data, err := ws.CompileFrame(frame)
	if err == nil {
		_, err = f.To.Write(data)
	}
	return err
}

// Close ends the WebSocket after the app's bytes have ended for a reason, unless the app has closed it
// itself. An unfinished frame is dropped. It must not be called after To has failed.
func (f *Frames) Close(why error) error {
	const serviceRestart = 1012
	if f.closed {
		return nil
	}
	f.closed = true
	if errors.Is(why, ErrMalformedFrame) {
		return f.send(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusInternalServerError, why.Error())))
	}
	return f.send(ws.NewCloseFrame(ws.NewCloseFrameBody(serviceRestart, "connect again")))
}
