package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

// slowGate lets bytes leave a fixed time after they were read.
type slowGate time.Duration

type holdUntil time.Time

func (g slowGate) Hold() Hold { return holdUntil(time.Now().Add(time.Duration(g))) }

func (h holdUntil) Wait(ctx context.Context) error {
	select {
	case <-time.After(time.Until(time.Time(h))):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pipeEnd is a [Conn] that cannot be half closed.
type pipeEnd struct{ net.Conn }

func (pipeEnd) CloseWrite() error { return errors.ErrUnsupported }

// flood writes data as fast as it is taken. It counts the bytes, and sends the error that stops it.
func flood(to io.WriteCloser, data []byte) (written *atomic.Int64, ended chan error) {
	written, ended = new(atomic.Int64), make(chan error, 1)
	go func() {
		var err error
		for rest := bytes.NewBuffer(data); rest.Len() > 0 && err == nil; {
			var n int
			n, err = to.Write(rest.Next(4 << 10))
			written.Add(int64(n))
		}
		ended <- errors.Join(err, to.Close())
	}()
	return written, ended
}

func TestAMessageWaitsForItsOwnCutOnly(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const commitTime, gap = 100 * time.Millisecond, 10 * time.Millisecond
		source, app := io.Pipe()
		o := NewOutput(slowGate(commitTime), source, Options{})
		defer func() { _ = o.Close() }()
		began := time.Now()
		go func() {
			for i := range byte(20) {
				testkit.Must(app.Write([]byte{i}))
				time.Sleep(gap)
			}
		}()
		for i := range byte(20) {
			var got [8]byte
			if n := testkit.Must(o.Read(got[:])); n != 1 || got[0] != i || time.Since(began) != time.Duration(i)*gap+commitTime {
				t.Fatalf("message %d came as %v after %v", i, got[:n], time.Since(began))
			}
		}
	})
}

func TestAStalledClientLosesItsStreamAndFreesTheApp(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		source, app := io.Pipe()
		memory := fair.NewPool(1 << 30)
		o := NewOutput(slowGate(0), source, Options{Memory: memory})
		began := time.Now()
		written, ended := flood(app, make([]byte, 4*maxHeldBytes))
		if err := <-ended; err == nil || time.Since(began) != catchUpTime || written.Load() > maxHeldBytes {
			t.Errorf("the app wrote %d bytes in %v: %v", written.Load(), time.Since(began), err)
		}
		synctest.Wait()
		if _, err := o.Read(make([]byte, 1)); !errors.Is(err, ErrSlowClient) || memory.Used() != 0 {
			t.Errorf("the client got %v, and %d bytes are still held", err, memory.Used())
		}
	})
}

func TestOnlyItsOwnSlownessCostsAClientItsStream(t *testing.T) {
	data := testkit.Noise(2 * maxHeldBytes)
	for name, c := range map[string]struct {
		gate    slowGate
		pause   time.Duration
		options Options
	}{
		"commits are slow":     {gate: slowGate(10 * catchUpTime)},
		"there is no memory":   {gate: slowGate(2 * catchUpTime), options: Options{Memory: fair.NewPool(0)}},
		"the source may stall": {pause: 10 * catchUpTime, options: Options{Patient: true}},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			source, app := io.Pipe()
			o := NewOutput(c.gate, source, c.options)
			flood(app, data)
			time.Sleep(c.pause)
			if got, err := io.ReadAll(o); err != nil || !bytes.Equal(got, data) {
				t.Errorf("when %s, %d bytes of %d came: %v", name, len(got), len(data), err)
			}
		})
	}
}

func TestAClientWithTenThousandIdleStreamsLosesOnlyItsOwn(t *testing.T) {
	for name, set := range map[string]*Set{
		"the service's limit": {Room: NewRoom(1 << 20), Limit: 500},
		"the node's room": {
			Room: &Room{streams: fair.NewPool(500), memory: fair.NewPool(1 << 20)}, Limit: MaxNodeStreams,
		},
		"its descriptors": {Room: NewRoom(576), Limit: MaxNodeStreams},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			set.Gate, set.Holder = slowGate(0), func() fair.Holder { return fair.Holder{Service: "shop"} }
			var all []Conn
			open := func(client string) (app net.Conn) {
				app, near := net.Pipe()
				all = append(all, set.Add(t.Context(), pipeEnd{near}, client, false))
				return app
			}
			var honest []net.Conn
			for i := range 10_000 {
				open("greedy")
				if i%1000 == 0 {
					honest = append(honest, open(fmt.Sprint("honest-", i)))
					time.Sleep(time.Hour)
				}
			}
			for i, app := range honest {
				if _, err := app.Write([]byte("still there")); err != nil || set.Len() > 500 {
					t.Errorf("at %s, with %d open, honest stream %d got %v", name, set.Len(), i, err)
				}
			}
			for _, c := range all {
				_ = c.Close()
			}
			if set.Len() != 0 || set.Room.streams.Used() != 0 || set.Room.memory.Used() != 0 {
				t.Errorf("at %s, something was not given back", name)
			}
		})
	}
}

func TestStreamsThatTheAppDoesNotReadKeepWithinTheirMemory(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const fitting = 10
		room := &Room{streams: fair.NewPool(MaxNodeStreams), memory: fair.NewPool(fitting * backlogBytes)}
		set := &Set{Gate: slowGate(0), Room: room, Limit: MaxNodeStreams, Holder: func() fair.Holder { return fair.Holder{Service: "shop"} }}
		open := func() (app net.Conn, client Conn) {
			app, near := net.Pipe()
			client = set.Add(t.Context(), pipeEnd{near}, "client", false)
			t.Cleanup(func() { _ = client.Close() })
			return app, client
		}
		for range 10 * fitting {
			_, client := open()
			flood(client, []byte("never read"))
		}
		time.Sleep(time.Minute)
		if set.Len() == 0 || set.Len() > fitting {
			t.Errorf("%d streams are stalled", set.Len())
		}
		app, client := open()
		flood(client, []byte("read"))
		if got, err := io.ReadAll(app); string(got) != "read" {
			t.Errorf("a stream that is read brought %q: %v", got, err)
		}
	})
}

func TestALinkHoldsOneWindowAndTellsAnEndFromAnInterruption(t *testing.T) {
	data := testkit.Noise(5 * WindowBytes)
	for _, finish := range []bool{true, false} {
		testkit.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			sender, receiver := NewLink(near), NewLink(far)
			written, ended := flood(finishing{sender, finish}, data)
			synctest.Wait()
			if written.Load() != WindowBytes {
				t.Errorf("%d bytes were sent to a client that reads none", written.Load())
			}
			got, err := io.ReadAll(receiver)
			testkit.Check(t, <-ended)
			if !bytes.Equal(got, data) || (err == nil) != finish {
				t.Errorf("%d bytes of %d came: %v", len(got), len(data), err)
			}
		})
	}
}

// finishing is a link that is finished before it is closed, or else not.
type finishing struct {
	*Link
	finish bool
}

func (f finishing) Close() error {
	if f.finish {
		_ = f.CloseWrite() // the reader notices a failure
	}
	return f.Link.Close()
}

func FuzzLink(f *testing.F) {
	f.Add([]byte("\x01\x02\x00\x00\x00hi\x03\x00\x00\x00\x00"))
	f.Add([]byte("\x01\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, records []byte) {
		l := NewLink(recorded{bytes.NewReader(records), io.Discard})
		if got, _ := io.ReadAll(l); len(got) > len(records) {
			t.Errorf("%d bytes came of %d", len(got), len(records))
		}
	})
}

type recorded struct {
	io.Reader
	io.Writer
}

func (recorded) Close() error { return nil }

func TestAnIdleStreamKeepsLittleAfterABurst(t *testing.T) {
	const streams, burstBytes = 200, 64 << 10
	testkit.Bubble(t, func(t *testing.T) {
		burst, before := make([]byte, burstBytes), testkit.LiveBytes()
		for range streams {
			source, app := io.Pipe()
			o := NewOutput(slowGate(0), source, Options{})
			defer func() { _ = o.Close() }()
			go func() { _ = Copy(io.Discard, o) }()
			testkit.Must(app.Write(burst))
		}
		synctest.Wait()
		testkit.LiveBytes() // The first collection only ages what is pooled.
		if each := (testkit.LiveBytes() - before) / streams; each > maxBufferBytes/2 {
			t.Errorf("each stream keeps %d bytes", each)
		}
	})
}
