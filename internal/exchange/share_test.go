package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

func byInitial(service string) id.Tenant { return id.Tenant(service[:1]) }

func TestATenantThatFillsTheSpoolLeavesRoomForOthers(t *testing.T) {
	spool := testkit.Must(NewSpool(SpoolConfig{
		Dir: t.TempDir(), MemoryBytes: 1 << 20, DiskBytes: 4 << 20, Owner: byInitial,
	}))
	for i := range 12 {
		for size := 1 << 22; size > 0; size /= 2 {
			body, _ := spool.For(fmt.Sprint("m", i)).Read(bytes.NewReader(make([]byte, size)), 1<<30)
			defer body.Close()
		}
	}
	body, err := spool.For("alice").Read(bytes.NewReader(make([]byte, 300<<10)), 1<<30)
	testkit.Check(t, err)
	body.Close()
}

func TestAServiceThatFillsTheSpoolLeavesRoomForOthers(t *testing.T) {
	spool, err := NewSpool(SpoolConfig{Dir: t.TempDir(), MemoryBytes: 4 << 20, DiskBytes: 16 << 20, Owner: byInitial})
	if err != nil {
		t.Fatal(err)
	}
	hold := func(service string, size int) error {
		body, err := spool.For(service).Read(bytes.NewReader(make([]byte, size)), 1<<30)
		t.Cleanup(body.Close)
		return err
	}
	for err == nil {
		err = hold("hog", 64<<10)
	}
	onDisk := spool.Stats().DiskBytes
	if !errors.Is(err, ErrSpoolFull) || onDisk < 12<<20 {
		t.Errorf("alone, it got %+v and then %v", spool.Stats(), err)
	}
	if err := hold("modest", 64<<10); err != nil || spool.Stats().DiskBytes != onDisk {
		t.Errorf("a small body got no memory: %v", err)
	}
	if err := hold("modest", 2<<20); err != nil {
		t.Errorf("a large body got no disk: %v", err)
	}
}

func TestATinyBodyFitsAFullSpool(t *testing.T) {
	spool := testkit.Must(NewSpool(SpoolConfig{Dir: t.TempDir(), MemoryBytes: 1, DiskBytes: 1}))
	for size, want := range map[int]error{1: nil, TinyBytes: nil, TinyBytes + 1: ErrSpoolFull} {
		body, err := spool.Read(bytes.NewReader(make([]byte, size)), 1<<30)
		if !errors.Is(err, want) || err == nil && body.Len() != int64(size) {
			t.Errorf("of %d bytes it kept %d: %v", size, body.Len(), err)
		}
	}
}

// spooledAnswers is a [Server] whose answers are as large as a call carries.
type spooledAnswers struct{ spool *Spool }

func (s spooledAnswers) Serve(context.Context, *Request) (*Answer, error) {
	body, err := s.spool.Read(bytes.NewReader(make([]byte, smallBytes)), smallBytes)
	return &Answer{Status: 200, Body: body}, err
}

func TestRepliesThatWaitForALinkKeepWithinTheSpoolsMemory(t *testing.T) {
	const memoryBytes = 4 * smallBytes
	spool := testkit.Must(NewSpool(SpoolConfig{Dir: t.TempDir(), MemoryBytes: memoryBytes}))
	e := &endpoint{server: spooledAnswers{spool}, spool: spool, parked: map[uint64]parkedAnswer{}}
	var request wire.Writer
	new(Request).code(wire.Codec{W: &request})
	request.Bytes(nil)
	calls, endCalls := context.WithCancel(t.Context())
	waitingBytes := 0
	for range 20 {
		reply := testkit.Must(e.serveCall(calls, sender{}, request, false))
		waitingBytes += len(reply)
		_, parked, err := decodeReply(reply)
		testkit.Check(t, err)
		e.unpark(parked.number).close()
	}
	if waitingBytes > memoryBytes {
		t.Errorf("the replies take %d bytes", waitingBytes)
	}
	endCalls()
	testkit.Await(t, "their room is given back", func() bool { return spool.Stats() == SpoolStats{} })
}

// Stalled bodies are cut off by this figure.
func TestASpoolHasNoMoreRoomThanItsDisk(t *testing.T) {
	const budget = 1 << 58
	spool := testkit.Must(NewSpool(SpoolConfig{Dir: t.TempDir(), DiskBytes: budget}))
	defer testkit.Must(spool.Read(bytes.NewReader(make([]byte, 1<<20)), 1<<20)).Close()
	if free := spool.FreeBytes(); free <= 0 || free > budget/2 {
		t.Errorf("the spool claims to have room for %d GiB", free>>30)
	}
}
