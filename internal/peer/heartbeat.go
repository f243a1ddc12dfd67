package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// heartbeatProtocol is bare TLS. Heartbeats are nearly all that an idle node
	// does, and they need nothing of gRPC. A ping is its sender's clock, and a
	// pong is the ping followed by the peer's boot number, or after the first by its own number (rewound.go).
	heartbeatProtocol = "driftwell-heartbeat/1"
	pingBytes         = 8
	pongBytes         = 16
	// hearingBit, in a ping, says that its sender is getting pongs. That shows both
	// directions to work as well as a pong does, and on another connection. So one
	// lost packet, which stops its own for a round trip or two, is no silence.
	hearingBit = 1 << 63
	// beatsUntilDown divides Config.DownAfter into the time between heartbeats.
	beatsUntilDown = 6
	// maxExcused is how many beats of one silence a process may blame on its own want
	// of CPU, or on a stream. It bounds how late such a node notices a death.
	maxExcused = 4 * beatsUntilDown
	// rttSamples is how many of the latest round trips the estimate is taken from.
	rttSamples = 16
)

var errSilent = errors.New("heartbeats went unanswered")

// heartbeats is the state of one session's heartbeats.
type heartbeats struct {
	standing
	session *session
	conn    net.Conn
	start   time.Time
	// askedAt is when the last [question] went, on the boot clock. The first goes with the first ping.
	askedAt      atomic.Int64
	awaitsAnswer atomic.Bool
	// beatsLeft is how many more beats may pass without a pong. It counts beats
	// and not time because a ticker drops those that nobody was there for: when
	// this process is paused or starved, its peers do not get the blame.
	beatsLeft atomic.Int64
	excused   atomic.Int64
	crowding  crowding
	tendedAt  time.Time
	// answered is the latest ping to have had its pong, and ponged is raised by each pong.
	answered atomic.Int64
	ponged   chan struct{}
	// pongedAt and heardAt are the times of the last pong, and of the last sign of life of either kind.
	pongedAt, heardAt atomic.Int64
}

// exchangeHeartbeats marks the peer alive at its first pong, and returns once the
// session has ended, calling end itself if the pongs stop.
func (s *session) exchangeHeartbeats(h handshake, end context.CancelCauseFunc) {
	context.AfterFunc(s.ctx, func() { _ = h.conn.NetConn().Close() })
	interval := s.remote.mesh.downAfter / beatsUntilDown
	p := &heartbeats{session: s, conn: h.conn, start: time.Now(), ponged: make(chan struct{}, 1)}
	// Only the first pong has to wait out a round trip. Later ones come a beat
	// apart at any distance.
	p.beatsLeft.Store(beatsUntilDown + int64(2*h.took/interval))

	p.watchCrowding(h.conn.NetConn().(*greetedConn))
	p.prepareCalls()
	s.remote.mesh.Monitor(s.remote.node) // to learn its distance

	var wg sync.WaitGroup
	wg.Go(func() { end(fmt.Errorf("heartbeats: %w", p.hear())) })
	end(p.beat(interval))
	wg.Wait()
}

func (p *heartbeats) beat(interval time.Duration) error {
	for {
		if err := p.beatQuickly(interval); err != nil {
			return err
		}
		beatsLeft, err := p.rest(interval)
		if err != nil {
			return err
		}
		p.beatsLeft.Store(beatsLeft)
	}
}

// beatQuickly returns nil when the peer has answered all heartbeats that were wanted.
func (p *heartbeats) beatQuickly(interval time.Duration) error {
	r := p.session.remote
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	first, err := p.ping()
	r.interest.take(0) // which that ping has met
	for wanted := first; err == nil; {
		select {
		case <-p.session.ctx.Done():
			return context.Cause(p.session.ctx)
		case <-ticker.C:
		}
		p.heedCrowding()
		switch left := p.spendBeat(interval); {
		case left < 0 && p.linger(left):
			continue // Pings enough are on their way.
		case left < 0:
			return errSilent
		case left <= beatsUntilDown/2:
			r.doubted.Store(!p.hasAnswered(first))
			r.mesh.alarm()
			if left < beatsUntilDown/2 && r.steady() {
				r.setSuspected(true)
			}
		}
		select {
		case <-r.interest.hurry:
		default:
		}
		isWanted := r.interest.take(r.mesh.clock()) || r.mesh.restTime() == 0
		if !isWanted && p.hasAnswered(wanted) {
			r.doubted.Store(false)
			return nil
		}
		var sent time.Duration
		if sent, err = p.ping(); isWanted {
			wanted = sent
		}
	}
	return err
}

// spendBeat returns how many are left. Once a pong is overdue, a beat is excused if the
// process is starved, or if a stream is still arriving, which may have filled the link.
func (p *heartbeats) spendBeat(interval time.Duration) int64 {
	streamed := p.session.remote.streamed.Swap(false)
	if p.beatsLeft.Load() < beatsUntilDown-1 && p.excused.Load() < maxExcused && (streamed || starved(interval/4)) {
		p.excused.Add(1)
		return p.beatsLeft.Load()
	}
	return p.beatsLeft.Add(-1)
}

// starved reports whether a pong could be waiting for a core here. A timer's goroutine
// runs at once, while one that the network wakes waits in the queue that Gosched joins.
func starved(longestWait time.Duration) bool {
	yielded := time.Now()
	runtime.Gosched()
	return time.Since(yielded) > longestWait
}

// ping cannot block: far fewer go unanswered than the socket holds.
func (p *heartbeats) ping() (sent time.Duration, err error) {
	p.tendRecoveries()
	sent = time.Since(p.start)
	ping := uint64(sent)
	if at := time.Duration(p.pongedAt.Load()); at > 0 && sent-at < p.interval()*3/2 {
		ping |= hearingBit
	}
	out := make([]byte, 0, 2*pingBytes)
	if m := p.session.remote.mesh; p.isDueToAsk(m) {
		p.askedAt.Store(int64(m.bootClock()))
		p.awaitsAnswer.Store(true)
		out = binary.BigEndian.AppendUint64(out, question(m.boot))
	}
	if _, err := p.conn.Write(binary.BigEndian.AppendUint64(out, ping)); err != nil {
		return sent, fmt.Errorf("heartbeats: %w", err)
	}
	return sent, nil
}

func (p *heartbeats) isDueToAsk(m *Mesh) bool {
	last := time.Duration(p.askedAt.Load())
	return last == 0 || m.distrustsMemory && !p.awaitsAnswer.Load() && m.bootClock()-last >= askEvery
}

// takeAnswer opens the session to messages, unless the answer ends it.
func (p *heartbeats) takeAnswer(answer []byte) error {
	highestPong, clock := binary.BigEndian.Uint64(answer), reading(binary.BigEndian.Uint64(answer[pingBytes:]))
	if err := p.session.remote.checkAnswer(highestPong, clock, time.Duration(p.askedAt.Load())); err != nil {
		return err
	}
	p.awaitsAnswer.Store(false)
	if !notify.Closed(p.session.answered) {
		close(p.session.answered)
	}
	return nil
}

func (p *heartbeats) hasAnswered(sent time.Duration) bool {
	return time.Duration(p.answered.Load()) >= sent
}

func (p *heartbeats) hear() error {
	var samples [rttSamples]time.Duration
	var boot uint64
	pong := make([]byte, pongBytes)
	for n := 0; ; {
		if got, err := io.ReadFull(p.conn, pong); string(pong[:got]) == withdrawnNotice {
			return errWithdrawn
		} else if err != nil {
			return err
		}
		if binary.BigEndian.Uint64(pong)&questionBit != 0 {
			if err := p.takeAnswer(pong); err != nil {
				return err
			}
			continue
		}
		sent := time.Duration(binary.BigEndian.Uint64(pong) &^ hearingBit)
		// A pause between pings is no silence of the peer's.
		expected := sent + time.Duration(p.session.remote.rtt.Load()) - p.interval()
		p.noteSilence("pongs", &p.pongedAt, expected)
		p.noteLife(expected)
		p.answered.Store(int64(sent))
		p.session.remote.doubted.Store(false)
		notify.Wake(p.ponged)
		p.session.remote.pongsUntilSteady.Add(-1)
		samples[n%rttSamples] = max(time.Since(p.start)-sent, time.Microsecond)
		// Queues and scheduling only ever add to a round trip.
		p.session.remote.rtt.Store(int64(slices.Min(samples[:min(n+1, rttSamples)])))
		p.session.remote.distance.note(time.Now(), time.Duration(p.session.remote.rtt.Load()))
		p.session.remote.latest.Store(int64(min(samples[n%rttSamples], samples[max(n-1, 0)%rttSamples])))
		if n == 0 {
			boot = binary.BigEndian.Uint64(pong[pingBytes:])
		} else {
			p.session.remote.notePong(binary.BigEndian.Uint64(pong[pingBytes:]))
		}
		p.rise(boot)
		n++
	}
}

func (p *heartbeats) interval() time.Duration {
	return p.session.remote.mesh.downAfter / beatsUntilDown
}

func (p *heartbeats) noteLife(expected time.Duration) {
	p.beatsLeft.Store(beatsUntilDown)
	p.excused.Store(0)
	// The first pong has no earlier one to be late after.
	if first := p.heardAt.Load() == 0; p.noteSilence("all", &p.heardAt, expected) && !first {
		p.session.remote.pongsUntilSteady.Store(pongsAfterSilence)
	}
	p.session.remote.setSuspected(false)
}

// noteSilence sets last to now, and reports whether that ends a silence. It logs those, so that an operator can choose a timeout.
func (p *heartbeats) noteSilence(of string, last *atomic.Int64, expected time.Duration) (silent bool) {
	now := time.Since(p.start)
	gap := now - max(time.Duration(last.Swap(int64(now))), expected)
	if silent = gap > silentBeats*p.interval(); silent {
		p.session.remote.mesh.log.Debug("a peer was silent", "peer", p.session.remote.node, "of", of, "ms", gap.Milliseconds())
	}
	return silent
}

// answerHeartbeats returns when conn fails. The node that dialled it is the one
// to care why.
func (m *Mesh) answerHeartbeats(from id.Node, conn net.Conn) {
	pong := make([]byte, pongBytes)
	err := conn.SetDeadline(time.Time{}) // the handshake's
	m.endLingering(from)
	for sender, toldBoot := m.server.sender(from), false; err == nil; {
		if _, err = io.ReadFull(conn, pong[:pingBytes]); err != nil {
			return
		}
		ping := binary.BigEndian.Uint64(pong)
		if ping == twinPing && m.askingTwin.Load() > 0 {
			return
		}
		sender.pingedAt.Store(int64(m.clock()))
		if ping&hearingBit != 0 {
			m.vouchFor(from)
		}
		switch {
		case ping&questionBit != 0:
			binary.BigEndian.PutUint64(pong, m.answerQuestion(from, ping))
			binary.BigEndian.PutUint64(pong[pingBytes:], uint64(readingOf(m.machineBoot, m.bootClock())))
		case toldBoot:
			binary.BigEndian.PutUint64(pong[pingBytes:], sender.pongs.Add(1))
		default:
			binary.BigEndian.PutUint64(pong[pingBytes:], m.boot)
			toldBoot = true
		}
		_, err = conn.Write(pong)
	}
}

// vouchFor counts a peer's ping in place of a pong that is overdue, but not for
// long: a connection that is stuck for good must end.
func (m *Mesh) vouchFor(node id.Node) {
	r := m.remote(node)
	if r == nil {
		return
	}
	s := r.session.Load()
	if s == nil || s.heartbeats == nil {
		return
	}
	p := s.heartbeats
	if overdue := time.Since(p.start) - time.Duration(p.pongedAt.Load()); overdue > p.interval() && overdue < stalledAfter/2 &&
		p.beatsLeft.Load() < beatsUntilDown {
		p.noteLife(0)
	}
}
