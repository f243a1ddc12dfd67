package version

// The cluster versions that this program works at. A release that adds a feature to the table raises Newest.
const (
	// Oldest is the version of the previous release. Its nodes can run beside this program's.
	Oldest Cluster = 4
	// Newest is this release's version. A new cluster starts at it.
	Newest Cluster = 5
)

// This table has a row for each thing that an earlier release would misread or drop: on the wire, in the catalog, in
// a log or on disk. A node reads the new form from the start, and writes it only if [Gate.Allows] the feature. Once
// Oldest has reached a feature's version, delete its row, and the code that writes the old form.
//
// Keep the rows in alphabetical order.
var (
	// ArchiveRecords are the objects that state a timeline's beginning, its end, and what was pruned.
	ArchiveRecords = Feature{since: 4}
	// ClosedDirectories lets a deletion mark a directory of instances as closed, and stop its group last.
	ClosedDirectories = Feature{since: 4}
	// DirectoryDisks lets a directory of instances store which disk each node has.
	DirectoryDisks = Feature{since: 4}
	// HistoryPages lets a node ask for a release history in pages.
	HistoryPages = Feature{since: 4}
	// KeptAlarms lets a primary commit what it has seen its app write outside `state`.
	KeptAlarms = Feature{since: 4}
	// Layers lets a volume hold what each container writes outside `state`, with an overlay's whiteouts.
	Layers = Feature{since: 5}
	// LogStamps puts the primary's time in each entry that ends a cut.
	LogStamps = Feature{since: 4}
	// LoneStarts lets a sweep start an instance on a release of its own, which keeps its origin.
	LoneStarts = Feature{since: 4}
	// LosslessRestarts lets a configuration say that its latest restarts have undone no commit.
	LosslessRestarts = Feature{since: 4}
	// MadeDirectories lets a spec have `directories`.
	MadeDirectories = Feature{since: 4}
	// MarkedLeftovers lets a volume record which files a failed trial start has made.
	MarkedLeftovers = Feature{since: 4}
	// NamesAtEth0 lets a release say that its containers' names do not lead to the loopback.
	NamesAtEth0 = Feature{since: 4}
	// OwedClearings lets a holder of queued writes store the clearings that it has yet to pass on.
	OwedClearings = Feature{since: 4}
	// NestedState is the spec's `nested_state`.
	NestedState = Feature{since: 4}
	// ReservedInstances lets a pending release reserve its `instances.max` and its keys' hosts in the catalog.
	ReservedInstances = Feature{since: 4}
	// SavedPromotions has a census tell an instance's members that it is ready, before the directory says so.
	SavedPromotions = Feature{since: 4}
	// ProgressReports: the receiver of a large request tells its sender that the body is still moving.
	ProgressReports = Feature{since: 4}
	// CallsAtStart is the spec's `calls_at_start`.
	CallsAtStart = Feature{since: 4}
	// LastInTombstone keeps a deleted service's last version, release and safeguards: catalog.Ending.Last.
	LastInTombstone = Feature{since: 4}
	// PartedSources records the version at which a restored copy left its original: catalog.Sources.PartedAt.
	PartedSources = Feature{since: 4}
	// Successors lets a restore in place found its group beside the one that serves: catalog.Service.Successor.
	Successors = Feature{since: 4}
	// LastingProofs lets a proof of a clean stop be left amid a change of voters, and pass over runs that had no ID.
	LastingProofs = Feature{since: 4}
	// MachineIDs lets a member's disk say on which machine it last held an ID.
	MachineIDs = Feature{since: 4}
	// NamedSites lets a follower tell its leader at which site it is.
	NamedSites = Feature{since: 4}
	// SharedComparisons lets a voter recover by the logs that another has compared.
	SharedComparisons = Feature{since: 4}
	// Stopovers lets a handover within a site go by way of a voter at another site.
	Stopovers = Feature{since: 4}
	// StoredWords lets a voter store that another has gone on by an operator's word, and lets a claim rely on that.
	StoredWords = Feature{since: 4}
	// SupersededGroups lets a configuration list where its log's terms begin, and lets members test whether they are a
	// quorum that their group has left behind.
	SupersededGroups = Feature{since: 4}
)
