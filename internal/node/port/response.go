package port

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"time"
)

// maxHeldBytes is the longest body that gets a Content-Length although its handler set none. It is net/http's.
const maxHeldBytes = 2048

// response is the [http.ResponseWriter] of a request on the shortcut. It frames a response as net/http's server does.
type response struct {
	shortcut *shortcut
	header   http.Header
	// out keeps its first error, so only its flushes are checked.
	out *bufio.Writer
	// status is zero until the head has been begun.
	status int
	// length is -1 if it is not known.
	length, written int64
	// held is the start of a body that must be seen before the head can be ended.
	held                                   []byte
	lacksType, headEnded, chunked, closing bool
	// deadline is set on the connection only while a write waits.
	deadline time.Time
}

var responses = sync.Pool{New: func() any {
	w := &response{header: http.Header{}}
	w.out = bufio.NewWriter((*responseConn)(w))
	return w
}}

func newResponse(s *shortcut) *response {
	w := responses.Get().(*response)
	w.shortcut, w.length = s, -1
	return w
}

func (w *response) Header() http.Header { return w.header }

func (w *response) allowsBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

// WriteHeader takes the fields that it writes itself out of the header.
func (w *response) WriteHeader(status int) {
	if w.status != 0 {
		return
	} else if status < http.StatusOK || status > 999 {
		panic(fmt.Sprintf("the shortcut cannot send status %d", status))
	}
	h := w.header
	w.status, w.closing = status, h.Get("Connection") == "close"
	if length, err := strconv.ParseUint(h.Get("Content-Length"), 10, 63); err == nil {
		w.length = int64(length)
	}
	_, hasType := h["Content-Type"]
	w.lacksType = !hasType && h.Get("Content-Encoding") == ""
	if _, hasDate := h["Date"]; !hasDate {
		h.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	if status == http.StatusNotModified {
		delete(h, "Content-Type")
	}
	delete(h, "Connection")
	delete(h, "Content-Length")
	delete(h, "Transfer-Encoding")

	reason := http.StatusText(status)
	if reason == "" {
		reason = "status code " + strconv.Itoa(status)
	}
	w.putNumber("HTTP/1.1 ", int64(status))
	w.put(" ", reason, "\r\n")
	_ = h.Write(w.out)
}

func (w *response) put(texts ...string) {
	for _, text := range texts {
		_, _ = w.out.WriteString(text)
	}
}

func (w *response) putNumber(prefix string, number int64) {
	_, _ = w.out.Write(strconv.AppendInt(append(w.out.AvailableBuffer(), prefix...), number, 10))
}

// endHead settles how the body is framed. next is what will follow the bytes that are held.
func (w *response) endHead(next []byte) {
	if w.headEnded {
		return
	}
	w.headEnded, w.chunked = true, w.length < 0 && w.allowsBody()
	if w.chunked {
		w.put("Transfer-Encoding: chunked\r\n")
	} else if w.allowsBody() {
		w.putNumber("Content-Length: ", w.length)
		w.put("\r\n")
	}
	if w.lacksType && len(w.held)+len(next) > 0 {
		w.put("Content-Type: ", http.DetectContentType(append(w.held, next[:min(len(next), maxHeldBytes)]...)), "\r\n")
	}
	if w.closing = w.closing || w.shortcut.isClosing(); w.closing {
		w.put("Connection: close\r\n")
	}
	w.put("\r\n")
	_, _ = w.writeBody(w.held)
}

func (w *response) Write(p []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); len(p) == 0 {
		return 0, nil
	} else if !w.allowsBody() {
		return 0, http.ErrBodyNotAllowed
	}
	if w.written += int64(len(p)); w.length >= 0 && w.written > w.length {
		return 0, http.ErrContentLength
	}
	headNeedsBody := !w.headEnded && (w.length < 0 || w.lacksType)
	if headNeedsBody && w.written <= maxHeldBytes {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	w.endHead(p)
	return w.writeBody(p)
}

func (w *response) writeBody(p []byte) (int, error) {
	if w.chunked {
		return httputil.NewChunkedWriter(w.out).Write(p)
	}
	return w.out.Write(p)
}

// FlushError is for [http.ResponseController], as are the two methods that follow.
func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.endHead(nil)
	return w.out.Flush()
}

// SetReadDeadline has nothing to do, since the whole request has been read.
func (*response) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline holds for later writes. It cannot interrupt one.
func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

// finish sends the rest and gives w up. It reports whether the connection can carry another request.
func (w *response) finish() (reusable bool) {
	if w.WriteHeader(http.StatusOK); !w.headEnded && w.length < 0 {
		w.length = w.written
	}
	if w.endHead(nil); w.chunked {
		w.put("0\r\n\r\n")
	}
	isWhole := w.chunked || !w.allowsBody() || w.written == w.length
	reusable = w.out.Flush() == nil && isWhole && !w.closing
	if reusable {
		clear(w.header)
		*w = response{header: w.header, out: w.out}
		responses.Put(w)
	}
	return reusable
}

// responseConn is where a response's buffer goes.
type responseConn response

func (w *responseConn) Write(p []byte) (int, error) {
	conn := w.shortcut.conn
	sent := conn.TryWrite(p)
	if conn.place.Moved(sent); sent == len(p) {
		return sent, nil
	}
	_ = conn.SetWriteDeadline(w.deadline) // These fail only if the write does.
	n, err := conn.Write(p[sent:])
	if _ = conn.SetWriteDeadline(time.Time{}); err != nil {
		_ = conn.Close() // which ends the request's context
	}
	return sent + n, err
}
