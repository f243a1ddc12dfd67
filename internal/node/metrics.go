package node

import (
	"cmp"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/capture"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("driftwell_"+name, help, labels, nil)
}

var (
	memberRole    = describe("member_role", "1 for the role of this node's member.", "service", "role")
	memberAsleep  = describe("member_asleep", "1 while this node's member sleeps.", "service")
	memberVersion = describe("member_version", "The committed version at this node.", "service")
	memberLag     = describe("member_lag_entries", "Committed entries that a member of this primary lacks.", "service", "member")
	redundant     = describe("service_redundant", "At a primary, 1 if the service could lose f members.", "service")
	writtenBytes  = describe("written_bytes_total", "The app's changed blocks, summed over this primary's cuts.", "service")
	shippedBytes  = describe("shipped_bytes_total", "Bytes that those writes became in the log.", "service")
	stateBytes    = describe("state_bytes", "The size of this node's copy.", "service")
	diskBytes     = describe("disk_bytes", "The disk that this node's copy takes.", "service")
	logBytes      = describe("log_bytes", "The log that this node keeps.", "service")
	indexBytes    = describe("index_bytes", "The memory that the delta index takes.", "service")
	indexReady    = describe("index_ready", "1 once the delta index covers the whole state.", "service")
	standbyBytes  = describe("standby_bytes", "The page cache that this copy keeps filled, in case it becomes the primary.", "service")
	fallbacks     = describe("delta_fallbacks_total", "Deltas that did not decode, and were sent as plain bytes. Each is a bug.", "service")
	ledgerBytes   = describe("ledger_bytes", "The size of request IDs and saved answers, at a primary.", "service")
	cuts          = describe("cuts_total", "Cuts that this primary took.", "service")
	overloaded    = describe("overloaded", "1 while this node's member refuses requests for want of capacity, by what it has run out of.", "service", "bottleneck")
	queued        = describe("queued_requests", "Requests that wait for their turn in this primary's app.", "service")
	unquietCuts   = describe("unquiet_cuts_total", "Cuts that were taken while a write was running.", "service")

	readerStarts   = describe("reader_starts_total", "Containers that this node started to answer reads.", "service")
	readerAdvances = describe("reader_advances_total", "Times that a live reader moved on to a later version.", "service")
	readerServed   = describe("reader_served_total", "Reads that this node's reader answered.", "service")
	readerRefused  = describe("reader_refused_total", "Reads that this node's reader had to pass on.", "service")
	readerRefusals = describe("reader_refusals_total", "The same reads, by why they were passed on.", "service", "reason")

	peerUp       = describe("peer_up", "1 if a peer answers heartbeats.", "peer")
	peerRTT      = describe("peer_rtt_seconds", "The last round trip to a peer.", "peer")
	peerDowns    = describe("peer_downs_total", "Times that a peer stopped answering.", "peer")
	peerSent     = describe("peer_sent_bytes_total", "Bytes sent on connections dialled to a peer.", "peer")
	peerReceived = describe("peer_received_bytes_total", "Bytes received on connections dialled to a peer.", "peer")
	peerDropped  = describe("peer_dropped_messages_total", "Messages for a peer that never left this node.", "peer")

	mountRequests = describe("mount_requests_total", "Requests from the kernel to the mounts of this node's apps.", "operation")

	spoolBytes  = describe("spool_bytes", "Buffered bodies of requests and answers.", "medium")
	memoryBytes = describe("memory_bytes", "The memory of the node's process, without what the kernel can take back.")
	diskFree    = describe("disk_free_bytes", "Free space on the node's disk.")
	expiry      = describe("certificate_expiry_timestamp_seconds", "When the node's own certificate, or a file for HTTPS, expires.", "certificate")
	nodeInfo    = describe("node_info", "1, with the node's name, site and program.", "node", "site", "version")
	catalogUp   = describe("catalog_up", "1 if the catalog answers.")
)

// metrics counts requests as they finish, and reads all else when it is scraped.
type metrics struct {
	node     *node
	registry *prometheus.Registry
	requests *prometheus.CounterVec
	// waits has no label for the service: a fleet's worth would swamp a scrape.
	waits      *prometheus.HistogramVec
	dnsAnswers *prometheus.CounterVec
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		node: n,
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

func (m *metrics) observe(o gateway.Observation) {
	kind := "read"
	if o.Write {
		kind = "write"
	}
	m.requests.WithLabelValues(o.Service, kind, strconv.Itoa(o.Status), string(o.Code)).Inc()
	m.waits.WithLabelValues(kind).Observe(o.Duration.Seconds())
}

func (m *metrics) observeDNS(code string, site id.Site) {
	m.dnsAnswers.WithLabelValues(code, string(site)).Inc()
}

// Describe lists nothing, which tells Prometheus that the set changes.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	sample := func(kind prometheus.ValueType) func(*prometheus.Desc, float64, ...string) {
		return func(desc *prometheus.Desc, value float64, labels ...string) {
			metric, err := prometheus.NewConstMetric(desc, kind, value, labels...)
			if err != nil {
				metric = prometheus.NewInvalidMetric(desc, err)
			}
			out <- metric
		}
	}
	gauge, counter := sample(prometheus.GaugeValue), sample(prometheus.CounterValue)

	for _, member := range m.node.host.Stats() {
		service := member.Service.Name
		gauge(memberRole, 1, service, cmp.Or(string(member.Role), "none"))
		gauge(memberAsleep, oneIf(member.Asleep), service)
		gauge(memberVersion, float64(member.Version), service)
		gauge(stateBytes, float64(member.StateBytes), service)
		gauge(diskBytes, float64(member.DiskBytes), service)
		gauge(logBytes, float64(member.LogBytes), service)
		if member.Role == status.RolePrimary {
			gauge(redundant, oneIf(member.Redundant), service)
		}
		if member.Asleep {
			continue // the rest describes work, and would swamp a scrape of thousands of members
		}
		gauge(indexBytes, float64(member.IndexBytes), service)
		gauge(standbyBytes, float64(member.StandbyBytes), service)
		gauge(indexReady, oneIf(member.IndexReady), service)
		counter(fallbacks, float64(member.DeltaFallbacks), service)
		gauge(ledgerBytes, float64(member.LedgerBytes), service)
		gauge(queued, float64(member.Queued), service)
		if member.Overload != "" {
			gauge(overloaded, 1, service, string(member.Overload))
		}
		counter(cuts, float64(member.Cuts), service)
		counter(unquietCuts, float64(member.UnquietCuts), service)
		counter(writtenBytes, float64(member.BytesWritten), service)
		counter(shippedBytes, float64(member.BytesShipped), service)
		counter(readerStarts, float64(member.Reader.Starts), service)
		counter(readerAdvances, float64(member.Reader.Advances), service)
		counter(readerServed, float64(member.Reader.Served), service)
		counter(readerRefused, float64(member.Reader.Refused), service)
		for reason, count := range member.Reader.Refusals {
			counter(readerRefusals, float64(count), service, reason)
		}
		for other, lag := range member.Lag {
			gauge(memberLag, float64(lag), service, string(other))
		}
	}
	for _, peer := range m.node.peers.Stats() {
		name := string(peer.Node)
		gauge(peerUp, oneIf(peer.Alive), name)
		gauge(peerRTT, peer.RTT.Seconds(), name)
		counter(peerDowns, float64(peer.Downs), name)
		counter(peerSent, float64(peer.SentBytes), name)
		counter(peerReceived, float64(peer.ReceivedBytes), name)
		counter(peerDropped, float64(peer.DroppedMessages), name)
	}
	for operation, count := range capture.Requests() {
		counter(mountRequests, float64(count), operation)
	}
	spool := m.node.spool.Stats()
	gauge(spoolBytes, float64(spool.MemoryBytes), "memory")
	gauge(spoolBytes, float64(spool.DiskBytes), "disk")
	gauge(memoryBytes, float64(ownMemoryBytes()))
	gauge(catalogUp, oneIf(m.node.catalog.Connected()))
	gauge(nodeInfo, 1, string(m.node.name), string(m.node.Site), m.node.Version)
	if free, err := (disk.OS{}).Free(m.node.Dir); err == nil {
		gauge(diskFree, float64(free))
	}
	gauge(expiry, float64(m.node.Credentials.Certificate().NotAfter.Unix()), "node")
	if source := m.node.front.certificates; source != nil {
		for file, expires := range source.Expiries() {
			gauge(expiry, float64(expires.Unix()), file)
		}
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
