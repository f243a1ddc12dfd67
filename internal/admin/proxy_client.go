package admin

import (
	"context"
	"errors"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

const (
	// proxyDeadline is for how long a new connection waits for some node to take it.
	proxyDeadline = 30 * time.Second
	// proxyDoubt is how often a connection that is waiting has its node checked.
	proxyDoubt = 500 * time.Millisecond
	// proxyCheck is how often the node is checked anyway. One that is cut off still takes connections for HTTP at once.
	proxyCheck = 2 * time.Second
	// The pause between a connection's attempts grows from the first of these to the second.
	leastProxyPause, mostProxyPause = 10 * time.Millisecond, time.Second
)

// Proxy opens connections to one port of a service. They go through one node for as long as that
// answers, and then through another. It is safe for concurrent use.
type Proxy struct {
	client *Client
	// ctx ends the proxy, with all its connections.
	ctx      context.Context
	trunks   tunnel.Trunks[string]
	address  atomic.Pointer[string]
	choosing singleflight.Group
}

// Proxy returns a proxy that lasts as long as ctx, once a node has agreed that the caller may reach that port.
func (c *Client) Proxy(ctx context.Context, name, port string) (*Proxy, error) {
	p := &Proxy{client: c, ctx: ctx}
	p.trunks.Connect = func(address string) (io.ReadWriteCloser, error) {
		if err := c.checkVouchedForSecrets(ctx); err != nil {
			return nil, err
		}
		body, input := io.Pipe()
		path := servicePath(name) + "/ports/" + url.PathEscape(port) + "/trunks"
		response, err := c.send(ctx, address, "POST", path, nil, body)
		if err != nil {
			return nil, err
		}
		return duplex{response.Body, input}, nil
	}
	return atAnyNode(ctx, c, func(address string) (*Proxy, error) {
		p.address.Store(&address)
		_, err := p.trunks.To(ctx, address)
		if err == nil {
			go p.watch()
		}
		return p, err
	})
}

// watch leaves a node that is no longer fit, until the proxy ends.
func (p *Proxy) watch() {
	for notify.Sleep(p.ctx, proxyCheck) {
		ctx, cancel := context.WithTimeout(p.ctx, proxyCheck)
		fitness, err := p.client.askFitness(ctx, *p.address.Load())
		cancel()
		if err != nil || !fitness.InTouch {
			p.reconsider()
		}
	}
}

// Open returns a new connection to the port.
func (p *Proxy) Open() (stream.Conn, error) {
	ctx, cancel := context.WithTimeout(p.ctx, proxyDeadline)
	defer cancel()
	var pause notify.Backoff
	for {
		conn, err := p.openAt(ctx, *p.address.Load())
		if _, refused := errors.AsType[*exchange.Refused](err); err == nil || refused {
			return conn, err
		}
		isAboutCaller := IsRefusal(err) || isCode(err, NotFound)
		if isAboutCaller || !notify.Sleep(ctx, pause.Next(leastProxyPause, mostProxyPause)) {
			return nil, err
		}
		p.reconsider()
	}
}

// openAt gives up if the proxy turns to another node. It cannot go by time, since a sound node waits out a failover.
func (p *Proxy) openAt(ctx context.Context, address string) (stream.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for notify.Sleep(ctx, proxyDoubt) {
			p.reconsider()
			if *p.address.Load() != address {
				cancel()
			}
		}
	}()
	return p.trunks.Open(ctx, address, tunnel.Request{})
}

// reconsider turns to the node that answers best now. Connections that are open stay where they are.
func (p *Proxy) reconsider() {
	_, _, _ = p.choosing.Do("", func() (any, error) {
		address, err := p.client.pick(p.ctx, nil)
		if err == nil { // If none answers, the present one is as good as any.
			p.address.Store(&address)
		}
		return nil, err
	})
}
