package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	// handshakeTimeout bounds one attempt until the peer's greeting. It is also
	// how long the first TLS handshake has before another may begin beside it.
	handshakeTimeout = 5 * time.Second
	// busyTimeout bounds an attempt that the peer has greeted. Giving up on a
	// machine that is only short of CPU would throw its work away, and ask for more.
	busyTimeout = time.Minute
	// maxStagger is the longest wait for a greeting before another connection is made.
	maxStagger = time.Second
)

var (
	errNoGreeting = errors.New("it did not answer")
	errNotNeeded  = errors.New("another attempt has got further")
)

// dialer makes connections to one node.
type dialer struct {
	addr    string
	network Network
	tls     *tls.Config
	traffic traffic
	path    socket.Path
	gate    *version.Gate
	// heard is the newest version in the greeting of the last connection that was made.
	heard atomic.Int64
}

// handshake is the result of one attempt to connect.
type handshake struct {
	conn *tls.Conn
	took time.Duration
	err  error
}

// race is what the attempts at one connection share.
type race struct {
	accepted atomic.Bool

	mu sync.Mutex
	// patience is zero until an attempt is greeted, and then doubles with each
	// TLS handshake. No other begins before nextTurn.
	patience time.Duration
	nextTurn time.Time
}

// takeTurn reports whether an attempt that was just greeted may go on.
func (r *race) takeTurn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().Before(r.nextTurn) {
		return false
	}
	r.patience = max(2*r.patience, handshakeTimeout)
	r.nextTurn = time.Now().Add(r.patience)
	return true
}

// standing reports whether any attempt was greeted, and whether it still has the field to itself.
func (r *race) standing() (greeted, alone bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.patience > 0, time.Now().Before(r.nextTurn)
}

// dial returns a connection that speaks the given protocol.
//
// An attempt begun during a partition hangs, and TCP's own retries come seconds
// apart. So another starts each stagger. But the peer may only be busy, and TLS
// handshakes would make it busier: all attempts but the first wait for a greeting
// and then for their turn, and none is given up because a slower one timed out.
func (d *dialer) dial(ctx context.Context, protocol string, stagger time.Duration) handshake {
	return d.dialPatiently(ctx, protocol, stagger, handshakeTimeout)
}

// dialPatiently is dial with another bound on the first attempt's wait for a greeting.
// The others are there for a path that was broken, so none of them waits longer than usual, or ends that wait.
func (d *dialer) dialPatiently(ctx context.Context, protocol string, stagger, greetingTimeout time.Duration) handshake {
	running, decided := context.WithCancel(ctx)
	defer decided()
	var r race
	results := make(chan handshake)
	start := func(eager bool, timeout time.Duration) {
		h := d.attempt(running, protocol, &r, eager, timeout)
		if !eager && errors.Is(h.err, errNoGreeting) {
			return
		}
		select {
		case results <- h:
		case <-running.Done():
			if h.err == nil {
				_ = h.conn.NetConn().Close()
			}
		}
	}
	go start(true, greetingTimeout)
	ticker := time.NewTicker(stagger)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return handshake{err: context.Cause(ctx)}
		case h := <-results:
			if greeted, _ := r.standing(); !greeted || !errors.Is(h.err, errNoGreeting) && !errors.Is(h.err, errNotNeeded) {
				return h
			}
		case <-ticker.C:
			if r.accepted.Load() && stagger < maxStagger {
				stagger = min(2*stagger, maxStagger)
				ticker.Reset(stagger)
			}
			if _, alone := r.standing(); !alone {
				go start(false, handshakeTimeout)
			}
		}
	}
}

// attempt, if it is eager, begins TLS ahead of the greeting, which saves a round trip.
func (d *dialer) attempt(ctx context.Context, protocol string, r *race, eager bool, greetingTimeout time.Duration) handshake {
	start := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(greetingTimeout, func() { cancel(errNoGreeting) })
	defer silence.Stop()
	defer time.AfterFunc(busyTimeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	failed := func(err error) handshake {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return handshake{err: fmt.Errorf("connect to %s: %w", d.addr, err)}
	}

	raw, err := d.network.Dial(ctx, d.addr)
	if err != nil {
		return failed(errors.Unwrap(err))
	}
	r.accepted.Store(true)
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	counted := countedConn{raw, &d.traffic}
	controlCongestion(raw, protocol, &d.path)
	var theirs versions
	greeted := &greetedConn{countedConn: counted, first: func() (err error) {
		if theirs, err = versionsAt(d.gate).hear(counted); err != nil {
			return err
		}
		silence.Stop()
		if !r.takeTurn() && !eager {
			return errNotNeeded
		}
		return nil
	}}
	if !eager {
		if err := greeted.await(); err != nil {
			return failed(err)
		}
	}
	cfg := d.tls.Clone()
	cfg.NextProtos = []string{protocol}
	conn := tls.Client(greeted, cfg)
	if err := conn.Handshake(); err != nil || !keep() {
		return failed(err)
	}
	d.heard.Store(int64(theirs.newest))
	return handshake{conn: conn, took: time.Since(start)}
}
