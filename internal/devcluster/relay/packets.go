package relay

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"time"
)

// hostsPerLane is about how many one thread can route for, while all their heartbeats are quick.
const hostsPerLane = 6

// router carries single packets, so that the hosts' own TCP meets the delay and the loss.
//
// Each host has an alias in the tunnel's block, by which the others know it. A packet for an alias comes
// out of the tunnel. It goes back in later, addressed to the real host, and from its sender's alias.
// A router never changes. Its lanes do the work.
type router struct {
	byAlias    map[netip.Addr]*endpoint
	byIP       map[netip.Addr]*endpoint
	byListener map[netip.AddrPort]*endpoint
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
	tunnel, err := openTunnel(min(1+len(listeners)/hostsPerLane, runtime.NumCPU()))
	if err != nil {
		return nil, err
	}
	r := &router{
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
	n.lanes += len(tunnel.queues)
	for _, queue := range tunnel.queues {
		n.running.Go(func() { runLane(n.ctx, r, queue) })
	}
	return routed, nil
}

func (r *router) route(l *lane, s segment) {
	to := r.byAlias[s.target()]
	if to == nil {
		return
	}
	if from := r.byListener[s.source()]; from != nil {
		s.readdress(from.alias, to.IP)
		l.send(from.paths[to.Name], s)
	} else if from := r.byIP[s.source().Addr()]; from != nil && to.listener.IsValid() {
		// A socket of an earlier network may still send to an alias that now has no listener.
		s.readdress(from.alias, to.listener.Addr())
		l.send(from.paths[to.Name], s)
	}
}

func (l *lane) send(p *path, s segment) {
	state := p.state.Load()
	if !state.open() || 100*rand.Float64() < state.lossPercent {
		return
	}
	sent, fits := state.limit.enqueue(len(s), time.Now())
	if !fits {
		return
	}
	l.add(p, s, sent.Add(p.delay(state)))
}

// Lanes counts the threads that [Network.Route] has taken.
func (n *Network) Lanes() int { return n.lanes }
