package port

// An HTTP/2 connection over TLS has two buffers, for a record and for a frame. Each grows to 16 KiB with the largest
// that it has met, and never shrinks, which doubles the connection's memory. Most connections only ever need small
// frames. So a connection starts lean, and is counted as any other: it gives back TLS's buffer between frames, and
// skips the frames that HTTP/2 ignores. It counts double while that buffer is large, and for good after a large frame.

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"reflect"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// leanBytes is the most that each of a lean connection's buffers may hold.
	leanBytes = 4 << 10
	// maxReleases is how often a connection gives back a large buffer, before it keeps that to save the work.
	maxReleases = 16
	// prefaceTimeout is the same as net/http's.
	prefaceTimeout   = 10 * time.Second
	frameHeaderBytes = 9
	// cleartextProtocol is net/http's name for the one way in which its HTTP/2 server takes any [net.Conn].
	cleartextProtocol = "unencrypted_http2"
)

// serveLeanly has a server pass its HTTP/2 connections through [leanConn]. With a version of Go that does not allow
// that, they always count double, and TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs fails.
func serveLeanly(server *http.Server) {
	wrap := sync.OnceFunc(func() {
		serve := server.TLSNextProto[cleartextProtocol]
		if serve == nil || server.TLSNextProto[http2.NextProtoTLS] == nil {
			return
		}
		server.TLSNextProto[http2.NextProtoTLS] = func(server *http.Server, conn *tls.Conn, handler http.Handler) {
			if hasPreface(conn) {
				serve(server, tls.Client(handedOver{Conn: newLeanConn(conn)}, nil), handler)
			}
		}
	})
	baseContext := server.BaseContext
	server.BaseContext = func(listener net.Listener) context.Context { // Serve has set up HTTP/2 by now.
		wrap()
		if baseContext == nil {
			return context.Background()
		}
		return baseContext(listener)
	}
}

// handedOver is the form in which net/http takes a connection for [cleartextProtocol].
type handedOver struct{ net.Conn }

func (h handedOver) UnencryptedNetConn() net.Conn { return h.Conn }

func hasPreface(conn net.Conn) bool {
	var preface [len(http2.ClientPreface)]byte
	_ = conn.SetReadDeadline(time.Now().Add(prefaceTimeout)) // These fail only if the read does.
	_, err := io.ReadFull(conn, preface[:])
	_ = conn.SetReadDeadline(time.Time{})
	return err == nil && string(preface[:]) == http2.ClientPreface
}

// leanConn is an HTTP/2 connection after its preface. One goroutine reads it.
type leanConn struct {
	*tls.Conn
	frames   frameFilter
	tally    *tally
	releases int
}

func newLeanConn(conn *tls.Conn) *leanConn {
	c := &leanConn{Conn: conn, tally: tallyOf(conn)}
	c.frames = frameFilter{from: conn, between: c.shrink, grown: c.grow}
	c.tally.hasBegun.Store(true)
	c.tally.isLean.Store(true)
	c.grow() // The handshake may have filled its buffer.
	return c
}

func (c *leanConn) Read(p []byte) (int, error) { return c.frames.Read(p) }

func (c *leanConn) grow() { c.tally.setExtraPlaces(http2Places) }

func (c *leanConn) shrink() {
	if c.tally.extraPlaces.Load() > 0 && c.releases < maxReleases && releaseRecords(c.Conn) {
		c.releases++
		c.tally.setExtraPlaces(0)
	}
}

// releaseRecords drops the buffer in which TLS reads records, if it is empty. Package tls has no call for that.
// No read may be under way.
func releaseRecords(conn *tls.Conn) (isReleased bool) {
	sealed, opened := fieldOf[bytes.Buffer](conn, "rawInput"), fieldOf[bytes.Reader](conn, "input")
	if sealed == nil || opened == nil || sealed.Len()+opened.Len() > 0 {
		return false
	}
	*sealed, *opened = bytes.Buffer{}, bytes.Reader{}
	return true
}

// fieldOf returns nil unless the connection has such a field.
func fieldOf[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// frameFilter passes HTTP/2 frames on, but empties the large ones whose type is unknown.
// After any other large frame it only copies bytes.
type frameFilter struct {
	from io.Reader
	// between is called before each frame, and grown for the first large one that is passed on.
	between, grown func()

	header [frameHeaderBytes]byte
	// unread is the rest of header, and payloadBytes what is to be passed on after that.
	unread       []byte
	payloadBytes int
	hasGrown     bool
}

func (f *frameFilter) Read(p []byte) (n int, err error) {
	if len(f.unread) == 0 && f.payloadBytes == 0 && !f.hasGrown {
		err = f.beginFrame()
	}
	switch {
	case err != nil:
	case len(f.unread) > 0:
		n = copy(p, f.unread)
		f.unread = f.unread[n:]
	case f.hasGrown:
		n, err = f.from.Read(p)
	default:
		n, err = f.from.Read(p[:min(len(p), f.payloadBytes)])
		f.payloadBytes -= n
	}
	return n, err
}

func (f *frameFilter) beginFrame() error {
	f.between()
	_, err := io.ReadFull(f.from, f.header[:])
	if err != nil {
		return err
	}
	length, kind := int(f.header[0])<<16|int(f.header[1])<<8|int(f.header[2]), http2.FrameType(f.header[3])
	isIgnored := kind > http2.FrameContinuation && kind != http2.FramePriorityUpdate
	f.unread = f.header[:]
	switch {
	case length <= leanBytes:
		f.payloadBytes = length
	case isIgnored && length <= maxFrameBytes: // The server still sees where it came, which may be an error.
		clear(f.header[:3])
		_, err = io.CopyN(io.Discard, f.from, int64(length))
	default:
		f.hasGrown = true
		f.grown()
	}
	return err
}
