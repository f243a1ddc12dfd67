package tunnel

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// gatewayWait is how long one gateway may take to admit a connection, before the next is asked.
	gatewayWait = 2 * time.Second
	// passagePause follows each round in which every gateway was asked in vain.
	passagePause = 200 * time.Millisecond
)

// Passage is a client's TLS connection on its way, still encrypted, to another node's port for HTTPS.
type Passage struct {
	// Host is the name in its ClientHello.
	Host   string
	Client netip.AddrPort
}

// PassOn joins a client's connection to the nearest of some gateways that admits it, and closes it.
// It returns an error only if none did.
func (d *Dialer) PassOn(
	ctx context.Context, conn stream.Conn, owner id.Tenant, passage Passage, gateways func() []id.Node,
) error {
	request := Request{Service: id.Service{Name: passage.Host}, Tenant: owner, Passage: &passage}
	far, err := d.reachGateway(ctx, request, gateways)
	if err != nil {
		_ = conn.Close() // which resets it
		return err
	}
	_ = stream.Join(ctx, conn, far) // Both ends have been told.
	return nil
}

func (d *Dialer) reachGateway(ctx context.Context, request Request, gateways func() []id.Node) (stream.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, d.cfg.Deadline)
	defer cancel()
	peers, obstacle := d.cfg.Peers, "none can be reached"
	for {
		nodes := slices.DeleteFunc(gateways(), func(node id.Node) bool { return !peers.Alive(node) })
		slices.SortFunc(nodes, func(a, b id.Node) int { return cmp.Compare(peers.RTT(a), peers.RTT(b)) })
		for _, node := range nodes {
			attempt, giveUp := context.WithTimeout(ctx, gatewayWait)
			conn, err := d.openAt(attempt, node, request)
			giveUp()
			if err == nil {
				return conn, nil
			}
			obstacle = fmt.Sprintf("%s: %v", node, err)
		}
		if !notify.Sleep(ctx, passagePause) {
			return nil, fmt.Errorf("no gateway took a connection for %s: %s", request.Passage.Host, obstacle)
		}
	}
}
