package node

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// metrics counts requests as they finish, and reads all else when it is scraped.
type metrics struct {
	node     *node
	registry *prometheus.Registry
	requests *prometheus.CounterVec
	// waits has no label for the service: a fleet's worth would swamp a scrape.
	waits      *prometheus.HistogramVec
	dnsAnswers *prometheus.CounterVec

	seriesMu sync.Mutex
	series   map[requestLabels]requestSeries
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		node: n, series: map[requestLabels]requestSeries{},
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "driftwell_requests_total",
			Help: "Requests that this gateway answered. error is Driftwell's own code, if any.",
		}, []string{"service", "kind", "status", "error"}),
		waits: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "driftwell_request_seconds",
			Help:    "How long requests took at this gateway, retries included.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 17),
		}, []string{"kind"}),
		dnsAnswers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "driftwell_dns_answers_total",
			Help: "Queries that this name server answered, and the site that it sent the client to, if any.",
		}, []string{"code", "site"}),
	}
	m.registry = prometheus.NewRegistry()
	m.registry.MustRegister(m.requests, m.waits, m.dnsAnswers, m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// requestLabels choose a requestSeries.
type requestLabels struct {
	service string
	write   bool
	status  int
	code    exchange.Code
}

type requestSeries struct {
	count prometheus.Counter
	waits prometheus.Observer
}

func (m *metrics) observe(o gateway.Observation) {
	series := m.seriesOf(requestLabels{o.Service, o.Write, o.Status, o.Code})
	series.count.Inc()
	series.waits.Observe(o.Duration.Seconds())
}

// seriesOf spares the library from hashing and checking every label of every request.
func (m *metrics) seriesOf(labels requestLabels) requestSeries {
	m.seriesMu.Lock()
	defer m.seriesMu.Unlock()
	series, known := m.series[labels]
	if !known {
		kind := "read"
		if labels.write {
			kind = "write"
		}
		series.count = m.requests.WithLabelValues(labels.service, kind, strconv.Itoa(labels.status), string(labels.code))
		series.waits = m.waits.WithLabelValues(kind)
		m.series[labels] = series
	}
	return series
}

func (m *metrics) observeDNS(code string, site id.Site) {
	m.dnsAnswers.WithLabelValues(code, string(site)).Inc()
}

func reportOverload(service scope, bottleneck string) {
	service.with("bottleneck", bottleneck).report("overloaded", 1,
		"1 while this node refuses requests for want of capacity, by what it has run out of.")
}

// Describe lists nothing, which tells Prometheus that the set changes.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	node := scope{out: out}
	node.report("cpu_pressure", float64(m.node.members.Pressure())/100,
		"Goroutines that wait to run, for each processor. Above 1, reads begin to go to other copies.")

	members, overloadedAtGateway := m.node.host.Stats(), m.node.gateway.Overloaded()
	collectInstances(node, members)
	for _, member := range members {
		if id.IsInstance(member.Service.Name) {
			continue
		}
		service := node.with("service", member.Service.Name)
		service.with("role", cmp.Or(string(member.Role), "none")).report("member_role", 1, "1 for the role of this node's member.")
		service.report("member_asleep", oneIf(member.Asleep), "1 while this node's member sleeps.")
		service.report("member_version", float64(member.Version), "The committed version at this node.")
		service.report("state_bytes", float64(member.StateBytes), "The size of this node's copy.")
		service.report("disk_bytes", float64(member.DiskBytes), "The disk that this node's copy takes.")
		service.report("log_bytes", float64(member.LogBytes), "The log that this node keeps.")
		if member.Role == status.RolePrimary {
			service.report("service_redundant", oneIf(member.Redundant), "At a primary, 1 if the service could lose f members.")
		}
		collectArchive(service, member)
		if member.Asleep {
			continue // the rest describes work, and would swamp a scrape of thousands of members
		}
		service.report("index_bytes", float64(member.IndexBytes), "The memory that the delta index takes.")
		service.report("standby_bytes", float64(member.StandbyBytes), "The page cache that this copy keeps filled, in case it becomes the primary.")
		service.report("index_ready", oneIf(member.IndexReady), "1 once the delta index covers the whole state.")
		service.report("delta_fallbacks_total", float64(member.DeltaFallbacks),
			"Deltas that did not decode, and were sent as plain bytes. Each is a bug.")
		service.report("ledger_bytes", float64(member.LedgerBytes), "The size of request IDs and saved answers, at a primary.")
		service.report("queued_requests", float64(member.Queued), "Requests that wait for their turn in this primary's app.")
		if member.Overload != "" {
			reportOverload(service, string(member.Overload))
			delete(overloadedAtGateway, member.Service.Name) // A service has one series at most.
		}
		service.report("cuts_total", float64(member.Cuts), "Cuts that this primary took.")
		service.report("streams", float64(member.Streams), "Streams that are open at the primary.")
		service.report("connections", float64(member.Connections), "Connections that are open to the primary's ports.")
		service.report("unquiet_cuts_total", float64(member.UnquietCuts), "Cuts that did not wait for the running writes.")
		service.report("written_bytes_total", float64(member.BytesWritten), "The app's changed blocks, summed over this primary's cuts.")
		service.report("shipped_bytes_total", float64(member.BytesShipped), "Bytes that those writes became in the log.")
		service.report("reader_starts_total", float64(member.Reader.Starts), "Containers that this node started to answer reads.")
		service.report("reader_advances_total", float64(member.Reader.Advances), "Times that a live reader moved on to a later version.")
		service.report("reader_served_total", float64(member.Reader.Served), "Reads that this node's reader answered.")
		service.report("reader_refused_total", float64(member.Reader.Refused), "Reads that this node's reader had to pass on.")
		for reason, count := range member.Reader.Refusals {
			service.with("reason", reason).report("reader_refusals_total", float64(count), "The same reads, by why they were passed on.")
		}
		for other, lag := range member.Lag {
			service.with("member", string(other)).report("member_lag_entries", float64(lag), "Committed entries that a member of this primary lacks.")
		}
	}
	for _, peer := range m.node.peers.Stats() {
		link := node.with("peer", string(peer.Node))
		link.report("peer_up", oneIf(peer.Alive), "1 if a peer answers heartbeats.")
		link.report("peer_rtt_seconds", peer.RTT.Seconds(), "The last round trip to a peer.")
		link.report("peer_downs_total", float64(peer.Downs), "Times that a peer stopped answering.")
		link.report("peer_sent_bytes_total", float64(peer.SentBytes), "Bytes sent on connections dialled to a peer.")
		link.report("peer_received_bytes_total", float64(peer.ReceivedBytes), "Bytes received on connections dialled to a peer.")
		link.report("peer_dropped_messages_total", float64(peer.DroppedMessages), "Messages for a peer that never left this node.")
	}
	for operation, count := range capture.Requests() {
		node.with("operation", operation).report("mount_requests_total", float64(count), "Requests from the kernel to the mounts of this node's apps.")
	}
	logged, fallbacks := capture.WriteLogTotals()
	node.report("logged_writes_total", float64(logged), "Write calls that cuts took from the kernel's log.")
	node.report("write_log_fallbacks_total", float64(fallbacks), "Times that a logged file had to be flushed instead.")
	stills, freezes := capture.PauseTotals()
	node.report("cut_stills_total", float64(stills), "Cuts for which an app's changes to its files had to wait.")
	node.report("cut_freezes_total", float64(freezes), "Cuts that had to freeze an app, which can interrupt its calls.")
	confirmer := m.node.confirmer
	claims := map[string]uint64{"confirmed": confirmer.Confirmed.Load(), "rejected": confirmer.Rejected.Load()}
	for outcome, count := range claims {
		node.with("outcome", outcome).report("gateway_claims_total", float64(count),
			"Responses and read indexes for which this gateway asked the voters. A rejected one costs a second trip.")
	}
	leases := m.node.host.Leases
	for outcome, count := range map[string]uint64{"confirmed": leases.Confirmed.Load(), "missed": leases.Missed.Load()} {
		node.with("outcome", outcome).report("lease_reads_total", float64(count),
			"Reads and read indexes that this node's primaries tried to confirm by leases. A missed one waits for a voter.")
	}
	for name := range overloadedAtGateway {
		reportOverload(node.with("service", name), "gateway")
	}
	m.collectQueue(node)
	m.collectApps(node)
	spool := m.node.spool.Stats()
	for medium, bytes := range map[string]int64{"memory": spool.MemoryBytes, "disk": spool.DiskBytes} {
		node.with("medium", medium).report("spool_bytes", float64(bytes), "Buffered bodies of requests and answers.")
	}
	node.report("memory_bytes", float64(ownMemoryBytes()), "The memory of the node's process, without what the kernel can take back.")
	node.report("catalog_up", oneIf(m.node.catalog.Connected()), "1 if the catalog answers.")
	node.report("catalog_sealed", oneIf(m.node.catalog.Sealed()), "1 while a rebuilt or restored catalog waits for nodes.")
	node.with("node", string(m.node.name)).with("site", string(m.node.Site)).with("version", m.node.Version).report("node_info", 1,
		"1, with the node's name, site and program.")
	if free, err := (disk.OS{}).Free(m.node.Dir); err == nil {
		node.report("disk_free_bytes", float64(free), "Free space on the node's disk.")
	}
	expiries := map[string]time.Time{"node": m.node.Credentials.Certificate().NotAfter}
	if source := m.node.front.certificates; source != nil {
		maps.Copy(expiries, source.Expiries())
	}
	for name, expires := range expiries {
		node.with("certificate", name).report("certificate_expiry_timestamp_seconds", float64(expires.Unix()),
			"When the node's own certificate, or a file for HTTPS, expires.")
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// scope reports metrics that have some labels in common.
type scope struct {
	out            chan<- prometheus.Metric
	labels, values []string
}

func (s scope) with(label, value string) scope {
	return scope{s.out, append(slices.Clip(s.labels), label), append(slices.Clip(s.values), value)}
}

// report sends a counter if the name ends in _total, and otherwise a gauge.
func (s scope) report(name string, value float64, help string) {
	desc, kind := prometheus.NewDesc("driftwell_"+name, help, s.labels, nil), prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	metric, err := prometheus.NewConstMetric(desc, kind, value, s.values...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s.out <- metric
}
