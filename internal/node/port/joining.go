package port

// The HTTP/2 server writes a small response in three parts: its head, its body, and its end. Each would be a packet,
// and wake the client. So the kernel is asked to keep the first two for the third, which is sure to follow at once.
// If it does not, because the client's window is full, the kernel sends them by itself within a retransmission's time.

import (
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
)

const (
	// maxJoinedBytes is the longest body that the server sends in one write with its frame's header.
	maxJoinedBytes = 4<<10 - frameHeaderBytes
	// leadingWrites are those for a response's head and body.
	leadingWrites = 2
)

// flushLast sends all that a handler has written, but for the end of its stream.
func flushLast(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	length, _ := strconv.Atoi(w.Header().Get("Content-Length")) // zero unless it is stated
	conn, hasSocket := connOf(r).conn.(*countedConn)
	if !hasSocket || length <= 0 || length > maxJoinedBytes || r.Method == http.MethodHead {
		_ = control.Flush()
		return
	}
	conn.mayHold.Store(leadingWrites)
	err := control.Flush()
	conn.mayHold.Store(0)
	if err != nil { // The stream has been reset, and will have no end.
		conn.Push()
	}
}

func (c *leanConn) Write(p []byte) (int, error) {
	conn, hasSocket := c.tally.conn.(*countedConn)
	if hasSocket && conn.mayHold.Load() > 0 && awaitsItsEnd(p) && conn.mayHold.Add(-1) >= 0 {
		conn.ExpectMore(true)
		defer conn.ExpectMore(false)
	}
	return c.Conn.Write(p)
}

// awaitsItsEnd reports whether p is one frame of a response that goes on.
func awaitsItsEnd(p []byte) bool {
	if len(p) < frameHeaderBytes {
		return false
	}
	length, kind := lengthAndKind(p)
	isResponse := kind == http2.FrameHeaders || kind == http2.FrameData
	return isResponse && len(p) == frameHeaderBytes+length && !http2.Flags(p[4]).Has(http2.FlagDataEndStream)
}

func lengthAndKind(header []byte) (length int, kind http2.FrameType) {
	return int(header[0])<<16 | int(header[1])<<8 | int(header[2]), http2.FrameType(header[3])
}
