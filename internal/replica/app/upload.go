package app

// An app may answer before it has read a request's body, and then read on. So the body is sent to its end whatever
// has become of the answer, and the request lasts until both are whole.

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/httphead"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
)

const (
	// A body up to maxInlineBytes fits the socket's buffer, so it can be sent before the answer is read.
	maxInlineBytes = 32 << 10
	// sendBytes of a larger body are sent at a time.
	sendBytes = 128 << 10
	// unwantedAfter is for how long an app that has turned a request down may neither read the rest nor hang up.
	unwantedAfter = 2 * time.Second
	// The rest of a body that has been answered is looked at often at first.
	firstUploadLook, maxUploadLook = time.Millisecond, 100 * time.Millisecond
)

var errBodyNotTaken = fmt.Errorf("the app accepted the request, and did not read all of its body: %w", ErrUnfinished)

// upload is one request on its way to the app.
type upload struct {
	// done is closed once err is set. It is nil if the request was sent before its answer was read.
	done chan struct{}
	err  error
	// isWanted is set once the app has answered a write, and not turned it down.
	isWanted bool
}

// beginUpload sends a small request, or begins to send a large one.
func (cn *conn) beginUpload(req *exchange.Request) {
	u := &cn.upload
	*u = (upload{})
	if req.Body.Len() <= maxInlineBytes {
		u.err = cn.send(req)
		return
	}
	if tcp, ok := cn.socket.(*socket.Conn); ok {
		tcp.LimitUnsent(maxInlineBytes) // What the app does not read then waits in the spool, and not in the kernel.
		tcp.ResetAtClose(true)          // An app that reads until the end must not find one after a part.
	}
	// An import may read as it works, so the send lasts for as long as the answer is waited for.
	_ = cn.socket.SetWriteDeadline(time.Time{}) // a broken connection fails the send

	own := *req // A stream may begin before the app has read the body.
	own.Body, u.done = req.Body.Retain(), make(chan struct{})
	go func() {
		defer close(u.done)
		defer own.Body.Close()
		u.err = cn.send(&own)
		if tcp, ok := cn.socket.(*socket.Conn); ok && u.err == nil {
			tcp.ResetAtClose(false)
		}
	}()
}

// turnsDown reports whether a status says that the app will do nothing with the request.
func turnsDown(status int) bool {
	sendsElsewhere := status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect
	return status >= http.StatusBadRequest || sendsElsewhere
}

// finishUpload follows a whole answer. It returns nil once the app has all of the request, or has shown that it
// wants no more. Otherwise the answer speaks of a request that the app never had whole.
func (c *client) finishUpload(cn *conn) error {
	u, limit := &cn.upload, &cn.timeLimit
	if u.done == nil {
		return nil
	}
	defer limit.setSilent(false)
	limit.noteMoved(1) // the answer's last
	var backoff notify.Backoff
	for sending := u.done; !u.isOver() || cn.hasUndelivered(); {
		if !u.isWanted && limit.idleFor() >= unwantedAfter || !limit.extend() {
			if u.isWanted {
				return errBodyNotTaken
			}
			return nil
		}
		select {
		case <-sending:
			sending = nil
		case <-time.After(backoff.Next(firstUploadLook, maxUploadLook)):
		}
	}
	if isCutShort := u.err != nil && u.isWanted; isCutShort && (c.lostWorker(cn) || c.died()) {
		return errDied
	}
	return nil
}

func (u *upload) isOver() bool { return u.done == nil || notify.Closed(u.done) }

// hasSentAll reports whether the app's socket has taken all of the request.
func (cn *conn) hasSentAll() bool {
	u := &cn.upload
	return u.isOver() && u.err == nil && (u.done == nil || !cn.hasUndelivered())
}

func (cn *conn) hasUndelivered() bool {
	tcp, ok := cn.socket.(*socket.Conn)
	return ok && tcp.Undelivered() > 0
}

func (cn *conn) send(req *exchange.Request) error {
	head := cn.w.AvailableBuffer()
	for _, part := range [...]string{req.Method, " ", req.URI, " HTTP/1.1\r\nHost: ", req.Host, "\r\n"} {
		head = append(head, part...)
	}
	needsLength := req.Method == http.MethodPost || req.Method == http.MethodPut || req.Method == http.MethodPatch
	if n := req.Body.Len(); n > 0 || needsLength {
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), n, 10), "\r\n"...)
	}
	if req.Upgrades() {
		head = append(head, "Connection: Upgrade\r\nUpgrade: websocket\r\n"...)
	} else {
		head = append(head, cn.closeField...)
	}
	_, _ = cn.w.Write(append(httphead.Append(head, req.Header, isFraming), "\r\n"...))
	if req.Body.Len() == 0 {
		return cn.w.Flush()
	}
	var buffer []byte // A body in memory needs none.
	if req.Body.Len() > maxInlineBytes {
		buffer = make([]byte, min(req.Body.Len(), sendBytes))
	}
	// The writer's own ReadFrom would go by its small buffer.
	if _, err := io.CopyBuffer(struct{ io.Writer }{cn.w}, req.Body.NewReader(), buffer); err != nil {
		return err
	}
	return cn.w.Flush() // reports the errors above too
}

// isFraming reports whether a field is the client's to set, for a body that is already whole.
func isFraming(name string) bool {
	return name == "Host" || name == "Content-Length" || name == "Transfer-Encoding" || name == "Expect"
}
