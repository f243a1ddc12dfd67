package stream

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// An end that is interrupted may have last words on their way, such as a reply that has committed, or why it gave up.
// They are passed on before the reset, for as long as the other end keeps taking them.
const (
	// pausePatience is for how long that end may take none.
	pausePatience = 10 * time.Second
	// senderPatience replaces it for a client that is still sending, and may read nothing until it has finished.
	senderPatience = 5 * time.Second
	// deadClientTime is all that a server gets once a reply to its client has failed. It may be holding that one's locks.
	deadClientTime = 2 * time.Second

	// An end that nothing is reading, since it has finished or its bytes are not taken, is looked at every watchInterval.
	watchInterval = time.Second
	// Last words are looked at often at first, since most leave at once.
	firstLookInterval, maxLookInterval = time.Millisecond, 100 * time.Millisecond
)

// ErrInterrupted means that the client of a [Join] was not given a clean end.
var ErrInterrupted = errors.New("the connection was interrupted")

// Join passes each end's bytes to the other, and closes both before it returns. An end is passed on as clean only if
// reading it gave [io.EOF]. Any other resets both sides after its last words, and the end of ctx does so at once.
func Join(ctx context.Context, client, server Conn) error {
	j := &joint{closed: make(chan struct{})}
	j.up = direction{joint: j, from: client, to: server, opposite: &j.down}
	j.down = direction{joint: j, from: server, to: client, opposite: &j.up}
	j.close = sync.OnceFunc(func() {
		_, _ = client.Close(), server.Close()
		close(j.closed)
	})
	defer context.AfterFunc(ctx, j.close)()
	var up sync.WaitGroup
	up.Go(j.up.pass)
	j.down.pass()
	up.Wait()
	<-j.closed
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.timer != nil {
		j.timer.Stop()
	}
	if !j.down.finished {
		return ErrInterrupted
	}
	return nil
}

// joint is the state of one [Join]. Its timer runs only while there is something to look at.
type joint struct {
	close  func()
	closed chan struct{}

	mu        sync.Mutex
	up, down  direction
	timer     *time.Timer
	isLookDue bool
	backoff   notify.Backoff
}

// direction is one end's bytes on their way to the other. Its joint's mu guards what changes.
type direction struct {
	*joint
	from, to Conn
	opposite *direction

	writtenBytes int64
	isWriting    bool
	// stopped is set once nothing more will be written, and finished too if that is after a clean end.
	stopped, finished bool
	// refused is set if a write has failed.
	refused bool

	// The rest is set once from is known to have been interrupted. takenAt is when to was last seen to take a byte.
	broken     bool
	takenBytes int64
	takenAt    time.Time
}

func (d *direction) pass() {
	err := Copy(d, d.from)
	hasEnded := err == nil
	if hasEnded {
		d.beginWrite()
		err = d.to.CloseWrite()
	}
	d.mu.Lock()
	d.isWriting, d.stopped, d.finished = false, true, err == nil
	switch {
	case err == nil:
	case hasEnded || d.refused:
		d.opposite.noteBroken()
	default:
		d.noteBroken()
	}
	d.mu.Unlock()
	d.look()
}

func (d *direction) Write(p []byte) (int, error) {
	d.beginWrite()
	n, err := d.to.Write(p)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isWriting, d.refused, d.writtenBytes = false, err != nil, d.writtenBytes+int64(n)
	return n, err
}

func (d *direction) beginWrite() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isWriting = true
	if !d.isLookDue {
		d.lookAfter(watchInterval)
	}
}

func (d *direction) noteBroken() {
	if !d.broken {
		d.broken, d.takenAt = true, time.Now()
	}
}

// isUnread reports whether no read is waiting to hear of an interruption.
func (d *direction) isUnread() bool { return d.isWriting || d.stopped }

// hasWholeUpload reports whether a client that has gone had finished first, and the server has yet to take the rest.
// A kernel forgets a closed socket after a minute, and then answers a keep-alive probe with a reset.
func (d *direction) hasWholeUpload() bool {
	end, ok := innermost(d.from).(interface{ hadFinished() bool })
	return d == &d.up && !d.stopped && ok && end.hadFinished()
}

// isSpent reports whether from has been interrupted, and its last words have left or had their time.
func (d *direction) isSpent() bool {
	if !d.broken && d.isUnread() && interrupted(d.from) && !d.hasWholeUpload() {
		d.noteBroken()
	}
	if !d.broken {
		return false
	}
	queuedBytes := undelivered(d.to)
	if d.stopped && queuedBytes == 0 {
		return true
	}
	patience := pausePatience
	if d.opposite.refused {
		if d == &d.up {
			return time.Since(d.takenAt) >= deadClientTime
		}
		patience = senderPatience
	}
	if takenBytes := d.writtenBytes - int64(queuedBytes); takenBytes != d.takenBytes {
		d.takenBytes, d.takenAt = takenBytes, time.Now()
	}
	return time.Since(d.takenAt) >= patience
}

// look closes both ends if it is time to, and otherwise sets the timer.
func (j *joint) look() {
	j.mu.Lock()
	isOver := notify.Closed(j.closed) || j.up.finished && j.down.finished
	isOver = isOver || j.up.isSpent() || j.down.isSpent()
	switch j.isLookDue = false; {
	case isOver:
	case j.up.broken || j.down.broken:
		j.lookAfter(j.backoff.Next(firstLookInterval, maxLookInterval))
	case j.up.isUnread() || j.down.isUnread():
		j.lookAfter(watchInterval)
	}
	j.mu.Unlock()
	if isOver {
		j.close()
	}
}

func (j *joint) lookAfter(interval time.Duration) {
	j.isLookDue = true
	if j.timer == nil {
		j.timer = time.AfterFunc(interval, j.look)
	} else {
		j.timer.Reset(interval)
	}
}

// interrupted reports whether a Conn knows, without being read, that it has failed or been closed.
func interrupted(c Conn) bool {
	end, ok := innermost(c).(interface{ interrupted() bool })
	return ok && end.interrupted()
}

// undelivered returns how many of the bytes that were written to a Conn its Close could drop.
func undelivered(c Conn) int {
	if end, ok := innermost(c).(interface{ undelivered() int }); ok {
		return end.undelivered()
	}
	return 0
}

func innermost(c Conn) Conn {
	if wrapper, ok := c.(Wrapper); ok {
		return innermost(wrapper.Unwrap())
	}
	return c
}
