//go:build linux

package socket

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// fullFor is how long after a backlog the packets that it crowded out may still be counted as lost.
	fullFor = 2 * time.Second
	// lateAck is more than a kernel puts off an acknowledgement.
	lateAck = 250 * time.Millisecond
	// undisturbed is the kernel's TCP_CA_Open.
	undisturbed = 0
)

// Path sums up some connections to one machine. It is safe for concurrent use.
type Path struct {
	// Sent and Lost count the packets with data of the connections that prefer a steady delay.
	Sent, Lost atomic.Int64

	backlogAt atomic.Pointer[time.Time]

	mu    sync.Mutex
	conns []*watched
}

// watched is a connection, with the kernel's counts at the last [Path.TakeProgress].
type watched struct {
	conn                  *Conn
	receivedBytes         uint64
	outOfOrder, delivered uint32
	recovery              recovery
}

func (p *Path) add(c *Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = slices.DeleteFunc(p.conns, func(w *watched) bool { return w.conn.IsClosed() })
	p.conns = append(p.conns, &watched{conn: c, recovery: recovery{calmAt: time.Now(), lookedAt: time.Now()}})
}

// IsFull reports whether a connection has lately had more to send than the path would take.
func (p *Path) IsFull() bool {
	at := p.backlogAt.Load()
	return at != nil && time.Since(*at) < fullFor
}

// TakeProgress reports whether, since it was last called, any new bytes have arrived, and whether the other machine
// has acknowledged any. Those that wait behind a lost packet count too.
func (p *Path) TakeProgress() (arrived, delivered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.conns {
		if info := w.conn.info(); info.State == unix.BPF_TCP_ESTABLISHED {
			arrived = arrived || info.Bytes_received != w.receivedBytes || info.Rcv_ooopack != w.outOfOrder
			delivered = delivered || info.Delivered != w.delivered
			w.receivedBytes, w.outOfOrder, w.delivered = info.Bytes_received, info.Rcv_ooopack, info.Delivered
		}
	}
	return arrived, delivered
}

// IsHeldUp reports whether something that was written has been lost on its way, or is overdue at the other machine.
func (c *Conn) IsHeldUp() bool {
	info := c.info()
	isOverdue := time.Duration(info.Last_ack_recv)*time.Millisecond >= lateAck
	return info.Unacked > 0 && (info.Ca_state != undisturbed || isOverdue)
}
