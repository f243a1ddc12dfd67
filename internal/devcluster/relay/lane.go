package relay

import (
	"bytes"
	"container/heap"
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPacketsInFlight bounds one lane. It fills 4 Gbit/s over a one-way delay of 190 ms.
	maxPacketsInFlight = 1 << 16
	// A lane reads at most packetsAtOnce before it delivers, and sees within longestNap that its network is closed.
	packetsAtOnce, longestNap = 64, 50 * time.Millisecond
)

// lane carries the packets of one of a tunnel's queues, on one goroutine, which no packet has to wake but the first.
type lane struct {
	inFlight packets
	// lastDue keeps each path's packets in order.
	lastDue map[*path]time.Time
}

type packet struct {
	piece
	path *path
}

// packets is a heap, with the earliest first.
type packets []packet

func (h *packets) Len() int           { return len(*h) }
func (h *packets) Less(i, j int) bool { return (*h)[i].due.Before((*h)[j].due) }
func (h *packets) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packets) Push(p any)         { *h = append(*h, p.(packet)) }

func (h *packets) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = packet{}, (*h)[:last]
	return p
}

// runLane closes the queue when ctx has ended.
func runLane(ctx context.Context, r *router, queue *os.File) {
	defer func() { _ = queue.Close() }()
	l, fd := &lane{lastDue: map[*path]time.Time{}}, int(queue.Fd())
	if unix.SetNonblock(fd, true) != nil {
		return
	}
	for buffer := make([]byte, packetBytes); ctx.Err() == nil; {
		nap := unix.NsecToTimespec(int64(l.deliver(fd)))
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, &nap, nil) // A signal only ends it early.
		for range packetsAtOnce {
			n, err := unix.Read(fd, buffer)
			if err != nil {
				break
			} else if s := segment(buffer[:n]); s.valid() {
				r.route(l, s)
			}
		}
	}
}

// add drops a packet for which there is no room.
func (l *lane) add(p *path, s segment, due time.Time) {
	if len(l.inFlight) < maxPacketsInFlight {
		l.lastDue[p] = later(due, l.lastDue[p].Add(time.Nanosecond))
		heap.Push(&l.inFlight, packet{piece{data: bytes.Clone(s), due: l.lastDue[p]}, p})
	}
}

// deliver writes the packets that are due, and returns how long it is until the next.
func (l *lane) deliver(fd int) time.Duration {
	for now := time.Now(); len(l.inFlight) > 0; {
		if l.inFlight[0].due.After(now) {
			return min(max(time.Until(l.inFlight[0].due), 0), longestNap)
		}
		p := heap.Pop(&l.inFlight).(packet)
		if !p.path.state.Load().open() {
			continue
		}
		if payload := segment(p.data).payloadBytes(); payload > 0 {
			p.path.link.count(payload)
		}
		_, _ = unix.Write(fd, p.data) // One that the kernel will not take is lost.
	}
	return longestNap
}
