package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// memberWait is how long one member may wait for a primary, before the others are asked whether they know of one.
	memberWait = 500 * time.Millisecond
	// roundPause follows each round in which every member was asked in vain.
	roundPause = 20 * time.Millisecond
	// After detourAfter, by when most failovers are over, each round ends with a [Dialer.detour].
	detourAfter = 2 * time.Second
)

var errNoMember = errors.New("none of its members can be reached")

// Target is a port of a service, as this node's record has it.
type Target struct {
	Service id.Service
	Tenant  id.Tenant
	Port    spec.Port
	// Public is as in a [Request].
	Public bool
	// Sites, unless empty, are those to which the service of a public port is confined.
	Sites []id.Site
	// ThroughGateway is set for the HTTP port, whose requests must pass the ledger as any others do.
	ThroughGateway bool
	// FromApp is set for a call by one of this node's apps.
	FromApp bool
	// Members and Primary are hints.
	Members []id.Node
	Primary id.Node
}

// Finder says where a connection is to go. It is asked again before each attempt, and its error is final.
type Finder func() (Target, error)

// Config joins a [Dialer] to its node.
type Config struct {
	Peers *peer.Mesh
	// Nodes, if set, returns those that a service's data may pass through.
	Nodes func(service string) []id.Node
	// Local opens a connection through this node's own member.
	Local Opener
	// Gateway opens a connection to this node's gateway, for a target that has ThroughGateway.
	Gateway func(Target) stream.Conn
	// Admit opens a connection to this node's port for HTTPS.
	Admit func(Passage) (stream.Conn, error)
	// Deadline is for how long a primary is looked for.
	Deadline time.Duration
	// Meter, if set, returns what is told of a new connection's traffic.
	Meter func(Target) Meter
}

// Dialer opens connections to primaries, wherever they are. It is safe for concurrent use.
type Dialer struct {
	cfg    Config
	trunks Trunks[id.Node]
	// primaries has, by each service's name, the node that last took a connection.
	primaries sync.Map
}

// NewDialer returns a dialer, which at once answers those of other nodes.
func NewDialer(cfg Config) *Dialer {
	d := &Dialer{cfg: cfg, trunks: Trunks[id.Node]{Connect: cfg.Peers.DialTrunk}}
	cfg.Peers.HandleTrunks(func(transport io.ReadWriteCloser) {
		stream.ServeTrunk(context.Background(), transport, stream.TrunkServer{
			Handle: func(ctx context.Context, link *stream.Link) { Answer(ctx, link, nil, d.openHere) },
		})
	})
	return d
}

// Serve joins a client's connection to its target, and closes it. It returns an error only if no primary took it.
func (d *Dialer) Serve(ctx context.Context, conn stream.Conn, client string, find Finder) error {
	far, err := d.Dial(ctx, client, find)
	if err != nil {
		_ = conn.Close() // which resets it
		return err
	}
	_ = stream.Join(ctx, conn, far) // Both ends have been told.
	return nil
}

// Dial waits through a failover, a move or a wake. Once it has returned, ctx no longer matters.
func (d *Dialer) Dial(ctx context.Context, client string, find Finder) (stream.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, d.cfg.Deadline)
	defer cancel()
	for s := (search{peers: d.cfg.Peers, obstacle: errNoMember, began: time.Now()}); ; {
		target, err := find()
		if err != nil {
			return nil, err
		} else if target.ThroughGateway {
			return d.cfg.Gateway(target), nil
		}
		conn, err := d.attempt(ctx, &s, target, client)
		switch {
		case err == nil && d.cfg.Meter != nil:
			return &meteredConn{Conn: conn, meter: d.cfg.Meter(target)}, nil
		case err == nil:
			return conn, nil
		case ctx.Err() != nil:
			// A refusal is not wrapped, or whoever asked this node would follow its hints.
			return nil, fmt.Errorf("%s took no connection in time: %s", target.Service.Name, s.obstacle.Error())
		case isFinal(err):
			return nil, err
		case !errors.Is(err, errNoMember):
			s.obstacle = err
		}
	}
}

func (d *Dialer) attempt(ctx context.Context, s *search, target Target, client string) (stream.Conn, error) {
	known, _ := d.primaries.Load(target.Service.Name)
	last, _ := known.(id.Node)
	node := s.next(last, target)
	request := Request{
		Service: target.Service, Tenant: target.Tenant, Port: target.Port, Public: target.Public, Client: client,
		MaxWait: memberWait, Unreachable: s.unreachable,
	}
	if node == "" {
		notify.Sleep(ctx, roundPause)
		return d.detour(ctx, s, slices.Concat(s.members, target.Members), request)
	}
	conn, err := d.openAt(ctx, node, request)
	refused, isRefusal := errors.AsType[*exchange.Refused](err)
	switch {
	case err == nil:
		d.primaries.Store(target.Service.Name, node)
	case isRefusal && refused.Code == exchange.CanRelay:
		request.RelayTo = s.unreachable
		return d.openAt(ctx, node, request)
	case isRefusal:
		s.heed(refused)
	}
	return conn, err
}

// detour asks each member that this node cannot reach, through a random node that is no member.
func (d *Dialer) detour(ctx context.Context, s *search, members []id.Node, request Request) (stream.Conn, error) {
	if d.cfg.Nodes == nil || time.Since(s.began) < detourAfter {
		return nil, errNoMember
	}
	relays := slices.DeleteFunc(d.cfg.Nodes(request.Service.Name), func(node id.Node) bool {
		return node == s.peers.Self() || slices.Contains(members, node) || !s.peers.Alive(node)
	})
	for _, request.RelayTo = range slices.Compact(slices.Sorted(slices.Values(members))) {
		if len(relays) == 0 || s.peers.Alive(request.RelayTo) {
			continue
		}
		if conn, err := d.openAt(ctx, relays[rand.IntN(len(relays))], request); err == nil || isFinal(err) {
			return conn, err
		}
	}
	return nil, errNoMember
}

func (d *Dialer) openAt(ctx context.Context, node id.Node, request Request) (stream.Conn, error) {
	if node == d.cfg.Peers.Self() {
		return d.openHere(ctx, request)
	}
	return d.trunks.Open(ctx, node, request)
}

func (d *Dialer) openHere(ctx context.Context, request Request) (stream.Conn, error) {
	if to := request.RelayTo; to != "" {
		request.RelayTo, request.Unreachable = "", ""
		return d.openAt(ctx, to, request)
	}
	if request.Passage != nil {
		return d.cfg.Admit(*request.Passage)
	}
	return d.cfg.Local(ctx, request)
}

// isFinal reports whether err is the primary's own refusal, which no other member or later attempt would change.
func isFinal(err error) bool {
	refused, isRefusal := errors.AsType[*exchange.Refused](err)
	final := []exchange.Code{exchange.Deleted, exchange.Stopped, exchange.AppFailed, exchange.Full}
	return isRefusal && slices.Contains(final, refused.Code)
}

// search chooses whom to ask for one connection. In each round it asks every member once, the likeliest primary first.
type search struct {
	peers *peer.Mesh
	began time.Time
	// primary and members are what the last refusals said. unreachable is such a primary that is down from here.
	primary, unreachable id.Node
	members, asked       []id.Node
	obstacle             error
}

func (s *search) heed(refused *exchange.Refused) {
	if len(refused.Members) > 0 {
		s.members = refused.Members
	}
	s.primary = refused.Primary
	if s.primary != "" && !s.peers.Alive(s.primary) {
		s.unreachable = s.primary
	}
}

// next returns no node at the end of a round.
func (s *search) next(last id.Node, target Target) id.Node {
	members := slices.Concat(s.members, target.Members)
	slices.SortFunc(members, func(a, b id.Node) int { return cmp.Compare(s.peers.RTT(a), s.peers.RTT(b)) })
	for _, node := range append([]id.Node{s.primary, last, target.Primary}, members...) {
		if node != "" && !slices.Contains(s.asked, node) && s.peers.Alive(node) {
			s.asked = append(s.asked, node)
			return node
		}
	}
	s.asked = nil
	return ""
}
