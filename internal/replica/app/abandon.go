package app

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

// AbandonedError wraps the error of a write that has run out of time, and on which the app may still be working.
type AbandonedError struct {
	Err error
	// Left is closed once the app has let go of the write's connection, or [LongestWrite] has passed.
	Left <-chan struct{}
	// IsKept says, once Left is closed, that it was the second.
	IsKept bool
}

func (e *AbandonedError) Error() string { return e.Err.Error() }
func (e *AbandonedError) Unwrap() error { return e.Err }

// abandon hangs up on a write that has run out of time, and watches for the app to do the same.
//
// Many servers hang up in return while their handler goes on. So with needsProof, that waits for the app to speak.
// If the app has not even taken the whole request, nothing will show when it is done.
func (cn *conn) abandon(why error, needsProof bool) error {
	left := make(chan struct{})
	abandoned := &AbandonedError{Err: why, Left: left}
	tcp, isTCP := cn.socket.(*socket.Conn)
	if !isTCP || !cn.hasSentAll() || !needsProof && tcp.CloseWrite() != nil {
		cn.hangUp()
		if !needsProof {
			return why
		}
		abandoned.IsKept = true
		time.AfterFunc(LongestWrite, func() { close(left) })
		return abandoned
	}
	_ = tcp.SetReadDeadline(time.Now().Add(LongestWrite)) // a broken connection fails the read
	go func() {
		defer close(left)
		defer cn.hangUp()
		if needsProof {
			_, _ = tcp.Read(make([]byte, 1)) // The next read fails in the same way.
			_ = tcp.CloseWrite()
		}
		_, err := io.CopyN(io.Discard, tcp, maxBufferedBytes) // Any other end will do.
		abandoned.IsKept = errors.Is(err, os.ErrDeadlineExceeded)
	}()
	return abandoned
}

// hangUp returns once the request's body is no longer in use.
func (cn *conn) hangUp() {
	if _ = cn.Close(); cn.upload.done != nil {
		<-cn.upload.done
	}
}
