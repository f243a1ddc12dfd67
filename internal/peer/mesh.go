// Package peer connects the nodes of a cluster: messages, calls and streams over
// mutual TLS, and liveness and round trips between nodes.
//
// A node dials each peer and keeps a session with it. Heartbeats, messages,
// calls and streams use separate TCP connections, so that none waits behind
// another. The package promises that:
//
//   - Only node certificates of the cluster's authority are accepted, and a
//     connection reaches the node that was asked for or nobody. A node that is
//     revoked loses its connections at once.
//   - A peer is alive only while it answers heartbeats, which takes both
//     directions. When it stops, the session and all that is in flight on it end
//     at once, without waiting for TCP. No session outlives the peer's process,
//     so every restart is seen as down and then up.
//   - A node that has withdrawn is down for all its peers ([Mesh.Withdraw]).
//   - A process that was restored with its memory sends no message to a peer that has heard its later self.
//   - Nothing is ever resent. A call that fails with [ErrNotSent] was not
//     handled; after any other failure it may have been.
//   - Messages of one topic arrive in order, or not at all.
//
// A [Mesh] owns a few goroutines for each peer, which end by [Mesh.Close].
// Handlers run on the server's goroutines, and their contexts end with the
// caller's, with the connection, or at Close.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/version"
)

// MaxMessageBytes bounds a message, and each direction of a call.
const MaxMessageBytes = 16 << 20

// Config describes one node's end of the mesh.
type Config struct {
	// Credentials must have the role [pki.Node]. They name this node.
	Credentials *pki.Credentials
	// Listen is the host and port that peers connect to.
	Listen string
	// SourceIP, if set, is the address that TCP connections come from.
	SourceIP string
	// DownAfter is how long a peer may leave heartbeats unanswered. It is added to a
	// failover, or half of it on a steady link (see [Mesh.Suspects]). Too little takes
	// a lost packet or a busy peer for a failure. It need not cover the round trip.
	// Default 600 ms.
	DownAfter time.Duration
	// Version is the cluster's version as far as the node knows at its start. Default [version.Newest].
	Version version.Cluster
	// Starting says that handlers are still to come, so that no call fails with [ErrUnhandled] until [Mesh.Started].
	Starting bool
	// Rewound, if set, is called when a peer shows that this process has been restored with its memory. It should end the process.
	Rewound func()
	// DistrustsMemory has that called too if this machine's boot clock slips against a peer's (slip.go).
	DistrustsMemory bool
	// BootClock defaults to [bootclock.Now]. It is never zero.
	BootClock func() time.Duration
	// Logger may be nil.
	Logger *slog.Logger
	// Network defaults to TCP.
	Network Network
}

// Network makes the connections between nodes.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Mesh is one node's connections to all others. It is safe for concurrent use.
type Mesh struct {
	self        id.Node
	boot        uint64
	askingTwin  atomic.Int32 // see [Mesh.seekTwin]
	credentials *pki.Credentials
	network     Network
	downAfter   time.Duration
	log         *slog.Logger
	server      *server
	gate        *version.Gate
	rewound     func()
	invitations invitations

	distrustsMemory bool
	bootClock       func() time.Duration
	machineBoot     uint64

	started   time.Time
	presence  atomic.Pointer[presence]
	alarmedAt atomic.Int64  // on the clock that began then
	sessions  atomic.Uint64 // numbers this process's sessions, in order
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup

	// published is a copy of remotes that is read without the lock, since each write asks for it dozens of times.
	published atomic.Pointer[map[id.Node]*remote]

	mu       sync.RWMutex
	remotes  map[id.Node]*remote
	watchers []func(id.Node)
	changed  notify.Signal // at each change of liveness

	suspicionWatchers []func(id.Node)
}

// New listens and serves at once, with no peers until [Mesh.SetPeers].
func New(cfg Config) (*Mesh, error) {
	if cfg.Credentials == nil || cfg.Credentials.Identity().Role != pki.Node {
		return nil, errors.New("peer: the credentials are not a node's")
	}
	m := &Mesh{
		self:        id.Node(cfg.Credentials.Identity().Name),
		boot:        rand.Uint64() | 1,
		credentials: cfg.Credentials,
		started:     time.Now(),
		rewound:     cfg.Rewound,
		gate:        version.NewGate(cmp.Or(cfg.Version, version.Newest)),
		network:     cmp.Or[Network](cfg.Network, tcpNetwork{}),
		downAfter:   cmp.Or(cfg.DownAfter, 600*time.Millisecond),
		log:         cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),

		distrustsMemory: cfg.DistrustsMemory, bootClock: cfg.BootClock, machineBoot: bootclock.ID(),
	}
	if m.bootClock == nil {
		m.bootClock = bootclock.Now
	}
	if cfg.SourceIP != "" {
		ip := net.ParseIP(cfg.SourceIP)
		if ip == nil {
			return nil, fmt.Errorf("peer: source %q is not an IP address", cfg.SourceIP)
		}
		m.network = tcpNetwork{source: &net.TCPAddr{IP: ip}}
	}
	listener, err := m.network.Listen(cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.server = newServer(listener, cfg.Credentials, m.gate, m.answerHeartbeats, m.log)
	m.server.starting.Store(cfg.Starting)
	m.Return()
	m.remotes = map[id.Node]*remote{m.self: m.startSelf()}
	m.published.Store(new(maps.Clone(m.remotes)))
	m.invitations.open = map[uint64]*Invitation{}
	m.HandleStream(offerMethod, m.invitations.receive)
	HandleJSON(m, twinMethod, m.answerTwinQuestion)
	context.AfterFunc(m.ctx, cfg.Credentials.OnRevoke(func(name string) {
		m.server.inbound.closeFrom(id.Node(name))
		if r := m.remote(id.Node(name)); r != nil {
			r.stop()
		}
	}))
	m.running.Go(m.server.serve)
	return m, nil
}

// Started ends [Config.Starting].
func (m *Mesh) Started() { m.server.starting.Store(false) }

// Close ends every session and stops serving. It does not wait for handlers.
func (m *Mesh) Close() error {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.server.stop()
	m.running.Wait()
	return nil
}

// Self returns this node's name.
func (m *Mesh) Self() id.Node { return m.self }

// Addr returns the address that this node listens on.
func (m *Mesh) Addr() string { return m.server.listener.Addr().String() }

// SetPeers replaces the nodes to keep sessions with. Those whose address has not
// changed are not disturbed, and an entry for this node is ignored.
func (m *Mesh) SetPeers(addrs map[id.Node]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	for node, r := range m.remotes {
		if addr, ok := addrs[node]; node != m.self && (!ok || addr != r.dialer.addr) {
			r.stop()
			delete(m.remotes, node)
		}
	}
	for node, addr := range addrs {
		if m.remotes[node] == nil {
			m.remotes[node] = m.startRemote(node, addr)
		}
	}
	m.published.Store(new(maps.Clone(m.remotes)))
}

// remote returns nil for a node that is not a peer.
func (m *Mesh) remote(node id.Node) *remote { return (*m.published.Load())[node] }

// Alive reports whether node and this node hear each other. A node is always
// alive to itself.
func (m *Mesh) Alive(node id.Node) bool {
	r := m.remote(node)
	return r != nil && r.session.Load() != nil
}

// RTT returns the least of the recent round trips to node. It keeps its value
// while node is down, and is zero for this node and for one never heard.
func (m *Mesh) RTT(node id.Node) time.Duration {
	if r := m.remote(node); r != nil {
		return time.Duration(r.rtt.Load())
	}
	return 0
}

// LatestRTT is like [Mesh.RTT], but looks only at the last two round trips, and
// so shows a queue on the link.
func (m *Mesh) LatestRTT(node id.Node) time.Duration {
	if r := m.remote(node); r != nil {
		return time.Duration(r.latest.Load())
	}
	return 0
}

// Boot returns a number that differs for each start of node's process, as last
// heard, or zero if it was never heard.
func (m *Mesh) Boot(node id.Node) uint64 {
	if r := m.remote(node); r != nil {
		return r.boot.Load()
	}
	return 0
}

// OnChange adds a function to be called whenever a peer goes down or comes up.
// [Mesh.Alive] stays as it is until fn returns, so fn must not block. Calls for
// different peers may overlap.
func (m *Mesh) OnChange(fn func(id.Node)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watchers = append(m.watchers, fn)
}

func (m *Mesh) announce(node id.Node) {
	m.mu.RLock()
	watchers := m.watchers
	m.mu.RUnlock()
	m.changed.Broadcast()
	for _, fn := range watchers {
		fn(node)
	}
}

// Await returns once node is alive.
func (m *Mesh) Await(ctx context.Context, node id.Node) error {
	waiting, stop := notify.Either(ctx, m.ctx)
	defer stop()
	if m.changed.Until(waiting, func() bool { return m.Alive(node) }) != nil {
		return fmt.Errorf("wait for node %s: %w", node, cmp.Or(ctx.Err(), net.ErrClosed))
	}
	return nil
}

// Callers lists the nodes that have a connection to this one, even those that are not its peers.
func (m *Mesh) Callers() []id.Node {
	in := m.server.inbound
	in.mu.Lock()
	defer in.mu.Unlock()
	nodes := slices.Compact(slices.Sorted(maps.Values(in.conns)))
	return slices.DeleteFunc(nodes, func(node id.Node) bool { return node == "" }) // still in its handshake
}

// Stats describes this node's dealings with one peer.
type Stats struct {
	Node  id.Node
	Alive bool
	RTT   time.Duration
	// Problem is why the peer is down. It is empty while the peer is alive.
	Problem string
	// Downs counts the times that the peer went from alive to down.
	Downs uint64
	// SentBytes and ReceivedBytes count all TCP payload on the connections that
	// this node dialled.
	SentBytes, ReceivedBytes uint64
	// DroppedMessages counts those that never left this node.
	DroppedMessages uint64
}

// Stats describes each peer, in order of name.
func (m *Mesh) Stats() []Stats {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var all []Stats
	for _, node := range slices.Sorted(maps.Keys(m.remotes)) {
		if node != m.self {
			all = append(all, m.remotes[node].stats())
		}
	}
	return all
}
