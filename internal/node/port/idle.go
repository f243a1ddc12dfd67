package port

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// maxUntakenAnswers bounds the HTTP/2 streams that only wait for their client to take the end of an answer.
const maxUntakenAnswers = 4096

// ShedIdle keeps a crowd of silent clients from filling the listener. Once more
// than limit connections are open, each new one closes the one that has gone
// longest without a request. Those that have a request belong to a service, and
// the gateway shares them out.
//
// A request counts only until its handler returns. The server may then still wait for
// the rest of a refused body, or for the client to take the answer, and no share covers that.
func ShedIdle(server *http.Server, limit int) {
	var (
		mu   sync.Mutex
		idle list.List // of net.Conn, the longest first
		open = map[net.Conn]*list.Element{}
	)
	track := func(conn net.Conn, state http.ConnState) (shed net.Conn) {
		mu.Lock()
		defer mu.Unlock()
		place, known := open[conn]
		if place != nil {
			idle.Remove(place)
		} else if !known && state != http.StateNew {
			return nil // it has been hijacked
		}
		switch state {
		case http.StateNew, http.StateIdle:
			if state == http.StateNew && len(open) >= limit && idle.Len() > 0 {
				shed = idle.Remove(idle.Front()).(net.Conn)
			}
			open[conn] = idle.PushBack(conn)
		case http.StateActive:
			open[conn] = nil
		default:
			delete(open, conn)
		}
		return shed
	}
	next := server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if shed := track(conn, state); shed != nil {
			go func() { _ = shed.Close() }() // a TLS goodbye may wait, and this is the accepting goroutine
		}
		if next != nil {
			next(conn, state)
		}
	}

	type connKey struct{}
	handler, connContext, untaken := server.Handler, server.ConnContext, fair.NewWaitList(min(limit/2, maxUntakenAnswers))
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		if r.ProtoMajor == 1 {
			track(r.Context().Value(connKey{}).(net.Conn), http.StateIdle)
		} else {
			finishStream(w, r, untaken)
		}
	})
}

// finishStream sends the end of an HTTP/2 answer, unless too many later ones are waiting too.
// Every error here means that the stream is over already.
func finishStream(w http.ResponseWriter, r *http.Request, untaken *fair.WaitList) {
	_ = r.Body.Close() // or it would be buffered meanwhile
	control := http.NewResponseController(w)
	defer untaken.Enter(func() { _ = control.SetWriteDeadline(time.Unix(1, 0)) })()
	_ = control.Flush()
}
