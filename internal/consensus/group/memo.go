package group

// A member whose process dies while its machine runs on may come back under its old ID, and so needs no quorum of
// the others. It has to show two things (I8).
//
// Its disk is as its last run left it. The log's memo shows that: see [wal.MemoFile]. But a run may have found an old
// disk, and left it so. Therefore the memo names an ID only if the run held it, and had on its disk all that it must.
//
// No other machine has run as this member since, on a copy of the disk. Such a run gets the ID only by a recovery,
// in which every voter hears from it, or by proof of a clean stop, in which the holders do. It gets a new
// ID only by a change of the members. So each voter keeps, in its own memo, the last run that it has heard of every
// other member, for as long as tenure.go allows. The member resumes once f other voters say that its memo
// lists that run. For an old disk to pass, those f would have to be old too. A voter that has forgotten says no.
//
// A clean stop changes none of that, for as long as its claim is in the memo and not on the disk: see claim.go.
//
// A copy that never had the ID may still have answered another member, and the original would not know of that. So a
// run that may recover tells all voters which runs have answered it, and a run that resumes drops its unused proofs.
// It forgets the runs that left them too, if those may have a claim on their disks beside their memos.

import (
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// maxMemoRuns is how many runs in a row a voter may miss, and still recognise the next.
	maxMemoRuns = 16
	// maxLearnersHeard keeps a memo within the size that the log allows.
	maxLearnersHeard = 8
	// maxIntroductions is about ten seconds' worth. They begin again when the other voter restarts or reconnects.
	maxIntroductions = 8
)

// memo is what a run leaves for the next one on the same machine.
type memo struct {
	member        id.Member // zero unless the next run may resume
	restartedIn   id.Term   // the term of the last restart that a run knew of while it held that ID
	restartAfter  id.Term
	losslessAfter id.Term // the same, if that restart has undone nothing
	runs          []Boot  // that have had this memo and have spoken, oldest first
	heard         map[id.Member]Boot
	claim         claim // of the last clean stop, until a run takes it
	// holders is set only in a memo of 0.4.0 or earlier, which left a claim on the disk beside it. A copy of that disk
	// may have used the proof, and only its holders would know. So no other voter's recognition counts.
	holders []id.Node
}

// giveUpID keeps the next run from resuming by this memo.
func (m *memo) giveUpID() { m.member, m.claim, m.holders = 0, claim{}, nil }

func (m *memo) code(c wire.Codec) {
	wire.Number(c, &m.member)
	wire.Number(c, &m.restartedIn)
	wire.Number(c, &m.restartAfter)
	codeRuns(c, &m.runs)
	voters := slices.Sorted(maps.Keys(m.heard))
	wire.List(c, &voters, func(voter *id.Member) {
		wire.Number(c, voter)
		run := m.heard[*voter]
		wire.Number(c, &run)
		if c.R != nil {
			m.heard[*voter] = run
		}
	})
	codeTaggedNodes(c, 1, &m.holders)
	wire.TaggedNumber(c, 2, &m.losslessAfter)
	c.TaggedRecord(3, m.claim.boot != 0, m.claim.code)
	c.EndTagged()
}

func codeRuns(c wire.Codec, runs *[]Boot) {
	wire.List(c, runs, func(run *Boot) { wire.Number(c, run) })
}

// memory is a run's memo, and what it needs to keep that true.
type memory struct {
	memo
	// resuming is set from the start of a run that has found a memo, until it has an ID or gives up.
	resuming bool
	// soundAt is the change to the log that makes the disk worthy of this run's ID, or zero if that is yet to come.
	soundAt       uint64
	introductions map[id.Node]*introductions
}

func newMemory(run Boot) memory {
	return memory{
		memo:          memo{runs: []Boot{run}, heard: map[id.Member]Boot{}},
		introductions: map[id.Node]*introductions{},
	}
}

// introductions is how far a run has got in making itself known to another voter.
type introductions struct {
	resend retry
	left   int
}

// loadMemo comes before the run has written or sent anything.
func (g *Group) loadMemo() {
	m := &g.memory
	found := memo{heard: map[id.Member]Boot{}}
	sound := !g.damaged && !g.lost && !g.removed && !g.forked
	if sound && decode(g.log.Memo(), &found) == nil {
		m.heard = found.heard
		m.resuming = found.member != 0
		if m.resuming {
			m.member, m.restartedIn, m.runs = found.member, found.restartedIn, found.runs
			m.claim, m.holders, g.restartAfter = found.claim, found.holders, found.restartAfter
			m.losslessAfter = found.losslessAfter
			if found.losslessAfter != found.restartAfter {
				g.doubtfulAfter = found.restartAfter
			}
		}
	}
	g.storeMemo()
}

// listRun precedes a run's first hello. One that never speaks takes no place, so a crash loop displaces no other.
func (g *Group) listRun() {
	if m := &g.memory; !slices.Contains(m.runs, g.options.Boot) {
		m.runs = append(m.runs[max(len(m.runs)+1-maxMemoRuns, 0):], g.options.Boot)
		g.storeMemo()
	}
}

// storeMemo follows each change to the memo at once, so the change precedes any message or write that rests on it.
func (g *Group) storeMemo() {
	var stored []byte
	if g.err == nil {
		g.memory.restartAfter = g.restartAfter
		stored = encode(&g.memory.memo)
	}
	if err := g.log.SetMemo(stored); err != nil && g.err == nil {
		g.err = err
	}
}

// endMemo keeps the next run from resuming, unless this one comes to hold an ID again.
func (g *Group) endMemo() {
	m := &g.memory
	if m.resuming {
		m.resuming, m.runs = false, []Boot{g.options.Boot}
		g.rejoin.resend.reset() // to ask for a new ID
		g.rejoin.previous = nil // This round's hellos have named no reporters.
	}
	m.giveUpID()
	m.soundAt = 0
	g.storeMemo()
}

// forgetRuns makes this member say no to every memo, until the other voters have introduced themselves again.
func (g *Group) forgetRuns() {
	clear(g.memory.heard)
	clear(g.memory.introductions)
	g.storeMemo()
}

// forgetRun is forgetRuns for one voter.
func (g *Group) forgetRun(voter *Member) {
	delete(g.memory.heard, voter.ID)
	delete(g.memory.introductions, voter.Node)
	g.storeMemo()
}

// advanceMemo lets the next run resume, once this one has an ID and its disk has all that goes with that.
func (g *Group) advanceMemo() {
	m := &g.memory
	if g.self == 0 || g.belowMinLog() || g.configuration.F == 0 {
		return
	}
	if m.soundAt == 0 {
		m.soundAt = g.written
	}
	restartedIn := g.newest().Restarts.Latest().Term
	current := m.member == g.self && m.restartedIn == restartedIn && m.restartAfter == g.restartAfter
	var losslessAfter id.Term
	if g.mayCallLossless() {
		losslessAfter = g.restartAfter
	}
	if current = current && m.losslessAfter == losslessAfter; !current && g.synced >= m.soundAt {
		m.member, m.restartedIn, m.losslessAfter = g.self, restartedIn, losslessAfter
		g.storeMemo()
	}
	g.advanceIntroductions()
}

// advanceIntroductions makes this run known to the voters, and every member's known to a voter. Hellos do not
// suffice, since a voter may have been away for them, or have had no vote.
func (g *Group) advanceIntroductions() {
	if g.voteIsChanging(g.options.Self) {
		return
	}
	votes := g.configuration.isVoter(g.self)
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		if matters := (votes || m.Voter) && m.Boot != 0; !matters || m.ID == g.self || !g.keepsID(m.ID) {
			continue
		}
		sent := g.memory.introductions[m.Node]
		if sent == nil {
			sent = &introductions{left: maxIntroductions}
			g.memory.introductions[m.Node] = sent
		}
		if sent.left > 0 && g.alive(m.Node) && g.retryDue(&sent.resend, g.options.Peers.RTT(m.Node)) {
			sent.left--
			g.send(m.contact(), &introduction{boot: g.options.Boot})
		}
	}
}

func (g *Group) onIntroduction(b *introduction) {
	m := g.configuration.On(g.sender.node)
	if g.self == 0 || m == nil || m.ID != g.sender.id {
		return
	}
	if g.speaksFor(m) {
		g.noteRun(m, b.boot)
	}
	if b.answers == 0 {
		g.send(g.sender, &introduction{boot: g.options.Boot, answers: b.boot})
	} else if sent := g.memory.introductions[m.Node]; sent != nil && b.answers == g.options.Boot {
		sent.left = 0
	}
}

func (g *Group) noteRun(m *Member, run Boot) {
	last, heard := g.memory.heard[m.ID]
	fits := heard || m.Voter || len(g.memory.heard) < maxLearnersHeard
	if fits && last != run {
		g.memory.heard[m.ID] = run
		g.storeMemo()
	}
}

// recognises reports whether the last run that this member has heard of the sender's node is in the sender's memo.
// It does not note a run that it refuses, or that run's next hello would pass.
func (g *Group) recognises(h *hello) bool {
	m := g.configuration.On(g.sender.node)
	if !g.speaksFor(m) {
		return false
	}
	last, heard := g.memory.heard[m.ID]
	listed := heard && slices.Contains(h.runs, last)
	if listed || len(h.runs) == 0 {
		g.noteRun(m, h.boot)
	}
	return listed
}

// lastReporters returns the runs that answered the last round, but for any that another has replaced since.
func (g *Group) lastReporters() (reporters []reporter) {
	s := &g.rejoin
	for _, node := range slices.Sorted(maps.Keys(s.previous)) {
		if boot, now := s.previous[node].boot, s.reports[node]; now == nil || now.boot == boot {
			reporters = append(reporters, reporter{node, boot})
		}
	}
	return reporters
}

// heedReporters forgets the run of each voter for which another run has answered a third member.
func (g *Group) heedReporters(reporters []reporter) {
	for _, r := range reporters {
		voter := g.configuration.On(r.node)
		if voter == nil || r.node == g.sender.node {
			continue
		}
		if g.configuration.F > 1 { // That run may then recover unheard: see comparison.go.
			g.useUpProof(r.node, r.boot, nil)
		}
		if last, heard := g.memory.heard[voter.ID]; heard && last != r.boot {
			g.forgetRun(voter)
		}
	}
}

// advanceResuming takes back the ID in the memo once f other voters recognise this run, in each configuration that
// may be in force. It gives up if they do not, and there is another way to an ID.
func (g *Group) advanceResuming() {
	s, r := &g.rejoin, g.configuration
	own, hasLeader := r.On(g.options.Self), s.leader != "" && g.alive(s.leader)
	switch {
	case own == nil || own.ID != g.memory.member || g.hasMoved(), !own.Voter && hasLeader:
		g.endMemo()
		return
	case !own.Voter:
		return // It may yet learn that it has been promoted.
	}
	recognised := g.isRecognised(r.F, func(*report) bool { return true })
	// Voters that have restarted too may be former members, or have been off while this one ran elsewhere on an
	// operator's word. An inquiry shows the first, and a restart that this member has missed may mean the second.
	// But no voter that has had an ID since that restart would then recognise this run.
	besideRunning := g.isRecognised(r.F, func(r *report) bool { return r.votes }) && !g.foundLater()
	mayInquire := recognised && (!g.hasRestartedSince(g.memory.restartedIn) || g.isRecognised(1, g.ranSinceRestart))
	allReported := r.countVoters(func(m *Member) bool { return s.reports[m.Node] != nil }) == r.voters()
	switch {
	case g.synced < g.written:
	case besideRunning || mayInquire && g.confirmCurrent(r.F):
		g.resume(own.ID)
	case allReported && !recognised:
		g.endMemo()
	case (hasLeader || allReported && (!mayInquire || g.foundLater())) && g.due(s.began+claimTimeout):
		g.endMemo()
	}
}

// isRecognised reports whether so many voters recognise this run, and have reports that match. They must be voters in
// each pending change too, since that may have committed, and a recovery would then not have asked one that it removes.
func (g *Group) isRecognised(by int, matches func(*report) bool) bool {
	holders := g.memory.holders
	return !slices.ContainsFunc(g.knownConfigurations(), func(in *Configuration) bool {
		return by > in.countVoters(func(m *Member) bool {
			r := g.steadyReport(m.Node, in)
			counts := len(holders) == 0 || slices.Contains(holders, m.Node)
			return counts && r != nil && r.recognises && matches(r)
		})
	})
}

// ranSinceRestart reports whether a report's sender holds an ID, and knows of the latest restart.
func (g *Group) ranSinceRestart(r *report) bool {
	return r != nil && r.votes && !g.hasRestartedSince(r.configuration.Restarts.Latest().Term)
}

// resume takes back an ID that a proof or a memo has shown to be this disk's.
func (g *Group) resume(member id.Member) {
	stoppedCleanly := g.rejoin.claim.boot != 0
	g.oweRestart()
	g.dropUnusedProofs()
	g.takeID(member)
	if stoppedCleanly {
		g.event("resumed", "%s has proved that it stopped cleanly, and resumes as member %d", g.options.Self, member)
	} else {
		g.event("continued", "%s has shown that its disk is as it left it, and stays member %d", g.options.Self, member)
	}
}
