package peertest

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// chunksInFlight bounds what one direction of a connection holds back.
const chunksInFlight = 4096

// A connection's buffer grows with its use. Meshes that are short of CPU open many that carry nothing.
const firstChunkBytes, maxChunkBytes = 4 << 10, 256 << 10

// path is the network from one node to another, in that direction only.
type path struct {
	delay atomic.Int64

	mu   sync.Mutex
	open chan struct{} // closed while traffic flows
}

func newPath() *path {
	p := &path{open: make(chan struct{})}
	close(p.open)
	return p
}

func (p *path) opened() chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.open
}

func (p *path) cut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if notify.Closed(p.open) {
		p.open = make(chan struct{})
	}
}

func (p *path) heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !notify.Closed(p.open) {
		close(p.open)
	}
}

// carry copies src to dst. The end of src travels like its data: late, or not
// at all.
func (p *path) carry(ctx context.Context, dst io.Writer, src io.Reader) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan *chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, firstChunkBytes)
		for err := error(nil); err == nil; {
			var n int
			n, err = src.Read(buffer)
			select {
			case chunks <- &chunk{bytes.Clone(buffer[:n]), time.Now().Add(time.Duration(p.delay.Load()))}:
			case <-ctx.Done():
				return
			}
			if n == len(buffer) && n < maxChunkBytes {
				buffer = make([]byte, 2*n)
			}
		}
	}()
	for c := range chunks {
		<-time.After(time.Until(c.due))
		if !notify.Await(ctx, p.opened()) {
			return
		}
		if _, err := dst.Write(c.data); err != nil {
			return
		}
	}
}

// relay stands between one node and one that it dials.
type relay struct {
	listener  net.Listener
	target    atomic.Value // the address, as a string
	out, back *path
}

func newRelay(t testing.TB, out, back *path) *relay {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &relay{listener: listener, out: out, back: back}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			wg.Go(func() { r.serve(ctx, conn) })
		}
	})
	t.Cleanup(func() {
		cancel()
		_ = listener.Close()
		wg.Wait()
	})
	return r
}

func (r *relay) serve(ctx context.Context, client net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if !notify.Closed(r.out.opened()) || !notify.Closed(r.back.opened()) {
		_, _ = io.Copy(io.Discard, client)
		return
	}
	target, _ := r.target.Load().(string)
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() {
		defer cancel()
		r.out.carry(ctx, server, client)
	}()
	r.back.carry(ctx, client, server)
}
