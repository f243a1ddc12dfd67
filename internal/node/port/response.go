package port

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/httphead"
)

// maxHeldBytes is how much of a body is held back, in case that is all and its length can be stated.
const maxHeldBytes = 2 << 10

var responseWriters = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}

// response is the [http.ResponseWriter] of an HTTP/1.1 request that has skipped the server, and is not HEAD.
// It frames the body itself, and has no trailers or informational answers.
type response struct {
	conn   hastyWriter
	header http.Header

	// out is nil until the status is known, so a request that waits holds no buffer. It keeps its first error.
	out *bufio.Writer
	// These are what the status and the header said.
	hasBody, needsType, closes bool
	// leftBytes is what the stated length still allows. It is negative if there is none.
	leftBytes int64
	// held is the body so far, while the head waits for its last fields.
	held      []byte
	headEnded bool
}

func newResponse(c *plainConn) *response {
	return &response{conn: hastyWriter{conn: c.Conn}, header: make(http.Header, 14)}
}

func (w *response) Header() http.Header { return w.header }

func (w *response) SetReadDeadline(time.Time) error { return nil } // The request is in memory.

func (w *response) SetWriteDeadline(deadline time.Time) error { return w.conn.setDeadline(deadline) }

func (w *response) WriteHeader(status int) {
	if w.out != nil {
		return
	} else if status < http.StatusOK || status > 999 {
		panic(fmt.Sprintf("status %d cannot end a request", status))
	}
	h := w.header
	w.hasBody = status != http.StatusNoContent && status != http.StatusNotModified
	length, err := strconv.ParseUint(h.Get("Content-Length"), 10, 63)
	w.leftBytes = int64(length)
	if err != nil || !w.hasBody {
		w.leftBytes = -1
		delete(h, "Content-Length")
	}
	delete(h, "Transfer-Encoding")
	if status == http.StatusNotModified {
		delete(h, "Content-Type")
	}
	if _, isDated := h["Date"]; !isDated {
		h.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	_, hasType := h["Content-Type"]
	w.needsType, w.closes = !hasType && h.Get("Content-Encoding") == "", h.Get("Connection") == "close"

	w.out = responseWriters.Get().(*bufio.Writer)
	w.out.Reset(&w.conn)
	line := strconv.AppendInt(append(w.out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	line = append(append(line, ' '), cmp.Or(http.StatusText(status), "Status")...)
	_, _ = w.out.Write(httphead.Append(append(line, "\r\n"...), h, nil))
}

// endHead is given the body's first bytes.
func (w *response) endHead(beginning []byte) {
	if w.needsType && len(beginning) > 0 {
		_, _ = w.out.WriteString("Content-Type: " + http.DetectContentType(beginning) + "\r\n")
	}
	if w.isChunked() {
		_, _ = w.out.WriteString("Transfer-Encoding: chunked\r\n")
	}
	_, _ = w.out.WriteString("\r\n")
	w.headEnded, w.held = true, nil
}

func (w *response) isChunked() bool { return w.hasBody && w.leftBytes < 0 }

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch {
	case len(p) == 0:
		return 0, nil
	case !w.hasBody:
		return 0, http.ErrBodyNotAllowed
	case w.isChunked():
	case int64(len(p)) > w.leftBytes:
		w.closes, w.leftBytes = true, 0
		return 0, http.ErrContentLength
	default:
		w.leftBytes -= int64(len(p))
	}
	data := p
	if headMayGrow := !w.headEnded && (w.needsType || w.isChunked()); headMayGrow {
		w.held = append(w.held, p...)
		if len(w.held) <= maxHeldBytes {
			return len(p), nil
		}
		data = w.held
	}
	if err := w.send(data); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *response) send(data []byte) (err error) {
	if !w.headEnded {
		w.endHead(data)
	}
	if w.isChunked() {
		_, err = httputil.NewChunkedWriter(w.out).Write(data)
	} else {
		_, err = w.out.Write(data)
	}
	return err
}

// FlushError is what [http.ResponseController.Flush] calls.
func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	_ = w.send(w.held)
	return w.out.Flush()
}

// finish sends the rest, and reports whether the connection may carry another request.
func (w *response) finish() (reusable bool) {
	w.WriteHeader(http.StatusOK)
	if !w.headEnded && w.isChunked() {
		w.leftBytes = 0
		_, _ = w.out.WriteString("Content-Length: " + strconv.Itoa(len(w.held)) + "\r\n")
	}
	if _ = w.send(w.held); w.isChunked() {
		_, _ = w.out.WriteString("0\r\n\r\n")
	}
	isWhole := w.out.Flush() == nil && w.leftBytes <= 0
	w.out.Reset(nil)
	responseWriters.Put(w.out)
	// A handler that writes after it has returned must not reach another client's buffer, or a later answer.
	w.out = nil
	w.conn.end()
	return isWhole && !w.closes
}

// hastyWriter sets its deadline only while a write waits, since setting one may wake a thread.
type hastyWriter struct {
	mu       sync.Mutex
	conn     net.Conn // nil once the response has ended
	deadline time.Time
	waits    bool
}

func (w *hastyWriter) Write(p []byte) (sent int, err error) {
	if w.conn == nil {
		return 0, net.ErrClosed
	}
	if bare, ok := w.conn.(*countedConn); ok {
		sent = bare.TryWrite(p)
		bare.place.Moved(sent)
	}
	if sent == len(p) {
		return sent, nil
	}
	w.setWaiting(true)
	defer w.setWaiting(false)
	n, err := w.conn.Write(p[sent:])
	return sent + n, err
}

func (w *hastyWriter) setWaiting(waits bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var deadline time.Time
	w.waits = waits
	if waits {
		deadline = w.deadline
	}
	_ = w.conn.SetWriteDeadline(deadline) // This fails only if the write does.
}

// setDeadline may be called beside a write.
func (w *hastyWriter) setDeadline(deadline time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deadline = deadline
	if !w.waits {
		return nil
	}
	return w.conn.SetWriteDeadline(deadline)
}

func (w *hastyWriter) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn = nil
}
