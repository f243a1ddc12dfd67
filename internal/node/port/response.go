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

func newResponse(conn net.Conn) *response {
	return &response{conn: hastyWriter{conn: unwrap(conn)}, header: make(http.Header, 14)}
}

func (w *response) Header() http.Header { return w.header }

func (w *response) SetReadDeadline(time.Time) error { return nil } // The request is in memory.

// SetWriteDeadline holds for later writes. It cannot interrupt one.
func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.conn.deadline = deadline
	return nil
}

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
	_, _ = w.out.Write(append(line, "\r\n"...))
	_ = h.Write(w.out)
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
	w.out, w.conn = nil, hastyWriter{}
	return isWhole && !w.closes
}

// hastyWriter sets its deadline only while a write waits, since setting one may wake a thread.
type hastyWriter struct {
	conn     *countedConn
	deadline time.Time
}

func (w *hastyWriter) Write(p []byte) (int, error) {
	sent := w.conn.TryWrite(p)
	w.conn.place.Moved(sent)
	if sent == len(p) {
		return sent, nil
	}
	_ = w.conn.SetWriteDeadline(w.deadline) // These fail only if the write does.
	defer func() { _ = w.conn.SetWriteDeadline(time.Time{}) }()
	n, err := w.conn.Write(p[sent:])
	return sent + n, err
}
