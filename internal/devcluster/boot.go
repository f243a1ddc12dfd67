package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	bootTimeout   = 90 * time.Second
	settleTimeout = 3 * time.Second
	// threadsPerNode is about how many threads of a busy node and its apps can run at once.
	threadsPerNode = 4
)

// boot starts every machine and waits until the cluster is ready for a deploy.
func (s *supervisor) boot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	// Founding the catalog and joining it take dozens of round trips that nobody
	// wants to study. Nodes see their true distances from the start.
	instant := relay.Impairment{Delay: -maxRTTMillis * time.Millisecond}
	s.network.Impair(names(s.catalog), names(s.machines), instant)
	s.network.Impair(names(s.machines), names(s.catalog), instant)
	defer s.network.Heal()

	err := inParallel(s.machines, func(m *machine) error {
		if m.isNode() {
			return m.disk.Format(m.diskBytes)
		}
		return m.perform(ctx, request{Verb: verbStart})
	})
	if err != nil {
		return err
	}
	if err := s.plan.Cgroup.Weigh(threadsPerNode * len(s.nodes)); err != nil {
		return err
	}
	if err := putNetworkFirst(len(s.nodes)); err != nil {
		s.logger.Warn("busy nodes may starve their network", "error", err)
	}
	if err := s.startNodes(ctx); err != nil {
		return err
	}
	config, err := credentials.LoadClientConfig(s.dir.config())
	if err != nil {
		return err
	}
	return inParallel(s.nodes, func(m *machine) error {
		if err := s.awaitReady(ctx, m, config); err != nil {
			return err
		}
		return m.perform(ctx, request{Verb: verbNoise, Percent: s.plan.Topology.site(m.site).NoisePercent})
	})
}

// startNodes lets those beyond the first dozens join a few at a time. Each pair of nodes begins with handshakes and
// quick heartbeats, and one machine cannot carry those of thousands of pairs at once.
func (s *supervisor) startNodes(ctx context.Context) error {
	const pause = 400 * time.Millisecond
	return inParallel(s.nodes, func(m *machine) error {
		later := max(0, slices.Index(s.nodes, m)-mostRelayedNodes)
		notify.Sleep(ctx, time.Duration(later)*pause) // If ctx ends, so does the start.
		return m.perform(ctx, request{Verb: verbStart})
	})
}

// awaitReady waits until m is healthy and in touch with every other node.
func (s *supervisor) awaitReady(ctx context.Context, m *machine, config credentials.ClientConfig) error {
	config.Endpoints = []credentials.Endpoint{{Node: id.Node(m.name), Address: m.admin}}
	config.Trusted = []id.Node{id.Node(m.name)}
	client := admin.NewClient(config)
	defer client.Close()
	return m.await(ctx, func() error {
		if err := m.checkHealth(ctx); err != nil {
			return err
		}
		// A member of the catalog that starts late begins a roll call, during which no new node's cache counts as whole.
		if seal, err := client.CatalogSeal(ctx); err != nil {
			return err
		} else if seal.Sealed {
			return errors.New(seal.Problem)
		}
		nodes, err := client.Nodes(ctx)
		up := 0
		for _, node := range nodes {
			if node.Up {
				up++
			}
		}
		if err == nil && up < len(s.nodes) {
			return fmt.Errorf("it is in touch with %d of %d nodes", up, len(s.nodes))
		}
		return err
	})
}

// settle gives a node that has just started time to find the others, if all of
// them are there to be found. It may have good reason to stay unhealthy.
func (s *supervisor) settle(ctx context.Context, m *machine) {
	for _, other := range s.nodes {
		if status := other.status(); !m.isNode() || !status.Up || status.Paused || !s.network.Reaches(m.name, other.name) {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	_ = m.await(ctx, func() error { return m.checkHealth(ctx) })
}

// direct ignores any proxy in the environment, and leaves no connection open.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (m *machine) checkHealth(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.listen+gateway.HealthPath, nil)
	if err != nil {
		return err
	}
	answer, err := direct.Do(req)
	if err != nil {
		return err
	}
	_ = answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("its health check says %s", answer.Status)
	}
	return nil
}
