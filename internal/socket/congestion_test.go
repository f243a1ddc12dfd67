//go:build linux

package socket

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWritesRestartBBRAndCountPackets(t *testing.T) {
	a, b, err := pair()
	testkit.Check(t, err)
	defer func() { _, _ = a.Close(), b.Close() }()
	var packets Path
	a.PreferSteadyDelay(&packets)
	const exchanges = 20
	for range exchanges {
		for _, way := range [][2]*Conn{{a, b}, {b, a}} {
			testkit.Must(way[0].Write([]byte{1}))
			testkit.Must(io.ReadFull(way[1], make([]byte, 1)))
		}
	}
	knowsBandwidth := func() (knows bool) {
		testkit.Check(t, a.raw.Control(func(fd uintptr) {
			if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "bbr" {
				t.Errorf("the connection uses %q", name)
			}
			info := testkit.Must(unix.GetsockoptTCPCCBBRInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CC_INFO))
			knows = info.Bw_lo|info.Bw_hi != 0
		}))
		return knows
	}
	if !knowsBandwidth() {
		t.Error("BBR has learnt nothing")
	}
	state := a.tending.Load()
	state.tendedAt, state.restartedAt = time.Time{}, time.Now().Add(-restartAfter)
	testkit.Must(a.Write(nil))
	if knowsBandwidth() {
		t.Error("BBR was not restarted")
	}
	if sent := packets.Sent.Load(); sent < exchanges {
		t.Errorf("%d packets were counted", sent)
	}
}

func TestAConnectionThatHasOverrunItsLinkIsNotRestarted(t *testing.T) {
	a, b, err := pair()
	testkit.Check(t, err)
	defer func() { _, _ = a.Close(), b.Close() }()
	var path Path
	a.PreferSteadyDelay(&path)
	state := a.tending.Load()
	restarts := func() bool {
		state.tendedAt, state.restartedAt = time.Time{}, time.Time{}
		testkit.Must(a.Write(nil))
		return !state.restartedAt.IsZero()
	}
	state.waited.Store(int64(backlogWait))
	state.lost -= 10 // as if the kernel's count had risen
	during := restarts()
	if afterwards := restarts(); during || afterwards || path.backlogAt.Load() == nil {
		t.Error("a backlog that lost packets was not heeded")
	}
	state.overranAt = time.Now().Add(-narrowFor)
	if !restarts() {
		t.Error("the restarts do not resume")
	}
}
