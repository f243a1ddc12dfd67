package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

type serverFunc func(context.Context, *Request) (*Answer, error)

func (f serverFunc) Serve(ctx context.Context, req *Request) (*Answer, error) { return f(ctx, req) }

// newSpool fails the test if any body is left open.
func newSpool(t testing.TB, cfg SpoolConfig) *Spool {
	t.Helper()
	cfg.Dir = t.TempDir()
	spool, err := NewSpool(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		files, _ := os.ReadDir(cfg.Dir)
		if stats := spool.Stats(); stats != (SpoolStats{}) || len(files) > 0 {
			t.Errorf("the spool still holds %+v and %d files", stats, len(files))
		}
	})
	return spool
}

var noise = testkit.Noise

func holds(b *Body, want []byte) bool {
	whole, err := b.Bytes()
	return err == nil && bytes.Equal(whole, want) && iotest.TestReader(b.NewReader(), want) == nil
}

func sampleRequest() *Request {
	return &Request{
		Service: id.Service{Name: "shop", Incarnation: 3}, Method: "POST", URI: "/a%2Fb?c", Host: "shop.localhost",
		Header: http.Header{"Accept": {"a", "b"}, "User-Agent": nil}, Write: true, Key: "k",
		Queued: true, Stamp: Stamp{Age: 6, Name: 1 << 63},
		Need:   consistency.Need{MinVersion: 7, MaxStaleness: 8, Linearizable: true},
		Nearby: true, MaxWait: 9, Unreachable: "c",
	}
}

func sampleAnswer() *Answer {
	return &Answer{
		Status: 201, Header: http.Header{"Set-Cookie": {"a=1", "b=2"}}, Version: 8, Replayed: true,
		ServedBy: "paris", Primary: "tokyo", PrimaryNode: "tokyo-1", Timing: Timing{1, 2, 3},
	}
}

func TestSpoolKeepsBodiesUpToTheirLimit(t *testing.T) {
	for _, memoryBytes := range []int64{1000, 1 << 30} {
		spool := newSpool(t, SpoolConfig{MemoryBytes: memoryBytes})
		for _, size := range []int{0, 1, 512, 513, smallBytes, smallBytes + 1, smallBytes + 2} {
			data := noise(size)
			body, err := spool.Read(iotest.HalfReader(bytes.NewReader(data)), int64(size))
			kept := body.Retain()
			body.Close()
			body.Close()
			if err != nil || !holds(kept, data) {
				t.Errorf("%d bytes came back as %d: %v", size, kept.Len(), err)
			}
			kept.Close()
			if _, err := spool.Read(bytes.NewReader(append(data, 0)), int64(size)); !errors.Is(err, ErrTooLarge) {
				t.Errorf("one byte past a limit of %d gave %v", size, err)
			}
			broken := io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, err := spool.Read(broken, 1<<30); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("a body that broke off after %d bytes gave %v", size, err)
			}
		}
	}
}

func TestSpoolHasABudget(t *testing.T) {
	spool := newSpool(t, SpoolConfig{DiskBytes: 3 << 19})
	read := func() (*Body, error) { return spool.Read(bytes.NewReader(noise(1<<20)), 1<<30) }
	for range 2 {
		first, err := read()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := read(); !errors.Is(err, ErrSpoolFull) {
			t.Errorf("a body past the budget gave %v", err)
		}
		first.Close()
	}
}

func TestOwnKey(t *testing.T) {
	key := OwnKey(3, 1<<63)
	if incarnation, version, ok := ParseOwnKey(key); !ok || incarnation != 3 || version != 1<<63 || key == OwnKey(3, 1<<63) {
		t.Errorf("%q gave %d, %d, %v", key, incarnation, version, ok)
	}
	for _, other := range []string{"", "order-17", "driftwell.1.2", "driftwell.x.2.0123456789abcdef", key + "x"} {
		if _, _, ok := ParseOwnKey(other); ok {
			t.Errorf("%q was taken for an own key", other)
		}
	}
}

func TestForwardCarriesEverything(t *testing.T) {
	near, far := newSpool(t, SpoolConfig{}), newSpool(t, SpoolConfig{})
	c := peertest.New(t, "a", "b")
	Register(c.Mesh("b"), far, serverFunc(func(_ context.Context, req *Request) (*Answer, error) {
		want, answer := sampleRequest(), sampleAnswer()
		want.Body = req.Body
		if !reflect.DeepEqual(req, want) {
			t.Errorf("the member got %+v", req)
		}
		answer.Body = req.Body.Retain()
		return answer, nil
	}))
	for _, size := range []int{0, 10, smallBytes, smallBytes + 1, 20 << 20} {
		req, want := sampleRequest(), sampleAnswer()
		req.Body = NewBody(noise(size))
		answer, err := Forward(t.Context(), c.Mesh("a"), near, "b", req)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := answer.Body.Bytes()
		want.Body = answer.Body
		if !reflect.DeepEqual(answer, want) || !bytes.Equal(got, noise(size)) {
			t.Errorf("for %d bytes the gateway got %d, and %+v", size, len(got), answer)
		}
		answer.Body.Close()
	}
	peertest.Until(t, "the member's bodies to be freed", func() bool { return far.Stats() == SpoolStats{} })
}

// collectOnAFullDisk fetches answers of 1 MiB with 8 MiB of memory, and keeps them all, as slow clients do.
func collectOnAFullDisk(t *testing.T, answers int) (*Spool, error) {
	near, far := newSpool(t, SpoolConfig{MemoryBytes: 8 << 20, ReserveBytes: 1 << 60}), newSpool(t, SpoolConfig{})
	c := peertest.New(t, "a", "b")
	Register(c.Mesh("b"), far, serverFunc(func(context.Context, *Request) (*Answer, error) {
		return &Answer{Body: NewBody(noise(1 << 20))}, nil
	}))
	for range answers {
		answer, err := Forward(t.Context(), c.Mesh("a"), near, "b", sampleRequest())
		if err != nil {
			return near, err
		}
		t.Cleanup(answer.Body.Close)
		if answer.Body.IsPassing() {
			if !bytes.Equal(testkit.Must(io.ReadAll(answer.Body.NewReader())), noise(1<<20)) {
				t.Error("an answer that was passed on has changed")
			}
			if _, err := io.ReadAll(answer.Body.NewReader()); err == nil {
				t.Error("a second reader took nothing for the whole")
			}
		} else if !holds(answer.Body, noise(1<<20)) {
			t.Error("an answer has changed")
		}
	}
	return near, nil
}

func TestAGatewayWithAFullDiskPassesLargeAnswersOn(t *testing.T) {
	if _, err := collectOnAFullDisk(t, 3); err != nil {
		t.Fatal(err)
	}
	spool, _ := collectOnAFullDisk(t, 8)
	for range 4 {
		body, err := spool.For("shop").Read(bytes.NewReader(noise(smallBytes)), smallBytes)
		if err != nil {
			t.Fatalf("they leave no room for small bodies: %v", err)
		}
		t.Cleanup(body.Close)
	}
}

func TestAGatewayWithAFullDiskPassesOnMoreAnswersThanFitItsMemory(t *testing.T) {
	if _, err := collectOnAFullDisk(t, 9); err != nil {
		t.Error(err)
	}
}

func TestForwardKeepsFatesApart(t *testing.T) {
	c := peertest.New(t, "a", "b")
	tiny := newSpool(t, SpoolConfig{DiskBytes: 1})
	forward := func(size int, serve serverFunc) error {
		Register(c.Mesh("b"), tiny, serve)
		_, err := Forward(t.Context(), c.Mesh("a"), tiny, "b", &Request{Body: NewBody(noise(size))})
		return err
	}
	refused := &Refused{Code: NotPrimary, Reason: "r", Primary: "c", Members: []id.Node{"b", "c"}, Version: 4}
	for sent, want := range map[error]error{
		fmt.Errorf("wrapped: %w", refused):    refused,
		&Final{Code: InDoubt, Version: 5}:     &Final{Code: InDoubt, Version: 5},
		&Refused{Code: TooLate, LedgerAge: 6}: &Refused{Code: TooLate, LedgerAge: 6},
		&Unknown{Reason: "deposed"}:           &Unknown{Reason: "deposed"},
		errors.New("anything else"):           &Unknown{Reason: "anything else"},
	} {
		got := forward(0, func(context.Context, *Request) (*Answer, error) { return nil, sent })
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%v came back as %#v", sent, got)
		}
	}

	wantRefusal := func(what string, code Code, err error) {
		if refused, ok := errors.AsType[*Refused](err); !ok || refused.Code != code {
			t.Errorf("%s gave %v", what, err)
		}
	}
	wantUnknown := func(what string, err error) {
		if _, ok := errors.AsType[*Unknown](err); !ok {
			t.Errorf("%s gave %v", what, err)
		}
	}
	wantRefusal("no room for the request", Overloaded, forward(40<<20, nil))
	wantUnknown("no room for the answer", forward(0, func(context.Context, *Request) (*Answer, error) {
		return &Answer{Body: NewBody(noise(1 << 20))}, nil
	}))
	wantUnknown("a partition during the attempt", forward(0, func(ctx context.Context, _ *Request) (*Answer, error) {
		c.Isolate("b")
		<-ctx.Done()
		return nil, refused
	}))
	wantRefusal("a partition before the attempt", Unreachable, forward(0, nil))
}

func FuzzDecodeRequest(f *testing.F) {
	var seed wire.Writer
	sampleRequest().code(wire.Codec{W: &seed})
	f.Add([]byte(seed))
	// Its stamp has a short name in the field for a long one.
	f.Add([]byte("\x060000000\x010\x010\n0000000000\x000\x0300\x01000\x01\x010\x010\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		req := decodeRequest(r)
		if r.Finish() != nil {
			return
		}
		var w wire.Writer
		req.code(wire.Codec{W: &w})
		if again := decodeRequest(wire.NewReader(w)); !reflect.DeepEqual(again, req) {
			t.Errorf("%+v came back as %+v", req, again)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	var e endpoint
	f.Add(e.reply(f.Context(), sender{}, sampleRequest(), sampleAnswer(), nil))
	f.Add(e.reply(f.Context(), sender{}, sampleRequest(), nil, &Refused{Code: Behind, Members: []id.Node{"a"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, _, err := decodeReply(data); (answer == nil) == (err == nil) {
			t.Errorf("got %+v and %v", answer, err)
		}
	})
}

func FuzzReadUpload(f *testing.F) {
	var head, seed wire.Writer
	sampleRequest().code(wire.Codec{W: &head})
	seed.Fixed64(uint64(len(head)))
	seed.Fixed64(4)
	f.Add(append(append([]byte(seed), head...), "body"...))
	spool := newSpool(f, SpoolConfig{})
	f.Fuzz(func(_ *testing.T, data []byte) {
		if req, err := readUpload(spool, bytes.NewReader(data), new(sender)); err == nil {
			req.Body.Close()
		}
	})
}

func FuzzParseOwnKey(f *testing.F) {
	f.Add(OwnKey(1, 2))
	f.Fuzz(func(t *testing.T, key string) {
		if _, _, ok := ParseOwnKey(key); ok && !strings.HasPrefix(key, ownKeyPrefix) {
			t.Errorf("%q was taken for an own key", key)
		}
	})
}

func TestSpoolLeavesItsReserveFree(t *testing.T) {
	spool := newSpool(t, SpoolConfig{ReserveBytes: 1 << 62})
	if _, err := spool.Read(bytes.NewReader(noise(1<<20)), 1<<30); !errors.Is(err, ErrSpoolFull) {
		t.Errorf("a body that would take the reserve gave %v", err)
	}
}
