package exchange

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

// midway is an empty reader that acts between two parts of a body.
type midway func()

func (m midway) Read([]byte) (int, error) {
	m()
	return 0, io.EOF
}

func TestABodyTravelsBeforeItIsWholeAndRunsOnlyAfter(t *testing.T) {
	data := noise(4 << 20)
	near, far := newSpool(t, SpoolConfig{}), newSpool(t, SpoolConfig{DiskBytes: 64 << 20})
	c, runs := peertest.New(t, "a", "b"), new(atomic.Int32)
	server := serverFunc(func(_ context.Context, req *Request) (*Answer, error) {
		if got, _ := req.Body.Bytes(); !bytes.Equal(got, data) {
			t.Errorf("the member got %d bytes of %d", len(got), len(data))
		}
		runs.Add(1)
		return sampleAnswer(), nil
	})
	Register(c.Mesh("b"), far, server)
	read := func(meanwhile func(), rest io.Reader) (*Body, error) {
		return ReadAhead(c.Mesh("a"), near, "b", io.MultiReader(bytes.NewReader(data[:1<<20]), midway(func() {
			peertest.Until(t, "the beginning to arrive", func() bool { return far.Stats().DiskBytes == 1<<20 })
			meanwhile()
		}), rest), 1<<30)
	}
	var crowd *Body
	for name, meanwhile := range map[string]func(){
		"nothing":       func() {},
		"a full spool":  func() { crowd = testkit.Must(far.For("other").Read(bytes.NewReader(noise(44<<20)), 1<<30)) },
		"a new process": func() { testkit.Check(t, c.Mesh("b").Close()); c.Await("a", "b", false) },
	} {
		body := testkit.Must(read(meanwhile, bytes.NewReader(data[1<<20:])))
		if !c.Mesh("a").Alive("b") {
			Register(c.Start("b"), far, server)
			c.Await("a", "b", true)
		}
		req := sampleRequest()
		req.Body = body
		for range 2 { // A retry sends the body again.
			if _, err := Forward(t.Context(), c.Mesh("a"), near, "b", req); err != nil || runs.Swap(0) != 1 {
				t.Errorf("after %s, an attempt did not run once: %v", name, err)
			}
		}
		body.Close()
		crowd.Close()
		peertest.Until(t, "the body to be freed", func() bool { return far.Stats() == SpoolStats{} })
	}

	if _, err := read(func() {}, iotest.ErrReader(io.ErrUnexpectedEOF)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a client that left gave %v", err)
	}
	peertest.Until(t, "its body to be freed", func() bool { return far.Stats() == SpoolStats{} })
	testkit.Must(read(func() {}, bytes.NewReader(nil))).Close() // as for a request that the gateway refuses
	peertest.Until(t, "an unused body to be freed", func() bool { return far.Stats() == SpoolStats{} })
	if runs.Load() != 0 {
		t.Error("a body ran without its request")
	}
}

// No beginning of a stream passes for a request.
func FuzzReadSentAhead(f *testing.F) {
	var seed []byte
	for _, piece := range []string{"shop", "bo", "dy", "", string(encodeHead(sampleRequest(), sender{}))} {
		seed = append(binary.LittleEndian.AppendUint32(seed, uint32(len(piece))), piece...)
	}
	f.Add(seed)
	spool := newSpool(f, SpoolConfig{})
	f.Fuzz(func(t *testing.T, data []byte) {
		source, err := bytes.NewReader(data), error(nil)
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 200*len(data)}.Bound(t, func() {
			var req *Request
			source.Reset(data)
			if req, err = readSentAhead(spool, source, new(sender)); err == nil {
				req.Body.Close()
			}
		})
		for n := range min(len(data)-source.Len(), 1<<10) {
			if _, short := readSentAhead(spool, bytes.NewReader(data[:n]), new(sender)); err == nil && short == nil {
				t.Fatalf("the first %d bytes were taken for a request", n)
			}
		}
	})
}
