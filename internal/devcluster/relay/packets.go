package relay

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// maxPacketsInFlight bounds one path. It fills 1 Gbit/s over a one-way delay of 190 ms.
const maxPacketsInFlight = 1 << 14

// router carries single packets, so that the hosts' own TCP meets the delay and the loss.
//
// Each host has an alias in the tunnel's block, by which the others know it. A packet for an alias comes
// out of the tunnel. It goes back in later, addressed to the real host, and from its sender's alias.
// One goroutine owns the router.
type router struct {
	network    *Network
	tunnel     *tunnel
	byAlias    map[netip.Addr]*endpoint
	byIP       map[netip.Addr]*endpoint
	byListener map[netip.AddrPort]*endpoint
	inFlight   map[*path]*packetQueue
}

type endpoint struct {
	*host
	alias    netip.Addr
	listener netip.AddrPort
}

// Route is [Network.Listen] for paths that can lose packets. It takes one listener for each of some hosts,
// and returns the addresses at which those hosts reach each other. It needs root.
func (n *Network) Route(listeners map[string]netip.AddrPort) (map[string]netip.AddrPort, error) {
	if len(listeners) >= 1<<blockBits {
		return nil, fmt.Errorf("packets can be routed between at most %d hosts", 1<<blockBits-1)
	}
	tunnel, err := openTunnel()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, func() { _ = tunnel.Close() })
	r := &router{
		network: n, tunnel: tunnel, inFlight: map[*path]*packetQueue{},
		byAlias: map[netip.Addr]*endpoint{}, byIP: map[netip.Addr]*endpoint{}, byListener: map[netip.AddrPort]*endpoint{},
	}
	routed := map[string]netip.AddrPort{}
	for name, h := range n.hosts {
		if listener, listens := listeners[name]; listens {
			e := &endpoint{host: h, alias: ipv4(tunnel.block + uint32(len(routed)) + 1), listener: listener}
			r.byAlias[e.alias], r.byIP[h.IP], r.byListener[listener] = e, e, e
			routed[name] = netip.AddrPortFrom(e.alias, listener.Port())
		}
	}
	n.running.Go(r.run)
	return routed, nil
}

func (r *router) run() {
	buffer := make([]byte, packetBytes)
	for {
		n, err := r.tunnel.Read(buffer)
		if err != nil { // The network has been closed.
			return
		}
		if s := segment(buffer[:n]); s.valid() {
			r.route(s)
		}
	}
}

func (r *router) route(s segment) {
	to := r.byAlias[s.target()]
	if to == nil {
		return
	}
	if from := r.byListener[s.source()]; from != nil {
		s.readdress(from.alias, to.IP)
		r.send(from.paths[to.Name], s)
	} else if from := r.byIP[s.source().Addr()]; from != nil && to.listener.IsValid() {
		// A socket of an earlier network may still send to an alias that now has no listener.
		s.readdress(from.alias, to.listener.Addr())
		r.send(from.paths[to.Name], s)
	}
}

func (r *router) send(p *path, s segment) {
	state := p.state.Load()
	if !state.open() || 100*rand.Float64() < state.lossPercent {
		return
	}
	sent, fits := state.limit.enqueue(len(s), time.Now())
	if !fits {
		return
	}
	packets := r.inFlight[p]
	if packets == nil {
		packets = &packetQueue{added: make(chan struct{}, 1)}
		r.inFlight[p] = packets
		r.network.running.Go(func() { r.deliver(p, packets) })
	}
	packets.push(piece{data: bytes.Clone(s), due: sent.Add(p.delay(state))})
}

// packetQueue holds those of one path. It takes memory only as it fills, since a cluster may have thousands of paths.
type packetQueue struct {
	added   chan struct{}
	count   atomic.Int32
	mu      sync.Mutex
	packets []piece
}

// push drops a packet for which there is no room.
func (q *packetQueue) push(packet piece) {
	if q.count.Load() >= maxPacketsInFlight {
		return
	}
	q.count.Add(1)
	q.mu.Lock()
	q.packets = append(q.packets, packet)
	q.mu.Unlock()
	notify.Wake(q.added)
}

// takeAll leaves them counted.
func (q *packetQueue) takeAll() (packets []piece) {
	q.mu.Lock()
	defer q.mu.Unlock()
	packets, q.packets = q.packets, nil
	return packets
}

func (r *router) deliver(p *path, q *packetQueue) {
	for ctx := r.network.ctx; notify.Await(ctx, q.added); {
		for _, packet := range q.takeAll() {
			q.count.Add(-1)
			if r.network.clock.sleepUntil(ctx, packet.due) != nil || !p.state.Load().open() {
				continue
			}
			if payload := segment(packet.data).payloadBytes(); payload > 0 {
				p.link.count(payload)
			}
			_, _ = r.tunnel.Write(packet.data) // One that the kernel will not take is lost.
		}
	}
}
