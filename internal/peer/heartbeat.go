package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/wire"
)

const (
	heartbeatPath = "/peer/heartbeat"
	// beatsUntilDown divides Config.DownAfter into the time between heartbeats.
	beatsUntilDown = 6
	// rttSamples is how many of the latest round trips the estimate is taken from.
	rttSamples = 16
)

var errSilent = errors.New("heartbeats went unanswered")

// pulse is the state of one session's heartbeats. A ping is its sender's clock,
// and a pong is the peer's boot number followed by the ping.
type pulse struct {
	session *session
	start   time.Time
	due     chan struct{} // holds a token when a ping should go
	// beatsLeft is how many more beats may pass without a pong. It counts beats
	// and not time because a ticker drops those that nobody was there for: when
	// this process is paused or starved, its peers do not get the blame.
	beatsLeft atomic.Int64
}

// exchangeHeartbeats marks the peer alive at its first pong, and returns once the
// session has ended, calling end itself if the pongs stop.
func (s *session) exchangeHeartbeats(l *link, end context.CancelCauseFunc) {
	interval := s.remote.mesh.downAfter / beatsUntilDown
	p := &pulse{session: s, start: time.Now(), due: make(chan struct{}, 1)}
	// Only the first pong has to wait out round trips. Later ones come a beat
	// apart at any distance.
	p.beatsLeft.Store(beatsUntilDown + int64(4*l.handshakeTook/interval))

	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		stream, err := l.open(s.ctx, heartbeatPath)
		if err == nil {
			wg.Go(func() { p.ping(stream) })
			err = p.hear(stream)
		}
		end(fmt.Errorf("heartbeats: %w", err))
	})

	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case p.due <- struct{}{}:
		default:
		}
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			if p.beatsLeft.Add(-1) < 0 {
				end(errSilent)
			}
		}
	}
}

func (p *pulse) ping(stream frames) {
	for {
		select {
		case <-p.session.ctx.Done():
			return
		case <-p.due:
		}
		var w wire.Writer
		w.Int(time.Since(p.start).Microseconds())
		if stream.SendMsg([]byte(w)) != nil {
			return // hear learns the reason
		}
	}
}

func (p *pulse) hear(stream frames) error {
	var samples [rttSamples]time.Duration
	for n := 0; ; n++ {
		pong, err := receive(stream)
		if err != nil {
			return err
		}
		r := wire.NewReader(pong)
		boot, sent := r.Fixed64(), time.Duration(r.Int())*time.Microsecond
		if err := r.Finish(); err != nil {
			return err
		}
		p.beatsLeft.Store(beatsUntilDown)
		// Queues and scheduling only ever add to a round trip.
		samples[n%rttSamples] = max(time.Since(p.start)-sent, time.Microsecond)
		p.session.remote.rtt.Store(int64(slices.Min(samples[:min(n+1, rttSamples)])))
		if n == 0 {
			p.session.remote.goUp(p.session, boot)
		}
	}
}

func (s *server) answerHeartbeats(stream frames) error {
	for {
		ping, err := receive(stream)
		if err != nil {
			return err
		}
		var pong wire.Writer
		pong.Fixed64(s.boot)
		pong.Raw(ping)
		if err := stream.SendMsg([]byte(pong)); err != nil {
			return err
		}
	}
}
