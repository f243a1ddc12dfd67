// Package outbound lets a container reach the outside network, and nothing else.
//
// The container gets no interface. Inside its own network namespace, its TCP
// connections and DNS queries are diverted to a [Relay] in the node, which asks
// a [Policy] and then connects on its behalf. So no packet of an app's making
// is ever on a wire, the host's routes and firewall are not touched, and if
// anything here fails, the app is left with no network. Each query, and the opening,
// bytes and end of each connection, first wait at a [Gate].
//
// A Relay owns its goroutines, which have ended when [Relay.Close] returns.
package outbound

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/nftables"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// Each connection takes two of the node's descriptors, and one of its ports.
	maxConnections = 512
	maxQueries     = 64

	dialTimeout   = 30 * time.Second
	queryTimeout  = 2 * time.Second
	acceptPause   = 50 * time.Millisecond
	maxQueryBytes = 4096
	// maxUnsentBytes is what the kernel may keep of a connection that has been closed, and so is no longer counted.
	maxUnsentBytes = 64 << 10
)

// tenantName cannot be taken for another kind of holder in [socket.Conn.Charge].
type tenantName string

var errNoDescriptors = errors.New("the service has all its share of the node's file descriptors")

var errNoResolver = errors.New("the node has no resolver")

var errUnread = errors.New("the app's connections hold too many unread bytes, and the node is short of memory for them")

// ports are where a container's connections and DNS queries arrive.
type ports struct {
	streams *net.TCPListener
	queries *net.UDPConn
	tables  *nftables.Conn
}

// openPorts opens them in the calling thread's network namespace.
// Without DNS, queries are refused at once.
func openPorts(withDNS bool) (p ports, err error) {
	p.streams, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(relayAddress))
	if err != nil {
		return p, err
	}
	p.tables, err = divert()
	if err != nil {
		return p, errors.Join(err, p.streams.Close())
	}
	if !withDNS {
		return p, nil
	}
	p.queries, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(relayAddress))
	if err != nil {
		return p, errors.Join(err, p.close())
	}
	return p, nil
}

func (p ports) close() (err error) {
	if p.queries != nil {
		err = p.queries.Close()
	}
	return errors.Join(err, p.streams.Close(), p.tables.CloseLasting())
}

// Relay is one container's way out.
type Relay struct {
	// policy is nil if only the internal hosts may be reached.
	policy   *Policy
	internal Internal
	tenant   string
	report   io.Writer
	watch    func(net.Conn, netip.AddrPort) (died func() bool)
	admit    func(*socket.Conn) bool
	findGate GateFinder
	ports

	carriedBytes atomic.Int64
	used         atomic.Bool
	// Nothing leaves until released is closed.
	released chan struct{}
	// drained is closed once no more connections will be taken, and open has a *call for each that has been.
	drained chan struct{}
	open    sync.Map

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Owner is the container that a relay is for.
type Owner struct {
	// All relays of one Tenant answer together for what their sockets hold.
	Tenant string
	// Report gets the reason for each connection that fails, as a line, since the app sees only a reset.
	Report io.Writer
	// Watch takes each connection that the app makes, and where it was meant to go. See [stream.AppSocket].
	Watch func(app net.Conn, wanted netip.AddrPort) (died func() bool)
	// Admit, if set, reports whether the node has room for a connection that the app has made.
	Admit func(app *socket.Conn) bool
	// FindGate must be set for anything to reach the outside.
	FindGate GateFinder
}

// Open makes a relay for the network namespace that the calling thread is in.
// With a nil policy, nothing outside can be reached.
func Open(policy *Policy, internal Internal, owner Owner) (*Relay, error) {
	r, err := OpenHeld(policy, internal, owner)
	if err == nil {
		r.Release()
	}
	return r, err
}

// OpenHeld is like Open, but connections and queries wait for [Relay.Release].
func OpenHeld(policy *Policy, internal Internal, owner Owner) (_ *Relay, err error) {
	r := &Relay{
		policy: policy, internal: internal, released: make(chan struct{}), drained: make(chan struct{}),
		tenant: owner.Tenant, report: owner.Report, watch: owner.Watch, admit: owner.Admit, findGate: owner.FindGate,
	}
	r.ports, err = openPorts(policy != nil)
	if err != nil {
		return nil, err
	}
	// New goroutines run on other threads, which are in the node's network.
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.running.Go(r.acceptStreams)
	if policy != nil {
		r.running.Go(r.acceptQueries)
	}
	return r, nil
}

// Release lets a relay from [OpenHeld] go on. It may be called once.
func (r *Relay) Release() { close(r.released) }

// Used reports whether the app has made any connection or query.
func (r *Relay) Used() bool { return r.used.Load() }

// awaitRelease returns false if the relay is closed first.
func (r *Relay) awaitRelease() bool {
	r.used.Store(true)
	return notify.Await(r.ctx, r.released)
}

// Stop lets nothing more leave, and does not wait. It must precede the start of the next primary, whose gate
// would otherwise vouch for what this container had sent.
func (r *Relay) Stop() { r.stop() }

// Close ends every connection.
func (r *Relay) Close() error {
	r.stop()
	err := r.close()
	r.running.Wait()
	return err
}

func (r *Relay) acceptStreams() {
	defer close(r.drained)
	places := make(chan struct{}, maxConnections)
	for isFinishing := false; r.ctx.Err() == nil && (!isFinishing || r.hasWaiting()); {
		accepted, err := r.streams.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) { // See [Relay.Finish].
			isFinishing, _ = true, r.streams.SetDeadline(time.Time{})
			continue
		} else if err != nil {
			r.pause(err)
			continue
		}
		conn := socket.New(accepted)
		app := newCall(conn, &r.carriedBytes)
		if r.admit != nil && !r.admit(conn) {
			r.refuse(app, errNoDescriptors)
			continue
		}
		select {
		case places <- struct{}{}:
			r.open.Store(app, nil)
			r.running.Go(func() {
				defer func() { r.open.Delete(app); <-places }()
				r.carry(accepted, app)
			})
		default:
			r.refuse(app, fmt.Errorf("%d are open already", maxConnections))
		}
	}
}

// pause keeps a node that is out of descriptors from spinning.
func (r *Relay) pause(err error) {
	if !errors.Is(err, net.ErrClosed) {
		time.Sleep(acceptPause)
	}
}

func (r *Relay) refuse(app *call, why error) {
	if r.ctx.Err() == nil {
		_, _ = fmt.Fprintf(r.report, "driftwell: an outbound connection failed: %v\n", why)
	}
	app.Reset()
}

func (r *Relay) carry(accepted *net.TCPConn, app *call) {
	wanted, err := r.awaitDestination(accepted)
	if err != nil {
		r.refuse(app, err)
		return
	}
	died := r.watch(app, wanted)
	if host, isInternal := r.internal.hostAt(wanted.Addr()); isInternal {
		r.carryInternal(app, died, host, int(wanted.Port()))
		return
	}
	targets, err := r.targetsFor(wanted)
	if err == nil {
		err = r.carryOutside(app, died, targets)
	}
	if err != nil {
		r.refuse(app, err)
	}
}

// CarriedBytes returns how much has passed through the relay's connections, in both directions.
func (r *Relay) CarriedBytes() int64 { return r.carriedBytes.Load() }

// appEnd takes over a connection that the app has made. shed is as in [socket.Conn.Charge].
func (r *Relay) appEnd(app *call, died func() bool, shed func()) stream.Conn {
	app.LimitUnsent(maxUnsentBytes)
	app.Charge(r.holder(), shed)
	return stream.AppSocket(app, died)
}

// carryOutside connects the app to the first target that answers, and closes both ends.
func (r *Relay) carryOutside(app *call, died func() bool, targets []netip.AddrPort) error {
	gate, err := r.awaitGate()
	if err != nil {
		return err
	}
	ctx, shed := context.WithCancelCause(r.ctx)
	defer shed(nil)
	// The first bytes wait for their cut while the opening waits for its own.
	near := holdAt(gate, app, r.appEnd(app, died, func() { shed(errUnread); app.Reset() }))
	defer func() { _ = near.Close() }()
	if err := gate.AwaitOutbound(ctx); err != nil {
		return err
	}
	dialed, err := dialFirst(ctx, targets)
	if err != nil {
		return err
	}
	far := socket.New(dialed)
	far.LimitUnsent(maxUnsentBytes)
	far.Charge(r.holder(), func() { shed(errUnread); app.Reset(); far.Reset() })
	_ = stream.Join(ctx, near, stream.Socket(far)) // Both ends have been told.
	return context.Cause(ctx)
}

// awaitDestination returns where a connection was meant to go, once it may.
func (r *Relay) awaitDestination(app *net.TCPConn) (netip.AddrPort, error) {
	if !r.awaitRelease() {
		return netip.AddrPort{}, net.ErrClosed
	}
	return destination(app)
}

// holder is who answers for the relay's sockets in [socket.Conn.Charge].
func (r *Relay) holder() any {
	if r.tenant != "" {
		return tenantName(r.tenant)
	}
	return r
}

// targetsFor returns the addresses to try for a connection, or why it is forbidden.
func (r *Relay) targetsFor(wanted netip.AddrPort) ([]netip.AddrPort, error) {
	if r.policy == nil {
		return nil, fmt.Errorf("%s is forbidden: the spec does not have `outbound: true`", wanted)
	}
	if wanted == relayAddress {
		return r.policy.resolvers(), nil
	}
	if err := r.policy.Check(wanted.Addr()); err != nil {
		return nil, fmt.Errorf("%s is forbidden: %w", wanted, err)
	}
	return []netip.AddrPort{wanted}, nil
}

func dialFirst(ctx context.Context, targets []netip.AddrPort) (far *net.TCPConn, err error) {
	err = errNoResolver
	dialer := net.Dialer{Timeout: dialTimeout}
	for _, target := range targets {
		if far, err = dialer.DialTCP(ctx, "tcp", netip.AddrPort{}, target); err == nil {
			break
		}
	}
	return far, err
}

// acceptQueries drops what it has no room for, as any resolver would.
func (r *Relay) acceptQueries() {
	places, buffer := make(chan struct{}, maxQueries), make([]byte, maxQueryBytes)
	for r.ctx.Err() == nil {
		n, asker, err := r.queries.ReadFromUDPAddrPort(buffer)
		if err != nil {
			r.pause(err)
			continue
		}
		select {
		case places <- struct{}{}:
			query := slices.Clone(buffer[:n])
			r.running.Go(func() {
				defer func() { <-places }()
				if answer, err := r.resolve(r.policy.resolvers(), query); err == nil {
					_, _ = r.queries.WriteToUDPAddrPort(answer, asker) // the app asks again
				}
			})
		default:
		}
	}
}

// resolve returns the first answer to a query. That waits at the gate, since a name can tell anything.
func (r *Relay) resolve(resolvers []netip.AddrPort, query []byte) (answer []byte, err error) {
	gate, err := r.awaitGate()
	if err != nil {
		return nil, err
	}
	if err := gate.AwaitOutbound(r.ctx); err != nil {
		return nil, err
	}
	err = errNoResolver
	for _, resolver := range resolvers {
		if answer, err = r.ask(resolver, query); err == nil {
			break
		}
	}
	return answer, err
}

// ask passes bytes on without reading them.
func (r *Relay) ask(resolver netip.AddrPort, query []byte) ([]byte, error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(resolver))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, queryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := conn.Write(query); err != nil {
		return nil, err
	}
	answer := make([]byte, maxQueryBytes)
	n, err := conn.Read(answer)
	return answer[:n], err
}
