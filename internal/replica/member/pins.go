package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	pinPoll = 200 * time.Millisecond
	// leastPinnedBytes of replaced blocks are worth ending a download for. The backup of a full disk must still be had.
	leastPinnedBytes = 32 << 20
)

// ErrPinsDisk ends a backup or an export that the service has outrun.
var ErrPinsDisk = errors.New("the node's disk is filling with what the app has overwritten since this began; " +
	"make room there, download faster, or try again when the app writes less")

// WhileRoom runs send, which keeps a version of the copy while it writes to a stream. It returns [ErrPinsDisk] before
// writes would be refused for that version. It does not then wait for send, which may be held up by its reader, so the
// caller must end the stream.
func (m *Member) WhileRoom(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil { // as the stream's own goroutine would
				sent <- fmt.Errorf("sending a copy's state panicked: %v", cause)
			}
		}()
		sent <- send(ctx)
	}()
	for poll := time.Tick(pinPoll); ; {
		select {
		case err := <-sent:
			return err
		case <-poll:
		}
		v := m.view.Load()
		isPinning := v.store != nil && v.store.Stats().SpilledBytes >= leastPinnedBytes
		if isPinning && diskspace.WantsPinsBack(m.FreeBytes(), v.stateBytes()) {
			return ErrPinsDisk
		}
	}
}

// stateBytes is zero unless the copy is open.
func (v *view) stateBytes() int64 {
	if v.store == nil {
		return 0
	}
	stats := v.store.Stats()
	return stats.StateBytes + stats.SystemBytes
}
