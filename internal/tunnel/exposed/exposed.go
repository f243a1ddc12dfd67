// Package exposed keeps a node listening at the numbers that services have claimed with `expose: tcp`.
//
// It has a goroutine for each such port and for each connection. All have ended when [Ports.Run] returns.
package exposed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// Method is [Ports.Problems], for another node.
const Method = "ports.problems"

const (
	// retryInterval is how often a port that could not be opened is tried again.
	retryInterval = time.Second
	// acceptPause keeps a node that is out of descriptors from spinning.
	acceptPause = 50 * time.Millisecond
)

// Range is the port numbers from First to Last.
type Range struct{ First, Last uint16 }

// DefaultForTenants is clear of the usual servers' ports, and of those that Linux gives to outgoing connections.
// With a wider one, a tenant could take the port of one of the machine's own programs while that restarts.
var DefaultForTenants = Range{20000, 29999}

// Contains reports whether a number is in the range.
func (r Range) Contains(number int) bool { return int(r.First) <= number && number <= int(r.Last) }

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// MarshalText gives the form that [Range.UnmarshalText] reads.
func (r Range) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a range such as 20000-29999.
func (r *Range) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d-%d", &r.First, &r.Last)
	if isExact := err == nil && r.String() == string(text); !isExact || r.First > r.Last {
		return fmt.Errorf("%q is not a range of ports such as %s", text, DefaultForTenants)
	}
	return nil
}

// Mirror is the node's copy of the catalog.
type Mirror interface {
	Service(name string) (catalog.Service, bool)
	Changed() <-chan struct{}
	ChangedSince(seen uint64) (names []string, now uint64)
}

// Config joins [Ports] to its node.
type Config struct {
	Mirror Mirror
	// IP is the address to listen on.
	IP netip.Addr
	// ForTenants is what tenants' services may have. The operator's may have any number.
	ForTenants Range
	// Limit returns a listener that keeps to the node's bounds on its clients.
	Limit func(*net.TCPListener) net.Listener
	// Serve takes over a connection, and must return soon after ctx ends.
	Serve func(ctx context.Context, conn net.Conn, number int)
	// Record adds an event to a service's account.
	Record func(service, kind, message string)
}

// Ports is one node's public ports. It is safe for concurrent use.
type Ports struct {
	cfg     Config
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu   sync.Mutex
	seen uint64
	// claimants has the services that want any port, by name.
	claimants map[string]claimant
	open      map[int]net.Listener
	failed    map[int]error
}

type claimant struct {
	tenant  id.Tenant
	numbers []int
}

// New returns ports that must then be run.
func New(cfg Config) *Ports {
	p := &Ports{cfg: cfg, claimants: map[string]claimant{}, open: map[int]net.Listener{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Run follows the catalog until ctx ends, and then resets all connections.
func (p *Ports) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var retry <-chan time.Time
		changed := p.cfg.Mirror.Changed()
		if !p.follow() {
			retry = time.After(retryInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	p.stop()
	p.follow()
	p.running.Wait()
}

// Problems opens all that the mirror now calls for, and says why any of a service's ports is still shut.
func (p *Ports) Problems(service string) (problems []string) {
	p.follow()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, number := range p.claimants[service].numbers {
		if err := p.failed[number]; err != nil {
			problems = append(problems, err.Error())
		}
	}
	return problems
}

// follow opens and closes ports as the mirror says, and reports whether all that are wanted are open.
func (p *Ports) follow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readChanges()
	wanted, failed := map[int]bool{}, map[int]error{}
	for service, c := range p.claimants {
		for _, number := range c.numbers {
			wanted[number] = true
			err := p.listen(c.tenant, number)
			if err == nil {
				continue
			}
			failed[number] = fmt.Errorf("the public port %d cannot be opened: %w", number, err)
			if p.failed[number] == nil {
				p.cfg.Record(service, "port-shut", failed[number].Error())
			}
		}
	}
	for number, listener := range p.open {
		if !wanted[number] {
			_ = listener.Close() // which loses nothing
			delete(p.open, number)
		}
	}
	p.failed = failed
	return len(failed) == 0
}

func (p *Ports) readChanges() {
	var names []string
	names, p.seen = p.cfg.Mirror.ChangedSince(p.seen)
	for _, name := range slices.Compact(names) {
		record, _ := p.cfg.Mirror.Service(name)
		if numbers := record.Spec.PublicNumbers(); record.State == catalog.Ready && len(numbers) > 0 {
			p.claimants[name] = claimant{record.Tenant, numbers}
		} else {
			delete(p.claimants, name)
		}
	}
	if p.ctx.Err() != nil {
		clear(p.claimants)
	}
}

func (p *Ports) listen(tenant id.Tenant, number int) error {
	if tenant != "" && !p.cfg.ForTenants.Contains(number) {
		return fmt.Errorf("tenants may have only %s here", p.cfg.ForTenants)
	} else if p.open[number] != nil {
		return nil
	}
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.cfg.IP, uint16(number))))
	if err != nil {
		return err
	}
	listener := p.cfg.Limit(tcp)
	p.open[number] = listener
	p.running.Go(func() { p.accept(listener, number) })
	return nil
}

func (p *Ports) accept(listener net.Listener, number int) {
	for {
		conn, err := listener.Accept()
		if err == nil {
			p.running.Go(func() { p.cfg.Serve(p.ctx, conn, number) })
		} else if errors.Is(err, net.ErrClosed) || !notify.Sleep(p.ctx, acceptPause) {
			return
		}
	}
}
