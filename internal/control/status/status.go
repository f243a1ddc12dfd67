package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// AppStarting is the Problem of a service whose app is not healthy yet, and has not failed.
const AppStarting = "the app is starting"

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

// RoleOf returns the role of a member that does not lead, or none for a node outside the group.
func RoleOf(kind driver.Kind, hasCopy bool) Role {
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

// Place is a node and its site.
type Place struct {
	Node id.Node `json:"node"`
	Site id.Site `json:"site"`
}

// Service describes a service, as the members that could be reached see it.
type Service struct {
	Name        string         `json:"name"`
	Incarnation id.Incarnation `json:"incarnation"`
	// Primary is empty while there is none.
	Primary Place      `json:"primary"`
	Version id.Version `json:"version"`
	// Release is the one that is serving.
	Release id.Release     `json:"release"`
	Members []MemberStatus `json:"members"`
	// Sidecars names the containers that run beside the app. Problem says so if one of them has failed.
	Sidecars []string `json:"sidecars,omitempty"`
	Ports    []Port   `json:"ports,omitempty"`
	// Connections counts those that are open to the spec's `ports`.
	Connections int `json:"connections,omitempty"`
	// Readers is the kind that the spec asks for.
	Readers spec.Readers `json:"readers,omitempty"`
	// SetAsideAt lists the nodes that keep a copy or a log with writes that the service may lack. Warnings has the details.
	SetAsideAt []id.Node `json:"set_aside_at,omitempty"`
	// Redundant is set while the service could lose f sites.
	Redundant bool `json:"redundant"`
	// Problem says why the service does not answer, or not with full redundancy.
	Problem string `json:"problem,omitempty"`
	// Warnings are what the tenant should act on, each with the next step.
	Warnings []string `json:"warnings,omitempty"`
	// ImageDamaged is set while the primary, or for want of one some member, has found no whole image on any node. A deploy then sends it again.
	ImageDamaged bool `json:"image_damaged,omitempty"`
	// Asleep is set while the service is idle, and its app is stopped until the next request.
	Asleep bool `json:"asleep"`
	// Dozing says that its app has been started again, and is ready for the next request.
	Dozing bool `json:"dozing,omitempty"`
	// Stopped is set from `driftwell stop` until the service is started again.
	Stopped bool `json:"stopped,omitempty"`
	// Archive is nil unless the service has one, and a primary.
	Archive *Archive `json:"archive,omitempty"`
	// Instances is nil unless the service has any. All else then concerns only its own group.
	Instances *Instances `json:"instances,omitempty"`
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
	// LacksImages is set while it is still trying to fetch the image of a release.
	LacksImages bool `json:"lacks_images,omitempty"`
	// Overload is set while it refuses requests for want of that.
	Overload Bottleneck `json:"overload,omitempty"`
	// CopiedBytes of TotalBytes have arrived, while it is copying.
	CopiedBytes int64 `json:"copied_bytes,omitempty"`
	TotalBytes  int64 `json:"total_bytes,omitempty"`
	// CacheBytes is set while a witness keeps a cache.
	CacheBytes int64 `json:"cache_bytes,omitempty"`
	// ReadsAnswered counts the reads that its reader has answered since the copy was opened,
	// and ReadsRefused, by reason, those that had to go elsewhere.
	ReadsAnswered uint64            `json:"reads_answered,omitempty"`
	ReadsRefused  map[string]uint64 `json:"reads_refused,omitempty"`
	// ReadsAtPrimary counts those that its primary's own app has answered in that time, of which LinearizableAtPrimary were at that level.
	ReadsAtPrimary        uint64   `json:"reads_at_primary,omitempty"`
	LinearizableAtPrimary uint64   `json:"linearizable_at_primary,omitempty"`
	AppTimes              AppTimes `json:"app_times,omitzero"`
	// App is what the service's containers use at its node.
	App usage.App `json:"app,omitzero"`
}

// Member returns the member at a node, or the zero value.
func (s Service) Member(node id.Node) MemberStatus {
	if i := slices.IndexFunc(s.Members, func(m MemberStatus) bool { return m.Node == node }); i >= 0 {
		return s.Members[i]
	}
	return MemberStatus{}
}

// readerWarnings has one if the spec rules its own readers out, or they are stopped for changing files.
// They all run one app, so one speaks for all.
func (c *Reports) readerWarnings() []string {
	if notice := c.Record.Spec.ReadersNotice(); notice != "" {
		return []string{notice}
	}
	for _, node := range slices.Sorted(slices.Values(c.Asked)) {
		if change := c.Reports[node].Reader.Unfit; change != "" {
			return []string{fmt.Sprintf("The reader at %s was stopped before it had answered, because %s. "+
				"The primary answers in its place. Run `driftwell check`, which says what the spec needs.", node, change)}
		}
	}
	return nil
}

// Status sums up the reports.
func (c *Reports) Status() Service {
	best, f := c.Reports[c.Best], c.Record.Spec.F
	status := Service{
		Name: c.Record.ID.Name, Incarnation: c.Record.ID.Incarnation, Members: []MemberStatus{}, Plan: best.Plan, Release: c.Record.Release,
		Dozing:  best.Dozing,
		Problem: best.Problem, Asleep: best.Asleep && best.Role == RolePrimary, BytesWritten: best.BytesWritten, BytesShipped: best.BytesShipped,
		Connections: best.Connections,
		Warnings:    best.Warnings, Readers: c.Record.Spec.ReaderKind(),
		Archive: best.Archive, Stopped: best.Stopped,
	}
	for _, sidecar := range c.Record.Spec.Sidecars {
		status.Sidecars = append(status.Sidecars, sidecar.Name)
	}
	for _, r := range c.Reports {
		status.Version, status.StateBytes = max(status.Version, r.Version), max(status.StateBytes, r.StateBytes)
		status.Release = max(status.Release, r.Release)
		status.ImageDamaged = status.ImageDamaged || r.MissesImage && (r.Role == RolePrimary || best.Role != RolePrimary)
	}
	for _, node := range slices.Sorted(slices.Values(c.Asked)) {
		if notices := c.Reports[node].SetAside; len(notices) > 0 {
			status.Warnings, status.SetAsideAt = append(status.Warnings, notices...), append(status.SetAsideAt, node)
		}
	}
	status.Warnings = append(status.Warnings, c.readerWarnings()...)
	c.noteHaltedArchive(&status)
	if status.ImageDamaged {
		status.Warnings = append(status.Warnings, "The app's image is damaged, and no node has sent a sound one. Deploy it again.")
	}
	voterSites, copySites := map[id.Site]int{}, map[id.Site]bool{} // What is at one site may be lost together.
	for _, m := range best.Group.Members {
		member := c.memberStatus(m, status.Version)
		member.LacksImages = c.Reports[m.Node].AwaitsImages || c.Reports[m.Node].LacksImage
		status.Members = append(status.Members, member)
		if member.Overload != "" {
			status.Warnings = append(status.Warnings, fmt.Sprintf("Overloaded: %s is refusing requests, because %s.", m.Node, member.Overload.Advice()))
		}
		if why := c.Reports[m.Node].Unfit; why != "" {
			status.Warnings = append(status.Warnings, fmt.Sprintf("Unfit: %s is replaced if another node can take its place, because %s.", m.Node, why))
		}
		if why := c.Reports[m.Node].Health.Why; why != "" {
			warning := fmt.Sprintf("Limping: %s gives up its work where another node would do better, because %s.", m.Node, why)
			status.Warnings = append(status.Warnings, warning)
		}
		if member.Role == RolePrimary {
			status.Primary = Place{m.Node, member.Site}
		}
		// A witness that is being given a copy keeps the log as before, and so still counts as a voter.
		keepsLog := m.CaughtUp && !m.Behind || member.Role == RoleCopying
		votes := m.Voter && !m.Uninformed && c.Reports[m.Node].Group.Admitted
		// One whose disk is full, or that keeps failing, would leave just when it was needed.
		unfit := c.Reports[m.Node].Unfit
		isSound := unfit == "" || unfit == SlowDisk || c.Reports[m.Node].LacksImage
		if member.Up && votes && keepsLog && isSound {
			voterSites[member.Site]++
			if (member.Role == RolePrimary || member.Role == RoleBackup) && !c.Reports[m.Node].LacksImage {
				copySites[member.Site] = true
			}
		}
	}
	voters, copies := len(voterSites), len(copySites)
	slices.SortFunc(status.Members, func(a, b MemberStatus) int { return cmp.Compare(a.Node, b.Node) })
	status.Redundant = mover.QuorumSurvives(f, best.Group.Voters(), voterSites) && copies > f
	if best.Role != RolePrimary {
		status.Problem = c.WhyNoPrimary()
	} else if status.Problem == "" && !status.Redundant && voters > 2*f && copies > f {
		status.Problem = fmt.Sprintf("redundancy is reduced until a change of voters has finished: of its %d voters, too few would be left after the loss of %d of their sites", best.Group.Voters(), f)
	} else if status.Problem == "" && !status.Redundant {
		status.Problem = fmt.Sprintf("redundancy is reduced: %d of %d voters and %d of %d full copies are working", voters, 2*f+1, copies, f+1)
	}
	if best.Role == RolePrimary && best.Release != 0 && best.Release < c.Record.Release {
		status.Release, status.Redundant, status.Problem = best.Release, false, WentBack(status.Name, best.Release, c.Record.Release)
	}
	for _, m := range status.Members {
		if c.Reports[m.Node].AwaitsImages {
			status.Redundant, status.Problem = false, cmp.Or(status.Problem, string(m.Node)+" is fetching the images that a rollback would need")
		}
	}
	if from, to, broken := c.brokenLink(status.Members); broken && status.Redundant && f > 0 {
		status.Redundant, status.Problem = false, cmp.Or(status.Problem, fmt.Sprintf("redundancy is reduced: %s cannot reach %s, whose vote it may need", from, to))
	}
	return status
}

// brokenLink finds a voter with a copy, which may have to lead, and another voter that is up but out of its reach.
func (c *Reports) brokenLink(members []MemberStatus) (from, to id.Node, broken bool) {
	for _, m := range members {
		r := c.Reports[m.Node]
		if !m.Voter || m.Role != RolePrimary && m.Role != RoleBackup {
			continue
		}
		for _, other := range members {
			if _, known := r.RTTs[other.Node]; known && other.Voter && other.Up && !slices.Contains(r.Alive, other.Node) {
				return m.Node, other.Node, true
			}
		}
	}
	return "", "", false
}

func (c *Reports) memberStatus(m driver.MemberStatus, newest id.Version) MemberStatus {
	r, lag := c.Reports[m.Node], c.Reports[c.Best].Lag[m.Node]
	status := MemberStatus{
		Node: m.Node, Site: cmp.Or(r.Site, m.Site), Voter: m.Voter, Version: r.Version, Up: r.Running, Lag: lag, Problem: r.Problem,
		Role: RoleOf(m.Kind, r.Group.HasCopy || !r.Running && (m.HasCopy || m.Voter || m.Checkpointed)), CopiedBytes: r.CopiedBytes, TotalBytes: r.TotalBytes,
		ReadsAnswered: r.Reader.Served, ReadsRefused: r.Reader.Refusals, Overload: r.Overload,
		ReadsAtPrimary: r.ReadsAtPrimary, LinearizableAtPrimary: r.LinearizableAtPrimary, AppTimes: r.AppTimes,
		App: r.App, CacheBytes: r.CacheBytes,
	}
	if m.Node == c.Best && r.Role == RolePrimary {
		status.Role = RolePrimary
	}
	if status.Role == RoleWitness && r.Running || !r.Running && lag > 0 {
		status.Version = newest - min(id.Version(lag), newest)
	}
	return status
}
