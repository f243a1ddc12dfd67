package group

import (
	"reflect"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// Packet is an encoded message for another node's Group.
type Packet struct {
	To   id.Node
	Data []byte
}

// A message passes between members, or between nodes when an ID is zero.
type message struct {
	from, to id.Member
	term     id.Term
	body     body
	stamp    stamp
}

func isStamped(b body) bool {
	switch b.(type) {
	case *appendEntries, *commitNotice, *ping, *confirmAsk:
		return true
	}
	return false
}

// body is a pointer to one of the types in [bodies].
type body = codable

// The tags are part of the wire format: add new ones at the end.
const (
	tagAppend uint8 = iota + 1
	tagAck
	tagCommit
	tagReject
	tagPing
	tagProgress
	tagConfirmAsk
	tagConfirmGrant
	tagPreVote
	tagVote
	tagVoteReply
	tagConfigurationNotice
	tagHello
	tagReport
	tagStopNotice
	tagStopAck
	tagAbsence
	tagRemovalNotice
	tagForkNotice
	tagDoubtNotice
	tagIntroduction
	tagSupersededNotice
	tagItinerary
)

var bodies = [...]func() body{
	tagAppend:              func() body { return new(appendEntries) },
	tagAck:                 func() body { return new(ack) },
	tagCommit:              func() body { return new(commitNotice) },
	tagReject:              func() body { return new(reject) },
	tagPing:                func() body { return new(ping) },
	tagProgress:            func() body { return new(progress) },
	tagConfirmAsk:          func() body { return new(confirmAsk) },
	tagConfirmGrant:        func() body { return new(confirmGrant) },
	tagPreVote:             func() body { return new(preVote) },
	tagVote:                func() body { return new(voteRequest) },
	tagVoteReply:           func() body { return new(voteReply) },
	tagConfigurationNotice: func() body { return new(configurationNotice) },
	tagHello:               func() body { return new(hello) },
	tagReport:              func() body { return new(report) },
	tagStopNotice:          func() body { return new(stopNotice) },
	tagStopAck:             func() body { return new(stopAck) },
	tagAbsence:             func() body { return new(absence) },
	tagRemovalNotice:       func() body { return new(removalNotice) },
	tagForkNotice:          func() body { return new(forkNotice) },
	tagDoubtNotice:         func() body { return new(doubtNotice) },
	tagIntroduction:        func() body { return new(introduction) },
	tagSupersededNotice:    func() body { return new(supersededNotice) },
	tagItinerary:           func() body { return new(itinerary) },
}

// tags is the reverse of bodies.
var tags = func() map[reflect.Type]uint8 {
	byType := map[reflect.Type]uint8{}
	for tag := tagAppend; int(tag) < len(bodies); tag++ {
		byType[reflect.TypeOf(bodies[tag]())] = tag
	}
	return byType
}()

func (m *message) code(c wire.Codec) {
	var tag uint8
	if c.W != nil {
		tag = tags[reflect.TypeOf(m.body)]
	}
	wire.Number(c, &tag)
	if c.R != nil {
		if tag == 0 || int(tag) >= len(bodies) {
			c.R.Fail()
			return
		}
		m.body = bodies[tag]()
	}
	wire.Number(c, &m.from)
	wire.Number(c, &m.to)
	wire.Number(c, &m.term)
	m.body.code(c)
	// The zero stamp is left out.
	if m.stamp.count > 0 || c.R != nil && c.R.Len() > 0 && isStamped(m.body) {
		wire.Number(c, &m.stamp.count)
		wire.Number(c, &m.stamp.latest)
		wire.Number(c, &m.stamp.previous)
		wire.Number(c, &m.stamp.from)
		if c.R != nil && m.stamp.count == 0 {
			c.R.Fail()
		}
	}
}

// Opens reports whether a message deserves a Group on a node that runs none.
// Replies do not, or two nodes could keep starting each other.
func Opens(data []byte) bool {
	return len(data) > 0 && slices.Contains([]uint8{tagPing, tagPreVote, tagHello, tagRemovalNotice}, data[0])
}

// Appends reports whether a message would add to its receiver's log.
func Appends(data []byte) bool { return len(data) > 0 && data[0] == tagAppend }

// Absence returns a message that says that no member runs on the node that sends
// it, although the node is alive.
func Absence() []byte { return encode(&message{body: &absence{}}) }

// appendEntries is Raft's. It is relayed when a follower passes on what its lost
// leader sent.
type appendEntries struct {
	prev    Position
	commit  id.Index
	relayed bool
	entries []wal.Entry
}

func (b *appendEntries) code(c wire.Codec) {
	b.prev.code(c)
	wire.Number(c, &b.commit)
	c.Flags(&b.relayed)
	index := b.prev.Index
	wire.List(c, &b.entries, func(e *wal.Entry) {
		index++
		e.Index = index
		wire.Number(c, &e.Term)
		wire.Number(c, &e.Type)
		c.Bytes(&e.Data)
	})
}

// ack says that the sender's log durably matches the leader's up to index.
type ack struct {
	index id.Index
	voter bool // it durably knows that it is one
}

func (b *ack) code(c wire.Codec) {
	wire.Number(c, &b.index)
	c.Flags(&b.voter)
}

// reject refuses the entries that follow index, and hints where the logs meet.
type reject struct {
	index id.Index
	hint  Position
}

func (b *reject) code(c wire.Codec) {
	wire.Number(c, &b.index)
	b.hint.code(c)
}

// commitNotice tells of a commit that no append has carried. It has no reply.
type commitNotice struct{ commit Position }

func (b *commitNotice) code(c wire.Codec) { b.commit.code(c) }

// ping brings a follower up to date with the leader and asks for its progress.
type ping struct {
	commit        Position
	configuration *Configuration // nil if the follower is known to have it
	restart       bool           // the leader's log no longer reaches yours: go on from the floor
	// offer says: take over, with my vote. All up to commit is committed once it is on your disk.
	offer bool
}

func (b *ping) code(c wire.Codec) {
	b.commit.code(c)
	codeConfiguration(c, &b.configuration)
	c.Flags(&b.restart, &b.offer)
}

// progress is what a follower tells its leader about itself.
type progress struct {
	commit, applied, configuration id.Index
	readiness
	site id.Site // where its node is now; it may be empty
}

// readiness is the part of progress that the leader acts on. A follower sends it
// unasked whenever it changes.
type readiness struct {
	checkpoint id.Index
	hasCopy    bool
	caughtUp   bool
	electable  bool // it can reach a quorum
	unread     bool // see [unreadAfter]
}

func (b *progress) code(c wire.Codec) {
	wire.Number(c, &b.commit)
	wire.Number(c, &b.applied)
	wire.Number(c, &b.configuration)
	wire.Number(c, &b.checkpoint)
	c.Flags(&b.hasCopy, &b.caughtUp, &b.electable)
	wire.TaggedText(c, 1, &b.site)
	c.TaggedFlag(2, &b.unread)
	c.EndTagged()
}

// confirmAsk carries a number, which confirmGrant returns unread.
type confirmAsk struct{ ask Ask }

func (b *confirmAsk) code(c wire.Codec) { wire.Number(c, &b.ask) }

type confirmGrant struct{ ask Ask }

func (b *confirmGrant) code(c wire.Codec) { wire.Number(c, &b.ask) }

// pre-vote says that the sender has no leader, and whom it would vote for.
type preVote struct {
	last          Position
	minLog        Position // it votes for no log before this one either
	configuration *Configuration
	resigned      id.Term       // the last term in which it led
	distance      time.Duration // from the leader that it lost
	hasCopy       bool
	free          bool // it may vote now: no promise that it gave and no election is running
	// settled says that all of its log is on its disk, and that it has seen no term
	// later than last's. That is as good as an acknowledgement to that term's leader.
	settled bool
}

func (b *preVote) code(c wire.Codec) {
	b.last.code(c)
	b.minLog.code(c)
	codeConfiguration(c, &b.configuration)
	wire.Number(c, &b.resigned)
	wire.Number(c, &b.distance)
	c.Flags(&b.hasCopy, &b.free, &b.settled)
}

type voteRequest struct {
	last     Position
	handover bool // the leader of the term before has offered its place
}

func (b *voteRequest) code(c wire.Codec) {
	b.last.code(c)
	c.Flags(&b.handover)
}

// voteReply carries the end of the voter's log, and is good only for a candidate whose log
// is as complete. It may answer a request that an earlier run made, or no request at all.
type voteReply struct {
	granted bool
	last    Position
}

func (b *voteReply) code(c wire.Codec) {
	c.Flags(&b.granted)
	b.last.code(c)
}

// configurationNotice carries a committed configuration to a node that lacks it.
type configurationNotice struct{ configuration *Configuration }

func (b *configurationNotice) code(c wire.Codec) { codeConfiguration(c, &b.configuration) }

// removalNotice tells its receiver that it has been removed. The reply is an absence.
type removalNotice struct{ configurationNotice }

// hello asks for a report. From a run that has no ID, it also asks a leader for one.
type hello struct {
	greeting
	runs []Boot    // in the memo by which it hopes to resume, if any
	off  []id.Node // the voters without which it is about to go on, on an operator's word
	// reporters answered its last round, so it may recover once they have answered this one.
	reporters []reporter
	idle      []Boot  // of its claim
	wordIn    id.Term // comes with off, for the receiver to store
}

// reporter is a run that has answered a hello.
type reporter struct {
	node id.Node
	boot Boot
}

func (b *hello) code(c wire.Codec) {
	b.greeting.code(c)
	c.TaggedRecord(1, len(b.runs) > 0, func(c wire.Codec) { codeRuns(c, &b.runs) })
	codeTaggedNodes(c, 2, &b.off)
	c.TaggedRecord(3, len(b.reporters) > 0, func(c wire.Codec) {
		wire.List(c, &b.reporters, func(r *reporter) {
			wire.Text(c, &r.node)
			wire.Number(c, &r.boot)
		})
	})
	c.TaggedRecord(4, len(b.idle) > 0, func(c wire.Codec) { codeRuns(c, &b.idle) })
	wire.TaggedNumber(c, 5, &b.wordIn)
	c.EndTagged()
}

func codeTaggedNodes(c wire.Codec, tag wire.Tag, nodes *[]id.Node) {
	c.TaggedRecord(tag, len(*nodes) > 0, func(c wire.Codec) {
		wire.List(c, nodes, func(node *id.Node) { wire.Text(c, node) })
	})
}

// greeting is the part of a hello that a report repeats.
type greeting struct {
	boot  Boot
	round uint64
	claim Boot // the run whose clean stop it hopes to prove, if any
}

func (b *greeting) code(c wire.Codec) {
	wire.Number(c, &b.boot)
	wire.Number(c, &b.round)
	wire.Number(c, &b.claim)
}

// report is what a node's disk says, in answer to a hello.
type report struct {
	answers       greeting
	boot          Boot
	term          id.Term
	last          Position
	configuration *Configuration
	pending       []*Configuration
	lost          bool // it knows that its log may lack what it once acknowledged
	votes         bool // it holds an ID and its log has reached its minimum
	leads         bool
	vouches       bool // for the hello's claim
	recognises    bool // the hello's runs include the last that it has heard of that node
	// isDoubtful says that its own disk may be old, and that no restart has recorded that yet.
	isDoubtful bool
	// forgot repeats the hello's voters that are off, once it has given up its proofs and runs of them.
	forgot []id.Node
	// compared is the comparison by which it has recovered, if the hello's run was part of that.
	compared comparison
}

func (b *report) code(c wire.Codec) {
	b.answers.code(c)
	wire.Number(c, &b.boot)
	wire.Number(c, &b.term)
	b.last.code(c)
	codeConfiguration(c, &b.configuration)
	codeConfigurations(c, &b.pending)
	c.Flags(&b.lost, &b.votes, &b.leads, &b.vouches)
	c.TaggedFlag(1, &b.recognises)
	codeTaggedNodes(c, 2, &b.forgot)
	c.TaggedRecord(3, b.compared != comparison{}, b.compared.code)
	c.TaggedFlag(4, &b.isDoubtful)
	c.EndTagged()
}

// introduction tells a voter which run holds another voter's ID. Unless it answers one, it asks for the same.
type introduction struct{ boot, answers Boot }

func (b *introduction) code(c wire.Codec) {
	wire.Number(c, &b.boot)
	wire.Number(c, &b.answers)
	c.EndTagged()
}

// stopNotice asks the receiver to keep proof that the sender has stopped cleanly.
type stopNotice struct {
	boot          Boot
	configuration *Configuration
	resigned      id.Term
}

func (b *stopNotice) code(c wire.Codec) {
	wire.Number(c, &b.boot)
	codeConfiguration(c, &b.configuration)
	wire.Number(c, &b.resigned)
}

// stopAck says that the proof is on the sender's disk.
type stopAck struct{ boot Boot }

func (b *stopAck) code(c wire.Codec) { wire.Number(c, &b.boot) }

// forkNotice says that the group has two histories, and that its sender has stopped.
type forkNotice struct{}

func (*forkNotice) code(wire.Codec) {}

// doubtNotice passes a follower's [doubt] on to its leader.
type doubtNotice struct{ of lineage.Lineage }

func (b *doubtNotice) code(c wire.Codec) {
	wire.Number(c, &b.of.Index)
	wire.Number(c, &b.of.Term)
	codeRestarts(c, &b.of.Restarts)
	if c.R != nil && !b.of.Restarts.Valid() {
		c.R.Fail()
	}
}

// supersededNotice is a doubtNotice for a [doubt] with successors. A leader that has proved one names none.
type supersededNotice struct {
	by         lineage.Lineage
	successors []id.Node
}

func (b *supersededNotice) code(c wire.Codec) {
	wire.Number(c, &b.by.Index)
	wire.Number(c, &b.by.Term)
	c.TaggedRecord(1, b.by.Restarts.Count > 0, func(c wire.Codec) { codeRestarts(c, &b.by.Restarts) })
	codeTaggedNodes(c, 2, &b.successors)
	c.EndTagged()
	if c.R != nil && !b.by.Restarts.Valid() {
		c.R.Fail()
	}
}

// absence says that no member runs on the sending node.
type absence struct{}

func (*absence) code(wire.Codec) {}
