package stream

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/driftwell/driftwell/internal/testkit"
)

// client takes frames, and fails the test if a write ends within one or follows a close frame.
type client struct {
	t      *testing.T
	frames []ws.Frame
}

func (c *client) Write(p []byte) (int, error) {
	for r := bytes.NewBuffer(p); r.Len() > 0; {
		h, err := ws.ReadHeader(r)
		if err != nil || h.Masked || h.Length > int64(r.Len()) || c.closeCode() != 0 {
			c.t.Fatalf("after %d frames the client got %+v with %d bytes: %v", len(c.frames), h, r.Len(), err)
		}
		c.frames = append(c.frames, ws.Frame{Header: h, Payload: bytes.Clone(r.Next(int(h.Length)))})
	}
	return len(p), nil
}

// closeCode is zero until a close frame has come.
func (c *client) closeCode() ws.StatusCode {
	if len(c.frames) == 0 || c.frames[len(c.frames)-1].Header.OpCode != ws.OpClose {
		return 0
	}
	code, _ := ws.ParseCloseFrameData(c.frames[len(c.frames)-1].Payload)
	return max(code, 1)
}

// relay gives a client the app's bytes in pieces of one size, and then ends the stream.
func relay(t *testing.T, data []byte, pieceBytes int) *client {
	c := &client{t: t}
	f, err := &Frames{To: c}, io.ErrUnexpectedEOF
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, failure := f.Write(piece); failure != nil {
			if err = failure; !errors.Is(err, ErrMalformedFrame) {
				t.Fatal(err)
			}
			break
		}
		if f.Pending() > maxFrameBytes+ws.MaxHeaderSize {
			t.Fatalf("%d bytes are kept", f.Pending())
		}
	}
	testkit.Check(t, f.Close(err))
	return c
}

func compile(frames ...ws.Frame) (data []byte) {
	for _, frame := range frames {
		data = append(data, ws.MustCompileFrame(frame)...)
	}
	return data
}

func TestWhereverAStreamEndsItsClientGetsWholeFramesAnd1012(t *testing.T) {
	frames := []ws.Frame{ws.NewTextFrame([]byte("one")), ws.NewPingFrame(nil), ws.NewBinaryFrame(testkit.Noise(200)), ws.NewTextFrame([]byte("two"))}
	data := compile(frames...)
	for end := range len(data) + 1 {
		whole := len(frames)
		for len(compile(frames[:whole]...)) > end {
			whole--
		}
		for _, pieceBytes := range []int{1, 2, 3, 5, 7, 100, 1000} {
			c := relay(t, data[:end], pieceBytes)
			if c.closeCode() != 1012 || !bytes.Equal(compile(c.frames[:len(c.frames)-1]...), compile(frames[:whole]...)) {
				t.Fatalf("%d bytes in pieces of %d gave %+v", end, pieceBytes, c.frames)
			}
		}
	}
}

func TestALongFrameIsPassedOnInFragments(t *testing.T) {
	long := ws.NewBinaryFrame(testkit.Noise(3*maxFrameBytes + 17))
	long.Header.Rsv = ws.Rsv(true, false, false) // as for a compressed message
	c := relay(t, compile(long, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))), maxBufferBytes)
	var payload []byte
	fragments := c.frames[:len(c.frames)-1]
	for i, f := range fragments {
		want := ws.Header{Fin: i == len(fragments)-1, OpCode: ws.OpContinuation, Length: f.Header.Length}
		if i == 0 {
			want.OpCode, want.Rsv = ws.OpBinary, long.Header.Rsv
		}
		if payload = append(payload, f.Payload...); f.Header != want {
			t.Errorf("fragment %d has %+v, want %+v", i, f.Header, want)
		}
	}
	if !bytes.Equal(payload, long.Payload) || c.closeCode() != ws.StatusNormalClosure {
		t.Errorf("%d bytes of %d came, and then code %d", len(payload), len(long.Payload), c.closeCode())
	}
}

func TestAMalformedFrameClosesWith1011(t *testing.T) {
	for name, malformed := range map[string][]byte{
		"masked":            compile(ws.MaskFrame(ws.NewTextFrame([]byte("x")))),
		"a long ping":       compile(ws.NewPingFrame(make([]byte, 126))),
		"a negative length": []byte("\x82\x7f\xff\xff\xff\xff\xff\xff\xff\xff"),
	} {
		if c := relay(t, append(compile(ws.NewTextFrame(nil)), malformed...), 1000); len(c.frames) != 2 || c.closeCode() != ws.StatusInternalServerError {
			t.Errorf("%s gave %+v", name, c.frames)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(compile(ws.NewTextFrame([]byte("one")), ws.NewBinaryFrame(make([]byte, 300)), ws.NewCloseFrame(nil)), uint8(3))
	f.Add([]byte("\x82\x7f\x7f\xff\xff\xff\xff\xff\xff\xffendless"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, piece uint8) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 1000*len(data)}.Bound(t, func() {
			pieces, whole := relay(t, data, int(piece)+1), relay(t, data, len(data)+1)
			if pieces.closeCode() == 0 || len(data) < maxFrameBytes && !bytes.Equal(compile(pieces.frames...), compile(whole.frames...)) {
				t.Errorf("in pieces it gave %+v, and whole %+v", pieces.frames, whole.frames)
			}
		})
	})
}
