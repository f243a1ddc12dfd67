//go:build linux

package socket

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAConnectionThatOverrunsItsLinkIsPacedAndGivenTime(t *testing.T) {
	const inRecovery, packetBytes = 3, 1000
	now := time.Now()
	r, info := recovery{lookedAt: now, calmAt: now}, unix.TCPInfo{Snd_mss: packetBytes}
	second := func(state uint8, delivered, resent uint32) {
		now = now.Add(time.Second)
		info.Ca_state, info.Delivered, info.Total_retrans = state, info.Delivered+delivered, info.Total_retrans+resent
		info.Data_segs_out += delivered + resent
		r.look(now, info)
	}
	second(inRecovery, 1000, 100)
	if r.maxBytesPerSecond != 0 {
		t.Errorf("a lossy link is capped: %+v", r)
	}
	second(inRecovery, 1000, 4000)
	if math.Round(r.maxBytesPerSecond) != linkShare*1000*packetBytes || r.extra != 2*time.Second {
		t.Errorf("after an overrun: %+v", r)
	}
	second(inRecovery, 0, 1)
	if r.extra != 2*time.Second {
		t.Errorf("a connection that makes no progress is given more time: %+v", r)
	}
	for range 25 {
		second(undisturbed, 1000, 0)
	}
	if r.maxBytesPerSecond != 0 || r.extra != 0 {
		t.Errorf("long afterwards: %+v", r)
	}
}
