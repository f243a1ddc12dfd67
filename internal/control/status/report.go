package status

import (
	"cmp"
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
)

// Method asks a node for its [Report] of an [id.Service].
const Method = "replica.report"

// Timeout is how long a node that seems to be up may take to describe itself.
const Timeout = 3 * time.Second

// MemberStats are the figures of one member, as its own node has them.
type MemberStats struct {
	Service id.Service `json:"service"`
	// Role is empty while the node is not in the group.
	Role    Role       `json:"role"`
	Version id.Version `json:"version"`
	// Asleep is set while the member's app is stopped for want of use.
	Asleep bool `json:"asleep"`
	// Dozing says that its app has been started again, and is ready for the next request.
	Dozing bool `json:"dozing,omitempty"`

	StateBytes int64 `json:"state_bytes"`
	DiskBytes  int64 `json:"disk_bytes"`
	LogBytes   int64 `json:"log_bytes"`
	IndexBytes int64 `json:"index_bytes"`
	// IndexReady is set once the delta index covers the whole state.
	IndexReady bool `json:"index_ready"`
	// StandbyBytes is the page cache that a copy keeps filled, in case it becomes the primary.
	StandbyBytes int64 `json:"standby_bytes"`
	// DeltaFallbacks counts the deltas that did not decode, and were sent as plain bytes instead.
	DeltaFallbacks uint64 `json:"delta_fallbacks"`
	// Reader counts from when the copy was opened.
	Reader ReaderStats `json:"reader,omitzero"`
	// ReadsAtPrimary and LinearizableAtPrimary are as in [MemberStatus].
	ReadsAtPrimary        uint64 `json:"reads_at_primary,omitempty"`
	LinearizableAtPrimary uint64 `json:"linearizable_at_primary,omitempty"`

	// Overload is set while the member refuses requests for want of that.
	Overload Bottleneck `json:"overload,omitempty"`

	// The rest is known only to a primary, and counts from its start.
	BytesWritten uint64             `json:"bytes_written"`
	BytesShipped uint64             `json:"bytes_shipped"`
	Cuts         uint64             `json:"cuts"`
	Streams      int                `json:"streams,omitempty"`
	Connections  int                `json:"connections,omitempty"`
	UnquietCuts  uint64             `json:"unquiet_cuts"`
	Queued       int                `json:"queued_requests"`
	LedgerBytes  int64              `json:"ledger_bytes"`
	Lag          map[id.Node]uint64 `json:"lag,omitempty"`
	// Archive is nil unless the service has one.
	Archive *Archive `json:"archive,omitempty"`
	// Redundant is [Service.Redundant], as far as the primary can tell without asking.
	Redundant bool `json:"redundant,omitempty"`
}

// SlowDisk is the [Report.Unfit] of all the members on a node whose disk is very slow.
const SlowDisk = "its disk is very slow"

// Report is what one node knows of a service.
type Report struct {
	MemberStats
	// WouldArchive says that the member would archive the service if it led, and LacksArchiveStore that its node was
	// started without the cluster's store.
	WouldArchive      bool `json:"would_archive,omitempty"`
	LacksArchiveStore bool `json:"lacks_archive_store,omitempty"`
	Running           bool
	Group             driver.Status
	Plan              mover.Plan
	Release           id.Release
	Problem           string
	Warnings          []string
	Serving           bool
	// Stopped is set if the member's current release is stopped.
	Stopped                 bool `json:",omitempty"`
	CopiedBytes, TotalBytes int64
	// CacheBytes is set while a witness keeps a cache.
	CacheBytes int64 `json:",omitempty"`
	// BoundToSource names the source of a copy in transit that would not leave it if it became the primary.
	BoundToSource id.Node `json:",omitempty"`
	// ImageBytes is how much has come of an image that is on its way.
	ImageBytes int64 `json:",omitempty"`
	// AwaitsImages is set while a member that has just joined fetches the images of earlier releases.
	AwaitsImages bool `json:",omitempty"`
	// FailedStarts counts the failures in a row of an app that is not serving.
	FailedStarts int `json:",omitempty"`
	// LastVoters are whom to ask instead, if the node has left the group.
	LastVoters []id.Node
	// SetAside describes the data of other histories of the name that the node keeps, and SetAsideAt lists other nodes that may keep some.
	SetAside   []string
	SetAsideAt []id.Node
	// Recorded is what the node's mirror of the catalog says of the voters.
	Recorded catalog.Voting
	// Indexing is set while a copy is on its way, or its delta index is being built.
	Indexing bool
	// Alive lists the nodes that this one can reach.
	Alive []id.Node `json:",omitempty"`
	// FreeBytes is free on the node's disk, and RoomBytes what a copy of the service could have of it.
	FreeBytes, RoomBytes int64
	// NameLimitBytes is how much memory the names of the service's files could have there. Zero sets no limit.
	NameLimitBytes int64 `json:",omitempty"`
	// Site is where the node is now, which need not be where it joined the group.
	Site id.Site
	// Unfit says why the member should be replaced though it may be up, and LacksImage that its copy could not run the app, for want of that or of a mount.
	Unfit      string
	LacksImage bool
	Health     limp.Health `json:",omitzero"`
	// MissesImage is set if the node has no whole image of the current release, and no other has sent it one.
	MissesImage bool `json:",omitempty"`
	// Declines is set if the node is at its limit of open files or memory, or has a slow or failed disk, and so
	// takes no new members.
	Declines bool
	// ReceivedBytes counts all that has arrived of the member's copy, from the list of its files on.
	ReceivedBytes int64 `json:",omitempty"`
	// AwaitsPermit says that this copy, or a primary's next one, waits for those of other services.
	AwaitsPermit bool `json:",omitempty"`
	// CopyNeedsBytes, from a full copy, is the room that another node needs for one.
	CopyNeedsBytes int64
	RTTs           map[id.Node]time.Duration
	AppTimes       AppTimes  `json:",omitzero"`
	App            usage.App `json:",omitzero"`
}

// AppTimes is how long the primary's app last took at one member.
type AppTimes struct {
	// Start is until it was healthy, and Stop until it had exited in order.
	Start time.Duration `json:"start_ns,omitempty"`
	Stop  time.Duration `json:"stop_ns,omitempty"`
	// HeadStart is how much of its next start the app has made there already.
	HeadStart time.Duration `json:"head_start_ns,omitempty"`
}

func (r Report) knowsMoreThan(other Report) bool {
	if leads := r.Role == RolePrimary; leads != (other.Role == RolePrimary) {
		return leads
	}
	// A former member's term and log may be of any age, but its configuration is older than the group's.
	return cmp.Or(cmp.Compare(r.Group.ConfigurationIndex(), other.Group.ConfigurationIndex()), cmp.Compare(r.Group.Term, other.Group.Term), cmp.Compare(r.Group.Last, other.Group.Last)) > 0
}

// Ask returns one node's report.
func Ask(ctx context.Context, peers *peer.Mesh, node id.Node, service id.Service) (Report, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return peer.CallJSON[Report](ctx, peers, node, Method, service)
}

// ReaderStats describes the containers that answer reads from a copy.
type ReaderStats struct {
	Kind    spec.Readers // of the next container
	Running bool
	Version id.Version // that the running container shows

	Served, Refused             uint64
	Starts, Advances            uint64
	Restarts, Demotions, Failed uint64
	// Refusals divides Refused by reason.
	Refusals map[string]uint64
	// Unfit says what a container changed before it had given any answer, until another gives one.
	Unfit string `json:",omitempty"`
}
