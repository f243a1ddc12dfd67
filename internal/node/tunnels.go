package node

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/tunnel"
)

func (n *node) newDialer() *tunnel.Dialer {
	counter := func(name, help string) *prometheus.CounterVec {
		options := prometheus.CounterOpts{Namespace: "driftwell", Subsystem: "port", Name: name, Help: help}
		vector := prometheus.NewCounterVec(options, []string{"service"})
		n.metrics.registry.MustRegister(vector)
		return vector
	}
	opened := counter("connections_total", "Connections to a service's ports that entered the cluster at this node.")
	sent := counter("sent_bytes_total", "Bytes that those connections have sent to the app.")
	received := counter("received_bytes_total", "Bytes that those connections have received from the app.")
	return tunnel.NewDialer(tunnel.Config{
		Peers: n.peers, Local: n.host.Connect, Deadline: cmp.Or(n.RequestDeadline, gateway.DefaultDeadline),
		Meter: func(target tunnel.Target) tunnel.Meter {
			name := target.Service.Name
			opened.WithLabelValues(name).Inc()
			return &portMeter{name, n.demand, sent.WithLabelValues(name), received.WithLabelValues(name)}
		},
	})
}

type portMeter struct {
	service        string
	demand         *telemetry.Demand
	sent, received prometheus.Counter
}

func (m *portMeter) Sent(bytes int)     { m.sent.Add(float64(bytes)) }
func (m *portMeter) Received(bytes int) { m.received.Add(float64(bytes)) }

// Turn counts as a write, since only the primary can serve it, and it may wait for a quorum.
func (m *portMeter) Turn() {
	m.demand.Count(telemetry.Attempt{Service: m.service, Write: true, Answered: true})
}
