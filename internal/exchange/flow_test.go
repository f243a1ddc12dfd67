package exchange

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABodyIsReadWhileItArrives(t *testing.T) {
	data := noise(3 * copyBytes)
	for name, rest := range map[string]func(*io.PipeWriter){
		"whole":      func(w *io.PipeWriter) { _, _ = w.Write(data[10:]) },
		"ends early": func(w *io.PipeWriter) { _ = w.Close() },
		"stalls":     func(*io.PipeWriter) {},
	} {
		spool := newSpool(t, SpoolConfig{})
		testkit.Bubble(t, func(t *testing.T) {
			source, member := io.Pipe()
			body := spool.follow(source, int64(len(data)))
			defer body.Close()
			testkit.Must(member.Write(data[:10]))
			r, first := body.NewReader(), make([]byte, 100)
			first = first[:testkit.Must(r.Read(first))]
			rest(member)
			got, err := io.ReadAll(io.MultiReader(bytes.NewReader(first), r))
			_, bytesErr := body.Bytes()
			if name == "whole" && (err != nil || !bytes.Equal(got, data) || !holds(body, data)) {
				t.Errorf("got %d bytes: %v", len(got), err)
			}
			if name != "whole" && (!errors.Is(err, io.ErrUnexpectedEOF) || bytesErr == nil) {
				t.Errorf("a body that %s gave %v and %v", name, err, bytesErr)
			}
		})
	}
}

// The member has no way to be asked a second time.
func TestALargeAnswerTakesOneTrip(t *testing.T) {
	c, near, far := peertest.New(t, "a", "b"), newSpool(t, SpoolConfig{}), newSpool(t, SpoolConfig{})
	for _, size := range []int{smallBytes + 1, 3 * wholeBytes} {
		owed := Register(c.Mesh("b"), far, serverFunc(func(context.Context, *Request) (*Answer, error) {
			body, err := far.Read(bytes.NewReader(noise(size)), int64(size))
			return &Answer{Body: body}, err
		}))
		c.Mesh("b").HandleStream(collectMethod, func(context.Context, id.Node, io.ReadWriter) error {
			return errors.New("the gateway came back")
		})
		answer := testkit.Must(Forward(t.Context(), c.Mesh("a"), near, "b", sampleRequest()))
		if got, err := answer.Body.Bytes(); !bytes.Equal(got, noise(size)) {
			t.Errorf("%d of %d bytes came: %v", len(got), size, err)
		}
		answer.Close()
		testkit.Must(Forward(t.Context(), c.Mesh("a"), near, "b", sampleRequest())).Close() // unread
		owed.Await(t.Context(), t.Context())
	}
}

type recordedConn struct {
	pipeConn
	source io.Reader
}

func (r recordedConn) Read(p []byte) (int, error) { return r.source.Read(p) }
func (recordedConn) Close() error                 { return nil }

func TestAllThatAStreamReleasedArrivesHoweverItEnds(t *testing.T) {
	c, spool, data := peertest.New(t, "a", "b"), newSpool(t, SpoolConfig{}), noise(200<<10)
	for _, end := range []error{io.EOF, errors.New("the primary has moved")} {
		Register(c.Mesh("b"), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
			source := io.MultiReader(bytes.NewReader(data), iotest.ErrReader(end))
			return &Answer{Status: http.StatusSwitchingProtocols, Stream: recordedConn{source: source}}, nil
		}))
		for range 20 {
			answer := testkit.Must(Forward(t.Context(), c.Mesh("a"), spool, "b", sampleRequest()))
			got, err := io.ReadAll(answer.Stream)
			answer.Close()
			if !bytes.Equal(got, data) || (err == nil) != errors.Is(end, io.EOF) {
				t.Fatalf("a stream that ended with %v gave %d bytes and %v", end, len(got), err)
			}
		}
	}
}
