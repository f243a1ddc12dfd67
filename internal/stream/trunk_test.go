package stream_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

func newTrunk(t *testing.T, server stream.TrunkServer) *stream.Trunk {
	near, far := net.Pipe()
	go stream.ServeTrunk(t.Context(), far, server)
	trunk := stream.NewTrunk(near)
	t.Cleanup(trunk.Close)
	return trunk
}

func echoLink(_ context.Context, link *stream.Link) {
	if stream.Copy(link, link) == nil {
		_ = link.CloseWrite()
	}
}

func expectEcho(t *testing.T, link *stream.Link, size int) {
	defer func() { _ = link.Close() }()
	sent := testkit.Noise(size)
	go func() { _, _ = link.Write(sent); _ = link.CloseWrite() }()
	if got, err := io.ReadAll(link); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back, and then %v", len(got), size, err)
	}
}

func TestATrunksLinksKeepApartAndOneThatStallsHoldsUpNoOther(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		trunk := newTrunk(t, stream.TrunkServer{Handle: echoLink})
		stalled, takenBytes := testkit.Must(trunk.Open()), new(atomic.Int64)
		go func() {
			for n, err := 0, error(nil); err == nil; takenBytes.Add(int64(n)) {
				n, err = stalled.Write(make([]byte, 4096))
			}
		}()
		synctest.Wait()
		var others sync.WaitGroup
		for i := range 40 {
			others.Go(func() { expectEcho(t, testkit.Must(trunk.Open()), i*i*i*20) })
		}
		others.Wait()
		if takenBytes.Load() > 8*stream.WindowBytes {
			t.Errorf("a link that nobody reads has taken %d bytes", takenBytes.Load())
		}
	})
}

func TestAHandlerIsInterruptedUnlessItsLinkHadFinishedBothWays(t *testing.T) {
	for _, finishes := range []bool{false, true} {
		testkit.Bubble(t, func(t *testing.T) {
			closed := make(chan struct{})
			link := testkit.Must(newTrunk(t, stream.TrunkServer{Handle: func(ctx context.Context, link *stream.Link) {
				testkit.Check(t, link.CloseWrite())
				<-closed
				got, err := io.ReadAll(link)
				if string(got) != "last" || (err == nil) != finishes || (ctx.Err() == nil) != finishes {
					t.Errorf("finished: %v; the handler read %q and %v, and its context has %v", finishes, got, err, ctx.Err())
				}
			}}).Open())
			testkit.Must(io.ReadAll(link))
			testkit.Must(io.WriteString(link, "last"))
			if finishes {
				testkit.Check(t, link.CloseWrite())
			}
			testkit.Check(t, link.Close())
			synctest.Wait()
			close(closed)
			synctest.Wait()
		})
	}
}

func TestATrunkServesOnlyItsShareOfLinksAndItsEndInterruptsThem(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		places := fair.NewPool(10)
		trunk := newTrunk(t, stream.TrunkServer{Handle: echoLink, Places: places})
		var served []*stream.Link
		for range 20 {
			link := testkit.Must(trunk.Open())
			_, _ = link.Write([]byte{1})
			if _, err := link.Read(make([]byte, 1)); err == nil {
				served = append(served, link)
			}
		}
		if len(served) < 5 || len(served) >= 10 {
			t.Errorf("%d links were served from 10 places", len(served))
		}
		trunk.Close()
		for _, link := range served {
			if _, err := io.ReadAll(link); err == nil {
				t.Error("the end of a trunk looked like the end of a stream")
			}
		}
		synctest.Wait()
		if places.Used() != 0 {
			t.Errorf("%d places are still taken", places.Used())
		}
	})
}

const number = "\x01\x00\x00\x00\x00\x00\x00\x00"

func TestATrunksEndInterruptsALinkThatHasAnEarlierOnesNumber(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const open, forget = number + "\x05\x00\x00\x00\x00", number + "\x06\x00\x00\x00\x00"
		near, far := net.Pipe()
		places, sent := fair.NewPool(10), make(chan struct{})
		handle := func(ctx context.Context, link *stream.Link) { <-sent; echoLink(ctx, link) }
		go stream.ServeTrunk(t.Context(), far, stream.TrunkServer{Handle: handle, Places: places})
		testkit.Must(io.WriteString(near, open+forget+open))
		synctest.Wait()
		close(sent)
		synctest.Wait()
		testkit.Check(t, near.Close())
		synctest.Wait()
		if places.Used() != 0 {
			t.Errorf("%d places are still taken", places.Used())
		}
	})
}

func FuzzTrunk(f *testing.F) {
	const open, data, end = "\x05\x00\x00\x00\x00", "\x01\x02\x00\x00\x00hi", "\x03\x00\x00\x00\x00"
	f.Add([]byte(number + open + number + data + number + end + number + open))
	f.Fuzz(func(t *testing.T, input []byte) {
		transport := struct {
			io.ReadCloser
			io.Writer
		}{io.NopCloser(bytes.NewReader(input)), io.Discard}
		cost := testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 1024*len(input)}
		cost.Bound(t, func() { stream.ServeTrunk(t.Context(), transport, stream.TrunkServer{Handle: echoLink}) })
	})
}
