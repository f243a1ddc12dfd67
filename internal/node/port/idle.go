package port

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// ShedIdle keeps a crowd of silent clients from filling the listener. Once more
// than limit connections are open, each new one closes the one that has gone
// longest without a request. Those that have a request belong to a service, and
// the gateway shares them out.
func ShedIdle(server *http.Server, limit int) {
	var (
		mu   sync.Mutex
		idle list.List // of net.Conn, the longest first
		open = map[net.Conn]*list.Element{}
	)
	track := func(conn net.Conn, state http.ConnState) (shed net.Conn) {
		mu.Lock()
		defer mu.Unlock()
		if place := open[conn]; place != nil {
			idle.Remove(place)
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
}
