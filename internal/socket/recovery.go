//go:build linux

package socket

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A connection overruns its link if it sends overrun times what arrives, and leastResent packets for a second time.
	overrun, leastResent = 1.5, 16
	// It is then capped at linkShare of what arrives, since a queue that stays full drops most of others' packets.
	// While it sends less than keptUp times what arrives, the cap rises, by growth more at each look, so that a fast
	// link soon forgets a short outage.
	linkShare, keptUp, growth = 0.9, 1.1, 0.04
	// leastBytesPerSecond keeps losses that are not the connection's doing from stopping it.
	leastBytesPerSecond = 64 << 10
	// uncapped is the kernel's word for no cap, and any from mostBytesPerSecond on is lifted.
	uncapped, mostBytesPerSecond = -1, math.MaxInt32
)

// recovery is what [Path.TendRecoveries] knows of a connection.
type recovery struct {
	lookedAt, calmAt        time.Time
	sent, delivered, resent uint32
	sentBytesPerSecond      float64
	// extra is added to its timeout. maxBytesPerSecond is zero unless its pace is capped.
	extra                   time.Duration
	maxBytesPerSecond, rise float64
}

// TendRecoveries helps the connections that have overrun the path, and must be called about twice a second while any
// is busy. timeout is their usual TCP_USER_TIMEOUT.
//
// BBR ignores losses, and would crowd out all others for many round trips, so they are paced at what arrives. And the
// timeout is made to count from their last progress. The kernel counts from the first packet that it has sent again,
// and a narrow link can take longer than that to carry all that one burst has lost.
func (p *Path) TendRecoveries(timeout time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.conns {
		before, info := w.recovery, w.conn.info()
		if info.State != unix.BPF_TCP_ESTABLISHED {
			continue
		}
		w.recovery.look(time.Now(), info)
		if extra := w.recovery.extra; extra != before.extra {
			w.conn.setOption(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((timeout + extra).Milliseconds()))
		}
		if rate := w.recovery.maxBytesPerSecond; rate > 0 {
			w.conn.setOption(unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(rate))
		} else if before.maxBytesPerSecond > 0 {
			w.conn.setOption(unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, uncapped)
		}
	}
}

func (r *recovery) look(now time.Time, info unix.TCPInfo) {
	delivered, resent := info.Delivered-r.delivered, info.Total_retrans-r.resent // The kernel's counts wrap round.
	if info.Ca_state == undisturbed && info.Retrans == 0 {
		r.calmAt, r.extra = now, 0
	} else if delivered > 0 {
		r.extra = now.Sub(r.calmAt)
	}
	bytesPerSecond := func(packets uint32) float64 {
		return float64(packets) * float64(info.Snd_mss) / now.Sub(r.lookedAt).Seconds()
	}
	sent, arrived := bytesPerSecond(info.Data_segs_out-r.sent), bytesPerSecond(delivered)
	loses := resent >= leastResent && delivered > 0
	// Arrivals lag by a round trip, so they are held against the look before too.
	fallsBehind := loses && min(sent, r.sentBytesPerSecond) >= keptUp*arrived
	r.sentBytesPerSecond = sent
	// Losses that go on just after the cap was lowered are not its doing, unless they are many.
	switch hasRisen := r.rise > 0; {
	case loses && sent >= overrun*arrived, fallsBehind && hasRisen:
		r.maxBytesPerSecond, r.rise = max(arrived*linkShare, leastBytesPerSecond), 0
	case r.maxBytesPerSecond > 0 && !fallsBehind:
		r.rise += growth
		r.maxBytesPerSecond *= 1 + r.rise
	}
	if r.maxBytesPerSecond >= mostBytesPerSecond {
		r.maxBytesPerSecond, r.rise = 0, 0
	}
	r.lookedAt, r.sent, r.delivered, r.resent = now, info.Data_segs_out, info.Delivered, info.Total_retrans
}

// setOption fails only if the connection is closed.
func (c *Conn) setOption(level, option, value int) {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
}
