package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/reader"
)

// reportTimeout is how long a node that seems to be up may take to describe itself.
const reportTimeout = 3 * time.Second

// Role is what a member does for its group.
type Role string

// The roles.
const (
	RolePrimary Role = "primary"
	RoleBackup  Role = "backup"
	RoleWitness Role = "witness"
	// RoleCopying is a member that is to be a backup, and has no sound copy yet.
	RoleCopying Role = "copying"
)

// Place is a node and its site.
type Place struct {
	Node id.Node `json:"node"`
	Site id.Site `json:"site"`
}

// Status describes a service, as the members that could be reached see it.
type Status struct {
	Name        string         `json:"name"`
	Incarnation id.Incarnation `json:"incarnation"`
	// Primary is empty while there is none.
	Primary Place      `json:"primary"`
	Version id.Version `json:"version"`
	// Release is the one that is serving.
	Release id.Release     `json:"release"`
	Members []MemberStatus `json:"members"`
	// Redundant is set while the service could lose f members.
	Redundant bool `json:"redundant"`
	// Problem says why the service does not answer, or not with full redundancy.
	Problem string `json:"problem,omitempty"`
	// Asleep is set while the service is idle, and its app is stopped until the next request.
	Asleep bool `json:"asleep"`
	// Plan is the change that an operator or the planner asked for, until it is done.
	Plan mover.Plan `json:"plan,omitzero"`

	StateBytes int64 `json:"state_bytes"`
	// BytesWritten is what the app has changed under the present primary, and
	// BytesShipped the entries that this became.
	BytesWritten uint64 `json:"bytes_written"`
	BytesShipped uint64 `json:"bytes_shipped"`
}

// MemberStatus describes one member.
type MemberStatus struct {
	Node  id.Node `json:"node"`
	Site  id.Site `json:"site"`
	Role  Role    `json:"role"`
	Voter bool    `json:"voter"`
	// Version is that of its copy. For a witness it is an estimate of where its log ends.
	Version id.Version `json:"version"`
	Up      bool       `json:"up"`
	// Lag counts the committed entries that its log lacks.
	Lag     uint64 `json:"lag"`
	Problem string `json:"problem,omitempty"`
	// CopiedBytes of TotalBytes have arrived, while it is copying.
	CopiedBytes int64 `json:"copied_bytes,omitempty"`
	TotalBytes  int64 `json:"total_bytes,omitempty"`
}

// MemberStats are the figures of one of this node's members.
type MemberStats struct {
	Service id.Service `json:"service"`
	// Role is empty while the node is not in the group.
	Role    Role       `json:"role"`
	Version id.Version `json:"version"`
	// Asleep is set while the member's app is stopped for want of use.
	Asleep bool `json:"asleep"`

	StateBytes int64 `json:"state_bytes"`
	DiskBytes  int64 `json:"disk_bytes"`
	LogBytes   int64 `json:"log_bytes"`
	IndexBytes int64 `json:"index_bytes"`
	// IndexReady is set once the delta index covers the whole state.
	IndexReady bool `json:"index_ready"`
	// DeltaFallbacks counts the deltas that did not decode, and were sent as plain bytes instead.
	DeltaFallbacks uint64 `json:"delta_fallbacks"`
	// Reader counts from when the copy was opened.
	Reader reader.Stats `json:"reader,omitzero"`

	// The rest is known only to a primary, and counts from its start.
	BytesWritten uint64             `json:"bytes_written"`
	BytesShipped uint64             `json:"bytes_shipped"`
	Cuts         uint64             `json:"cuts"`
	UnquietCuts  uint64             `json:"unquiet_cuts"`
	LedgerBytes  int64              `json:"ledger_bytes"`
	Lag          map[id.Node]uint64 `json:"lag,omitempty"`
	// Redundant is [Status.Redundant], as far as the primary can tell without asking.
	Redundant bool `json:"redundant,omitempty"`
}

// report is what one node knows of a service.
type report struct {
	MemberStats
	Running                 bool
	Group                   driver.Status
	Plan                    mover.Plan
	Release                 id.Release
	Problem                 string
	Serving                 bool
	CopiedBytes, TotalBytes int64
	// Indexing is set while a copy is on its way, or its delta index is being built.
	Indexing bool
	// FreeBytes is free on the node's disk, and RoomBytes what a copy of the service could have of it.
	FreeBytes, RoomBytes int64
	RTTs                 map[id.Node]time.Duration
}

// Stats returns the figures of this node's members.
func (h *Host) Stats() []MemberStats {
	var all []MemberStats
	for _, m := range h.allMembers() {
		if r := m.report(); r.Role != "" {
			all = append(all, r.MemberStats)
		}
	}
	return all
}

func (h *Host) report(_ context.Context, service id.Service) (r report, err error) {
	if m := h.member(service); m != nil {
		r = m.report()
	}
	r.FreeBytes, r.RoomBytes, r.RTTs = h.freeBytes(), h.roomFor(service), map[id.Node]time.Duration{}
	for _, n := range h.Catalog.Nodes() {
		r.RTTs[n.Name] = h.Peers.RTT(n.Name)
	}
	return r, nil
}

func (m *member) report() (r report) {
	r.Service = m.id
	s := m.stay.Load()
	if s == nil {
		if failure := m.failure.Load(); failure != nil {
			r.Problem = (*failure).Error()
		}
		return r
	}
	r.Running, r.Group = true, s.driver.Status()
	r.Problem, r.LogBytes = r.Group.Problem, r.Group.LogBytes
	r.Role = roleOf(r.Group.Kind, r.Group.HasCopy)
	r.Indexing = r.Role == RoleCopying
	r.Asleep = !m.wakefulness.awake.Load()
	if l := s.machine.shelf.label.Load(); l != nil {
		r.Version, r.StateBytes, r.DiskBytes = l.stats.Version, l.stats.StateBytes, l.stats.DiskBytes
	} else if store := s.machine.store.Load(); store != nil {
		stats := store.volume.Stats()
		r.Version, r.StateBytes, r.DiskBytes = stats.Version, stats.StateBytes, stats.DiskBytes
		codec := store.encoder.Stats()
		r.Indexing = store.indexing.Load()
		r.IndexBytes, r.IndexReady, r.DeltaFallbacks = codec.IndexBytes, codec.IndexReady, codec.Fallbacks
		r.Reader, r.Release = store.reader.Stats(), store.edition.Load().current.Number
	}
	if p := s.machine.progress.Load(); p != nil {
		r.CopiedBytes, r.TotalBytes = p.DoneBytes, p.TotalBytes
	}
	if s.machine.office.Load() != nil {
		s.describeLead(&r)
	}
	return r
}

func (s *stay) describeLead(r *report) {
	r.Role, r.Plan, r.Lag = RolePrimary, s.machine.plan(), map[id.Node]uint64{}
	voters, copies, f := 0, 0, s.member.spec().F
	for _, m := range r.Group.Members {
		r.Lag[m.Node] = uint64(r.Group.Commit - min(m.Match, r.Group.Commit))
		if m.Up && m.Voter && m.CaughtUp {
			if voters++; m.Kind == driver.Full && m.HasCopy {
				copies++
			}
		}
	}
	r.Redundant = voters > 2*f && copies > f
	p := s.machine.tenure.Load().current()
	if r.Asleep = r.Asleep && p == nil; r.Asleep {
		r.Serving, r.Problem = true, ""
		return
	}
	if r.Problem = "the app is starting"; p == nil {
		return
	}
	stats := p.Stats()
	r.BytesWritten, r.BytesShipped, r.LedgerBytes = stats.BytesWritten, stats.BytesShipped, stats.LedgerBytes
	r.Cuts, r.UnquietCuts, r.Serving = stats.Cuts, stats.UnquietCuts, stats.Healthy
	if err := s.room.forWrite(0); err != nil {
		r.Problem = "writes are refused: " + err.Error()
	} else if stats.AppError != nil {
		r.Problem = stats.AppError.Error()
	} else if stats.Healthy {
		r.Problem = ""
	}
}

func roleOf(kind driver.Kind, hasCopy bool) Role {
	switch {
	case kind == driver.Witness:
		return RoleWitness
	case kind == driver.Full && hasCopy:
		return RoleBackup
	case kind == driver.Full:
		return RoleCopying
	}
	return ""
}

func (h *Host) askReport(ctx context.Context, node id.Node, service id.Service) (report, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return peer.CallJSON[report](ctx, h.Peers, node, methodReport, service)
}

// census is the reports of all the members of a service that could be reached.
type census struct {
	record  catalog.Service
	asked   []id.Node
	reports map[id.Node]report
	// best is the node that knows most: the primary, if there is one.
	best id.Node
}

// takeCensus starts from the catalog's hints, and follows the rosters that it is shown.
func (h *Host) takeCensus(ctx context.Context, name string) (*census, error) {
	record, ok := h.Catalog.Service(name)
	if !ok || record.State == catalog.Deleted {
		return nil, fmt.Errorf("%w: %s", catalog.ErrUnknownService, name)
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	c := &census{record: record, reports: map[id.Node]report{}}
	for next := append([]id.Node{h.Self}, record.Members...); len(next) > 0; {
		slices.Sort(next)
		next = slices.Compact(next)
		c.asked = append(c.asked, next...)
		replies := askAll[report](ctx, h, next, methodReport, record.ID)
		next = nil
		for _, r := range replies {
			if r.err == nil {
				c.add(r.node, r.value)
				next = append(next, nodesOf(r.value.Group)...)
			}
		}
		next = slices.DeleteFunc(next, func(n id.Node) bool { return slices.Contains(c.asked, n) })
	}
	return c, nil
}

func (c *census) add(node id.Node, r report) {
	c.reports[node] = r
	if len(r.Group.Members) > 0 && (c.best == "" || r.knowsMoreThan(c.reports[c.best])) {
		c.best = node
	}
}

func (r report) knowsMoreThan(other report) bool {
	if leads := r.Role == RolePrimary; leads != (other.Role == RolePrimary) {
		return leads
	}
	return cmp.Or(cmp.Compare(r.Group.Term, other.Group.Term), cmp.Compare(r.Group.Last, other.Group.Last)) > 0
}

// primary returns the primary's node, or why there is none.
func (c *census) primary() (id.Node, error) {
	if c.reports[c.best].Role != RolePrimary {
		return "", fmt.Errorf("%s has no primary: %s", c.record.ID.Name, c.whyNoPrimary())
	}
	return c.best, nil
}

func (c *census) whyNoPrimary() string {
	for _, node := range c.asked {
		if r := c.reports[node]; r.Group.Stuck {
			return r.Problem + "; if the missing members cannot come back, see `driftwell recover`"
		}
	}
	if c.best == "" {
		return "no member that knows the group can be reached; if none can come back, see `driftwell recover`"
	}
	return cmp.Or(c.reports[c.best].Problem, "an election is under way")
}

// Status describes the service of that name. It works on any node.
func (h *Host) Status(ctx context.Context, name string) (Status, error) {
	c, err := h.takeCensus(ctx, name)
	if err != nil {
		return Status{}, err
	}
	return c.status(), nil
}

func (c *census) status() Status {
	best, f := c.reports[c.best], c.record.Spec.F
	status := Status{
		Name: c.record.ID.Name, Incarnation: c.record.ID.Incarnation, Members: []MemberStatus{}, Plan: best.Plan, Release: c.record.Release,
		Problem: best.Problem, Asleep: best.Asleep && best.Role == RolePrimary, BytesWritten: best.BytesWritten, BytesShipped: best.BytesShipped,
	}
	for _, r := range c.reports {
		status.Version, status.StateBytes = max(status.Version, r.Version), max(status.StateBytes, r.StateBytes)
		status.Release = max(status.Release, r.Release)
	}
	voters, copies := 0, 0
	for _, m := range best.Group.Members {
		member := c.memberStatus(m, status.Version)
		status.Members = append(status.Members, member)
		if member.Role == RolePrimary {
			status.Primary = Place{m.Node, m.Site}
		}
		// A witness that is being given a copy keeps the log as before, and so still counts as a voter.
		if member.Up && m.Voter && (m.CaughtUp || member.Role == RoleCopying) && c.reports[m.Node].Group.Admitted {
			voters++
			if member.Role == RolePrimary || member.Role == RoleBackup {
				copies++
			}
		}
	}
	slices.SortFunc(status.Members, func(a, b MemberStatus) int { return cmp.Compare(a.Node, b.Node) })
	status.Redundant = voters > 2*f && copies > f
	if best.Role != RolePrimary {
		status.Problem = c.whyNoPrimary()
	} else if status.Problem == "" && !status.Redundant {
		status.Problem = fmt.Sprintf("redundancy is reduced: %d of %d voters and %d of %d full copies are working", voters, 2*f+1, copies, f+1)
	}
	return status
}

func (c *census) memberStatus(m driver.MemberStatus, newest id.Version) MemberStatus {
	r, lag := c.reports[m.Node], c.reports[c.best].Lag[m.Node]
	status := MemberStatus{
		Node: m.Node, Site: m.Site, Voter: m.Voter, Version: r.Version, Up: r.Running, Lag: lag, Problem: r.Problem,
		Role: roleOf(m.Kind, r.Group.HasCopy || !r.Running && (m.HasCopy || m.Voter || m.Keeper)), CopiedBytes: r.CopiedBytes, TotalBytes: r.TotalBytes,
	}
	if m.Node == c.best && r.Role == RolePrimary {
		status.Role = RolePrimary
	}
	if status.Role == RoleWitness && r.Running || !r.Running && lag > 0 {
		status.Version = newest - min(id.Version(lag), newest)
	}
	return status
}
