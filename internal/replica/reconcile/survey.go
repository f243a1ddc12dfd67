package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/namememory"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// A node is asked about itself again after reportTTL, if it still matters. If
	// not, what it said is forgotten after reportMemory.
	reportTTL    = 3 * time.Second
	reportMemory = time.Minute
	// handoverReportTTL is shorter, for a transferee, and for a copy whose index a handover may be waiting for.
	handoverReportTTL = 500 * time.Millisecond
	// nearVoterPatience bounds a handover's wait for a copy that may never arrive.
	nearVoterPatience = 5 * time.Minute
	// awaitImageFor is how long a drain waits for the nearest copy to get the image, if another has it.
	awaitImageFor = 30 * time.Second
	// avoidFor is how long a node that is up, but declines members or whose member would not run, is passed over.
	avoidFor = time.Minute
	// avoidUnfitFor replaces that for one whose member was unfit, which took longer to find out.
	avoidUnfitFor = 10 * time.Minute
	// flappingRTT makes a node that comes and goes the last choice, so that it takes no vote merely because it is near.
	flappingRTT = time.Minute
	// A member is unfit after maxCrashes, each within steadyAfter of the last, or as many outages. Its own count does not outlast its process.
	maxCrashes, steadyAfter = 5, 30 * time.Second
)

// Facts is what a leader knows of its group without asking anybody.
type Facts struct {
	Self       id.Node
	Spec       *spec.Spec
	Plan       mover.Plan
	StateBytes int64
	NameBytes  int64
	LogFilling bool
	Members    []driver.MemberStatus
	// Key is set for an instance, whose spec has the same name as all the others'.
	Key string
	// Unfit has what each member last gave as its [status.Report.Unfit].
	Unfit map[id.Node]string
	// OutOfDisk lists the members that do not run, and whose disks are below the floor.
	OutOfDisk []id.Node
	// Flapping lists the nodes that keep becoming unreachable, members or not.
	Flapping []id.Node
	// Broken has the links from members that are broken, or lately were.
	Broken map[mover.Link]Breakage
	// Floor is the entry up to which logs may be truncated.
	Floor  id.Index
	Commit id.Index
	// CatalogConnected says that it is worth waiting for the catalog to record a voter.
	CatalogConnected bool
	// Nodes is the whole cluster.
	Nodes   []catalog.Node
	Revoked func(id.Node) bool
	// Health may be nil, if all nodes are calm.
	Health func(id.Node) limp.Health
	// Waits are those at this leader's primary.
	Waits limp.Waits
	// Warm, if set, is asked about a transferee, and reports whether its cache is ready. Asking makes it so.
	Warm  func(id.Node) bool
	Peers interface {
		Alive(id.Node) bool
		Distance(id.Node) time.Duration
	}
	// Asleep says that the service is not in use.
	Asleep bool
}

// Surveyor turns facts, and its memory of earlier ones, into what the mover needs to
// know. It does no I/O and reads no clock, and is not safe for concurrent use.
type Surveyor struct {
	// DownSince must be set, and should last for a whole term, even if the leader sleeps.
	DownSince map[id.Node]time.Time
	// AvoidUntil should last as long, or else a node whose member was unfit would be given another at the next waking.
	AvoidUntil map[id.Node]time.Time
	// Outages should last as long too.
	Outages map[id.Node]Outages

	laggingSince    map[id.Node]time.Time
	crashes         map[id.Node]crashes
	failures        []failure
	reports         map[id.Node]datedReport
	transferee      id.Node
	transfereeSince time.Time
	// nearVoterAwaited is since when [mover.Group.AwaitsNearVoter] has held, or zero.
	nearVoterAwaited time.Time
	// busySince is the same for [mover.Group.TransfereeBusy].
	busySince  time.Time
	commits    recentCommits
	pace       pace
	toll       limp.Toll
	ailments   map[id.Node]ailment
	relievedAt time.Time
}

// failure is a step that is passed over for a while.
type failure struct {
	step  mover.Step
	until time.Time
}

// crashes counts the times in a row that a member has soon come back under a new ID.
type crashes struct {
	member id.Member
	count  int
	last   time.Time
}

func (s *Surveyor) keepsCrashing(now time.Time, m driver.MemberStatus) bool {
	c, known := s.crashes[m.Node]
	if now.Sub(c.last) >= steadyAfter {
		c.count = 0
	}
	if known && c.member != m.ID {
		c.count, c.last = c.count+1, now
	}
	if s.crashes == nil {
		s.crashes = map[id.Node]crashes{}
	}
	c.member = m.ID
	s.crashes[m.Node] = c
	return c.count >= maxCrashes
}

// Outages counts the times in a row that a node has soon been unreachable again.
type Outages struct {
	count int
	// down says how it was last seen, which it has been since then. counted is set once that is an outage.
	down, counted bool
	since         time.Time
}

// comesAndGoes reports whether a node is lost again and again, each time too briefly to be replaced for good.
func (s *Surveyor) comesAndGoes(now time.Time, node id.Node, alive bool) bool {
	o, known := s.Outages[node]
	if alive && !known {
		return false
	}
	if !o.down && now.Sub(o.since) >= steadyAfter {
		o.count = 0
	}
	if o.down == alive {
		o.down, o.counted, o.since = !alive, false, now
	}
	if o.down && !o.counted && now.Sub(o.since) >= mover.ReplaceNearVoterAfter {
		o.count, o.counted = o.count+1, true
	}
	if s.Outages == nil {
		s.Outages = map[id.Node]Outages{}
	}
	s.Outages[node] = o
	return o.count >= maxCrashes
}

// FlapWatch finds the nodes that keep becoming unreachable from this one, whether or not it leads anything.
// The zero FlapWatch is ready to use.
type FlapWatch struct {
	surveyor Surveyor
	flapping atomic.Pointer[[]id.Node]
}

// Look must be called about once a second, by one goroutine.
func (w *FlapWatch) Look(now time.Time, nodes []catalog.Node, alive func(id.Node) bool) {
	var flapping []id.Node
	for _, n := range nodes {
		if w.surveyor.comesAndGoes(now, n.Name, alive(n.Name)) {
			flapping = append(flapping, n.Name)
		}
	}
	w.flapping.Store(&flapping)
}

// Flapping is [Facts.Flapping]. It is safe for concurrent use.
func (w *FlapWatch) Flapping() []id.Node { return *cmp.Or(w.flapping.Load(), new([]id.Node)) }

type datedReport struct {
	status.Report
	askedAt  time.Time
	answered bool
	// due is [recentCommits.due] as the node was asked.
	due          id.Index
	ofTransferee bool
	// hadImageAt is the last time that the node was not known to lack the image.
	hadImageAt time.Time
}

func (r datedReport) overdue(now time.Time) bool {
	age := now.Sub(r.askedAt)
	return age >= reportTTL || (r.Indexing || r.ofTransferee) && age >= handoverReportTTL
}

// Survey describes the group.
func (s *Surveyor) Survey(now time.Time, f Facts) mover.Group {
	g := mover.Group{F: f.Spec.F, MaxCopies: f.Spec.Copies, Primary: f.Self, Plan: f.Plan, LogFilling: f.LogFilling, CatalogDown: !f.CatalogConnected, Nodes: s.nodes(now, f)}
	for i := range g.Nodes {
		n := &g.Nodes[i]
		recorded := slices.ContainsFunc(f.Members, func(m driver.MemberStatus) bool { return m.Node == n.Name && m.Recorded })
		n.RTT, n.Unrecorded = f.Peers.Distance(n.Name), !recorded
		n.OutOfDisk = slices.Contains(f.OutOfDisk, n.Name)
		// No request gains if a sleeping service flees from strain, and the work strains the nodes that it flees to.
		if stays := f.Asleep && n.Voter && !s.ailments[n.Name].repairing; f.Health != nil && !stays {
			n.Health = f.Health(n.Name)
		}
		if r := s.reports[n.Name]; r.answered && now.Sub(r.askedAt) < reportMemory {
			hasMemory := namememory.FitsCopy(f.NameBytes, r.NameLimitBytes)
			n.NoRoom = !r.Group.HasCopy && (r.RoomBytes < diskspace.ForCopy(f.StateBytes) || !hasMemory)
			n.RefusesWrites = r.Running && diskspace.Room(diskspace.Write, r.FreeBytes, f.StateBytes) < 0
			n.BarelyFits = n.Voter && hasMemory && diskspace.BarelyFits(f.StateBytes, r.RoomBytes, r.LogBytes)
			n.LacksImage = r.askedAt.Sub(r.hadImageAt) >= awaitImageFor
		}
	}
	s.failures = slices.DeleteFunc(s.failures, func(f failure) bool { return !now.Before(f.until) })
	for _, failure := range s.failures {
		g.Failed = append(g.Failed, failure.step)
	}
	g.Broken = s.brokenLinks(now, f, g.Nodes)
	s.markUnfit(now, f, g.Nodes)
	markStranded(f, g)
	s.passOverUnfit(now, g)
	s.markLimping(now, f, g)
	g.Busy = s.pace.isBusy(now, f.Commit)
	if f.Health != nil {
		s.toll.Observe(now, f.Waits, g.QuorumTrip(), f.Health(f.Self).Strain)
		g.Toll = s.toll
	}
	s.describeTransferee(now, &g, f.Warm)
	g.LevelSites()
	for i := range g.Nodes {
		if n := &g.Nodes[i]; !n.Voter && slices.Contains(f.Flapping, n.Name) {
			n.RTT, n.TransfereeRTT = n.RTT+flappingRTT, n.TransfereeRTT+flappingRTT
		}
	}
	g.UseTightDisks()
	s.commits.add(now, f.Commit)
	s.noteBusyTransferee(now, &g)
	if !g.AwaitsNearVoter() {
		s.nearVoterAwaited = time.Time{}
	} else {
		s.nearVoterAwaited = cmp.Or(s.nearVoterAwaited, now)
		if now.Sub(s.nearVoterAwaited) < nearVoterPatience {
			s.transfereeSince = now // The time for arranging the voters begins once that one can be among them.
		}
	}
	return g
}

// nodes lists the members, and the nodes that could become one.
func (s *Surveyor) nodes(now time.Time, f Facts) []mover.Node {
	nodes := make([]mover.Node, 0, len(f.Nodes))
	for _, m := range f.Members {
		mayJoin := f.Peers.Alive(m.Node) && !s.reports[m.Node].Declines
		nodes = append(nodes, mover.Node{
			Name: m.Node, Site: m.Site, Down: s.downFor(now, m.Node, m.Up), Member: true, Voter: m.Voter || m.Returning,
			Full: m.Kind == driver.Full, HasCopy: m.HasCopy && m.Kind == driver.Full, CaughtUp: m.Up && m.CaughtUp && !m.Returning,
			Joining: m.Boot == 0 && mayJoin, Returning: m.Returning, BehindFloor: m.Match < f.Floor,
			Draining: f.Revoked(m.Node), // it will not be back
		})
	}
	for _, n := range f.Nodes {
		i := slices.IndexFunc(nodes, func(known mover.Node) bool { return known.Name == n.Name })
		if i >= 0 {
			nodes[i].Draining = n.Draining || !f.Spec.AllowsSite(n.Site)
		} else if f.Spec.AllowsSite(n.Site) {
			up := f.Peers.Alive(n.Name) && !now.Before(s.AvoidUntil[n.Name])
			nodes = append(nodes, mover.Node{
				Name: n.Name, Site: n.Site, Down: s.downFor(now, n.Name, up), Draining: n.Draining,
				Rank: mover.Rank(f.Spec.Name+f.Key, n.Name, n.Weight()),
			})
		}
	}
	return nodes
}

// markUnfit has members that are up, but of no use, replaced as if they were being drained. So each goes on
// doing what it can until another has taken its place, and none gives up a copy that the group needs.
func (s *Surveyor) markUnfit(now time.Time, f Facts, nodes []mover.Node) {
	lagging := s.holdingTheLogBack(now, f)
	flapping := 0
	for i, m := range f.Members {
		n := &nodes[i]
		site := PresentSite(f.Nodes, m)
		flaps := m.Node != f.Self && s.comesAndGoes(now, m.Node, f.Peers.Alive(m.Node))
		switch {
		case s.keepsCrashing(now, m):
			n.Unfit = "it keeps crashing"
		case site != m.Site && slices.ContainsFunc(f.Members, func(o driver.MemberStatus) bool { return o.Node != m.Node && PresentSite(f.Nodes, o) == site }):
			n.Unfit = fmt.Sprintf("it has moved to %s, where there is another member", site)
		case slices.Contains(lagging, m.Node):
			n.Unfit = "it does not keep up with the log, which is filling"
		case flaps && flapping < max(f.Spec.F, 1): // If more seem to, the fault may be here.
			n.Unfit, flapping = "it keeps becoming unreachable", flapping+1
		default:
			n.Unfit = f.Unfit[m.Node]
		}
		n.Draining = n.Draining || n.Unfit != ""
	}
}

// passOverUnfit keeps a new member from a node that says it would be unfit, unless the group is short of members.
func (s *Surveyor) passOverUnfit(now time.Time, g mover.Group) {
	for i, n := range g.Nodes {
		r := s.reports[n.Name]
		if unfit := r.Unfit != "" && now.Sub(r.askedAt) < reportMemory; unfit && !n.Member && g.Redundant() {
			g.Nodes[i].Unfit, g.Nodes[i].Draining = r.Unfit, true
		}
	}
}

// PresentSite returns where a member's node is now. The group goes by where it was when it joined, until it is told.
func PresentSite(nodes []catalog.Node, m driver.MemberStatus) id.Site {
	if i := slices.IndexFunc(nodes, func(n catalog.Node) bool { return n.Name == m.Node }); i >= 0 {
		return nodes[i].Site
	}
	return m.Site
}

// holdingTheLogBack returns the copies that have long lagged while the log was filling, and have not caught up since.
// They are at most f, or else writes that are too fast for any link would have the state copied everywhere.
func (s *Surveyor) holdingTheLogBack(now time.Time, f Facts) (nodes []id.Node) {
	before := s.laggingSince
	s.laggingSince = nil
	for _, m := range f.Members {
		since, known := before[m.Node]
		if !known {
			since = now
		}
		long := now.Sub(since) >= mover.ReplaceCopyAfter
		if m.Kind != driver.Full || m.Node == f.Self || m.CaughtUp && m.HasCopy || !long && (!f.LogFilling || !m.Up || !m.HasCopy) {
			continue
		}
		if s.laggingSince == nil {
			s.laggingSince = map[id.Node]time.Time{}
		}
		s.laggingSince[m.Node] = since
		if long {
			nodes = append(nodes, m.Node)
		}
	}
	slices.SortStableFunc(nodes, func(a, b id.Node) int { return before[a].Compare(before[b]) })
	return nodes[:min(len(nodes), f.Spec.F)]
}

func (s *Surveyor) describeTransferee(now time.Time, g *mover.Group, warm func(id.Node) bool) {
	transferee, ready := g.Transferee()
	if !ready {
		// One that lags for a moment does not begin its wait again.
		if transferee.Name != s.transferee {
			s.transferee = ""
		}
		return
	}
	r := s.reports[transferee.Name]
	if r.answered && !r.Group.HasCopy { // It is from before the copy, and would hold up a small move for seconds.
		r.ofTransferee = true
		s.reports[transferee.Name] = r
	}
	g.TransfereeCold = warm != nil && !warm(transferee.Name) || r.answered && (r.Indexing || r.LacksImage)
	if g.TransfereeCold || transferee.Name != s.transferee {
		s.transferee, s.transfereeSince = transferee.Name, now
	}
	g.TransfereeWaited = now.Sub(s.transfereeSince)
	for i := range g.Nodes {
		n := &g.Nodes[i]
		n.TransfereeRTT = r.RTTs[n.Name]
		if n.TransfereeRTT == 0 && n.Name != transferee.Name {
			n.TransfereeRTT = transferee.RTT + n.RTT // the most that it is likely to be
		}
	}
}

func (s *Surveyor) downFor(now time.Time, node id.Node, up bool) time.Duration {
	if up {
		delete(s.DownSince, node)
		return 0
	}
	if _, known := s.DownSince[node]; !known {
		s.DownSince[node] = now
	}
	return max(now.Sub(s.DownSince[node]), 1)
}

// ToAsk returns a node whose report is overdue and could change a step, if there is one.
func (s *Surveyor) ToAsk(now time.Time, g mover.Group, step mover.Step, alive func(id.Node) bool) (id.Node, bool) {
	transferee, handingOver := g.Transferee()
	for _, n := range g.Nodes {
		r := s.reports[n.Name]
		_, avoidedBefore := s.AvoidUntil[n.Name]
		matters := (step.Action == mover.AddCopy || step.Action == mover.AddWitness && avoidedBefore) && n.Name == step.Node.Name ||
			(step.Action == mover.Wait || handingOver && g.MayStay()) && n.Full && !n.HasCopy ||
			handingOver && n.Name == transferee.Name
		if matters && alive(n.Name) && r.overdue(now) {
			return n.Name, true
		}
	}
	return "", false
}

// Heard takes in the outcome of asking a node.
func (s *Surveyor) Heard(now time.Time, node id.Node, report status.Report, answered bool) {
	if s.reports == nil {
		s.reports = map[id.Node]datedReport{}
	}
	hadImageAt := now
	if last := s.reports[node]; report.LacksImage && last.LacksImage && now.Sub(last.askedAt) < 2*reportMemory {
		hadImageAt = last.hadImageAt
	}
	s.reports[node] = datedReport{report, now, answered, s.commits.due(), node == s.transferee, hadImageAt}
	if report.Declines {
		s.avoid(node, now.Add(avoidFor))
	}
}

// Removing keeps a node that is alive, but whose member would not run, from being chosen again at once.
func (s *Surveyor) Removing(now time.Time, n mover.Node, alive bool) {
	if n.Unfit != "" && n.Unfit != n.Health.Why { // A node that limps says by itself when it has recovered.
		s.avoid(n.Name, now.Add(avoidUnfitFor))
	} else if alive && n.Down >= mover.ReplaceLearnerAfter {
		s.avoid(n.Name, now.Add(avoidFor))
	} else if n.Down == 0 || n.Joining {
		delete(s.crashes, n.Name) // It is only not needed, so the new ID that it may be given later is no crash.
	}
}

func (s *Surveyor) avoid(node id.Node, until time.Time) {
	if s.AvoidUntil == nil {
		s.AvoidUntil = map[id.Node]time.Time{}
	}
	s.AvoidUntil[node] = until
}

// Failed has a step passed over for as long as it took to fail, so that other steps get at least half of the time.
func (s *Surveyor) Failed(now time.Time, step mover.Step, took time.Duration) {
	if step.Action == mover.HandOver { // Its tries are few, and a drain waits for them.
		took = 0
	}
	s.failures = append(s.failures, failure{step, now.Add(max(took, retryDelay))})
}

// Forget drops all that nodes have said, and all that is held against them.
func (s *Surveyor) Forget() {
	s.reports, s.crashes = nil, nil
	clear(s.AvoidUntil)
	clear(s.Outages)
}
