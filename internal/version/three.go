package version

// The features of version 3.
var (
	// Archives lets leaders archive their services, and a spec have `archive` and `private`. A restore from an archive
	// leaves keys whose fate older gateways cannot name.
	Archives = Feature{since: 3}
	// BodiesAhead lets a gateway send a large body to the primary's node while its client is still sending it.
	BodiesAhead = Feature{since: 3}
	// BrowserSessions lets a browser's cookies stand for its session. Every gateway must then send browsers to the
	// service's home. It adds the spec's `home` and `browsers`.
	BrowserSessions = Feature{since: 3}
	// CachedResponses lets gateways keep responses. It adds the level `static`, and the release to session tokens.
	CachedResponses = Feature{since: 3}
	// ConfigurationFields gives a group's configuration tagged fields.
	ConfigurationFields = Feature{since: 3}
	// ContainerSettings is a spec's `forward`, more than eight sidecars, and the keys for containers that go with
	// those, such as `user`, `files` and `shares`. The pack of such a spec holds its files, and each image only once.
	ContainerSettings = Feature{since: 3}
	// EarlyStart starts slow apps beforehand at their successors. It adds the spec's `early_start`, which turns that off.
	EarlyStart = Feature{since: 3}
	// ExactManifests lets a member that fetches a copy rely on its source to list every block that has been written.
	ExactManifests = Feature{since: 3}
	// FileExtras lets a volume's files have extended attributes, and times of birth.
	FileExtras = Feature{since: 3}
	// GatewaysConfirm lets a gateway ask voters for their endorsements, and take a response that has only a claim.
	GatewaysConfirm = Feature{since: 3}
	// Instances lets a spec have `instances`.
	Instances = Feature{since: 3}
	// KeptOutput lets members keep what the app prints on their disks, and send it to each other.
	KeptOutput = Feature{since: 3}
	// Leases lets a node ask voters for their promises, and a neighbour for its lease.
	Leases = Feature{since: 3}
	// LockReportFields gives the report of an app's locks tagged fields, in place of locks on no file.
	LockReportFields = Feature{since: 3}
	// LongStampNames gives the name of a ledger's milestone a field of its own, in the ledger, the queue's log and a
	// delivery. From then on gateways get their stamps only from the primary, which stops telling them to the catalog.
	LongStampNames = Feature{since: 3}
	// Memos lets a member that has crashed keep its ID, by its memo or on an operator's word. It adds fields to
	// a group's messages and to its saved state, and every voter must keep its side of the rules.
	Memos = Feature{since: 3}
	// NoStopGrace is a spec's `stop_grace: 0s`. A release and its backups keep the spec's text.
	NoStopGrace = Feature{since: 3}
	// OfferedBodies lets a gateway invite a member to send a large body or a stream without being asked again.
	// The window of such a stream can grow.
	OfferedBodies = Feature{since: 3}
	// OmittedImages lets a client leave out an image that the node may have, and send it only if it is asked to.
	OmittedImages = Feature{since: 3}
	// PartialCopies lets a member that is fetching a copy ask its source for a feed, and so answer reads meanwhile.
	PartialCopies = Feature{since: 3}
	// Ports is a spec's `ports` and `uses`, a spec without `port`, and the tunnels that carry such connections.
	Ports = Feature{since: 3}
	// PrefixCodedDeltas lets a primary write its cuts with fixed prefix codes, in place of the slower arithmetic code.
	PrefixCodedDeltas = Feature{since: 3}
	// ProxyAddress is the spec's `proxy_address`.
	ProxyAddress = Feature{since: 3}
	// PressureReports lets a member's response say how short of CPU its node is.
	PressureReports = Feature{since: 3}
	// RequiredFraming is the spec's require_framing.
	RequiredFraming = Feature{since: 3}
	// Schedules is a spec's `schedule`, and the record of its jobs in the volume.
	Schedules = Feature{since: 3}
	// StopSignal is a spec's `stop_signal`.
	StopSignal = Feature{since: 3}
	// StoppedServices lets a release stop, start or restart the app.
	StoppedServices = Feature{since: 3}
	// WeakReadsWithoutQuorum lets the primary's container serve session and eventual reads unconfirmed. Every gateway
	// must then mark the sessions that have opened a stream, also for a service without readers.
	WeakReadsWithoutQuorum = Feature{since: 3}
)
