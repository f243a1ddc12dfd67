package version

// The cluster versions that this program works at. A release that adds a feature to the table raises Newest.
const (
	// Oldest is the version of the previous release. Its nodes can run beside this program's.
	Oldest Cluster = 4
	// Newest is this release's version. A new cluster starts at it.
	Newest Cluster = 6
)

// This table has a row for each thing that an earlier release would misread or drop: on the wire, in the catalog, in
// a log or on disk. A node reads the new form from the start, and writes it only if [Gate.Allows] the feature. Once
// Oldest has reached a feature's version, delete its row, and the code that writes the old form.
//
// Keep the rows in alphabetical order.
var (
	// AutoReaders is the spec's `readers: auto`, and the volume's record of a logout under it.
	AutoReaders = Feature{since: 5}
	// Balancing lets nodes publish their accounts and shed work, with plans that name the copy which they replace.
	Balancing = Feature{since: 5}
	// Caches lets a leader ask a witness to keep a cache.
	Caches = Feature{since: 5}
	// ClaimsInMemos lets the holder of a proof store that the stopped member has no claim on its disk beside a memo.
	ClaimsInMemos = Feature{since: 5}
	// Covers lets a strained node ask a neighbour to take its clients.
	Covers = Feature{since: 5}
	// Departures lets a configuration record how far its members, and those that have left, had acknowledged the log.
	Departures = Feature{since: 5}
	// DeployJobs is a sidecar's `at_deploy`, and the volume's record of such jobs.
	DeployJobs = Feature{since: 5}
	// EarlierStamps lets a queued write carry some of the milestones before its stamp.
	EarlierStamps = Feature{since: 5}
	// HopNumbers lets a primary add a parameter to a redirect that leads back, which any must hide from its app.
	HopNumbers = Feature{since: 5}
	// Layers lets a volume hold what each container writes outside `state`, with an overlay's whiteouts.
	Layers = Feature{since: 5}
	// NamedNodes lets a request to move the primary or a copy name a node, and not only a site.
	NamedNodes = Feature{since: 5}
	// Passages lets a node outside a spec's `sites` pass a TLS connection to a node within them.
	Passages = Feature{since: 5}
	// SlowStarts lets a volume record how long its app has taken to start.
	SlowStarts = Feature{since: 5}
	// QueueManifests lets a log of queued writes say that its list of services is whole.
	QueueManifests = Feature{since: 5}
	// ReadsByBody is a read's `graphql` and `jsonrpc`, without which all its calls would be reads.
	ReadsByBody = Feature{since: 5}
	// RollCalls lets a catalog that has restarted wait for most nodes to say that it has lost nothing.
	RollCalls = Feature{since: 5}
	// SecretRefs is the spec's `secrets`, with which it may refer to them.
	SecretRefs = Feature{since: 5}
	// SecuredRemains lets a deletion ask the nodes to archive what restores have left in quarantine.
	SecuredRemains = Feature{since: 5}
	// StreamCounts lets a gateway tell planners of its open streams, even in a report with no requests.
	StreamCounts = Feature{since: 5}
	// UnarchivedInstances lets a tombstone say that the archive may lack the last writes of the service's instances.
	UnarchivedInstances = Feature{since: 5}
	// UnreadCopies lets a follower tell its leader that no read waits for it to hear of commits.
	UnreadCopies = Feature{since: 5}
	// WithheldSecrets lets a release record which of its secrets no container gets.
	WithheldSecrets = Feature{since: 6}
)
