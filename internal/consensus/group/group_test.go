package group

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// These tests feed one Group bad input. Whole groups are tested in test/sim.

type allAlive struct{}

func (allAlive) Alive(id.Node) bool        { return true }
func (allAlive) Receiving(id.Node) bool    { return false }
func (allAlive) RTT(id.Node) time.Duration { return time.Millisecond }

var threeVoters = &Configuration{At: Origin, F: 1, Floor: Origin, NextID: 4, Members: []Member{
	{ID: 1, Node: "a", Site: "a", Kind: Full, Voter: true, Boot: 1},
	{ID: 2, Node: "b", Site: "b", Kind: Full, Voter: true, Boot: 2},
	{ID: 3, Node: "c", Site: "c", Kind: Witness, Voter: true, Boot: 3},
}}

func configOfB(t *testing.T) Options {
	w, err := wal.Open(crashdisk.New(1), "wal", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return Options{
		Self: "b", Boot: 2, Log: w.Log("shop"), Peers: allAlive{}, Mark: Origin.Mark(),
		Contacts: func() []id.Node { return nil }, OnEvent: func(string, string) {},
	}
}

func fromA(term id.Term, b body) []byte { return encode(&message{from: 1, to: 2, term: term, body: b}) }

// followerB returns member 2, which follows member 1 in term 2.
func followerB(t *testing.T) *Group {
	g, err := Start(configOfB(t), 0)
	if err == nil {
		err = g.Receive(0, "a", fromA(2, &ping{commit: Origin, configuration: threeVoters}))
	}
	if s := g.Summary(); err != nil || s.Leader != "a" || !s.Admitted {
		t.Fatalf("%+v: %v", s, err)
	}
	g.Outbox()
	return g
}

func oneEntry(term id.Term, kind byte) *appendEntries {
	return &appendEntries{prev: Origin, commit: 2, entries: []wal.Entry{{Term: term, Type: kind, Data: []byte("data")}}}
}

func TestAnAcknowledgementWaitsForTheSync(t *testing.T) {
	g := followerB(t)
	if err := g.Receive(0, "a", fromA(2, oneEntry(2, 0))); err != nil || len(g.Outbox()) != 0 {
		t.Fatalf("it answered before the sync, or not at all: %v", err)
	}
	point, _ := g.Unsynced()
	g.Synced(0, point)
	want := encode(&message{from: 2, to: 1, term: 2, body: &ack{index: 2, voter: true}})
	if out := g.Outbox(); len(out) != 1 || !bytes.Equal(out[0].Data, want) {
		t.Errorf("it sent %v", out)
	}
}

func TestAnEntryThatIsNoConfigurationFailsTheMember(t *testing.T) {
	g := followerB(t)
	if err := g.Receive(0, "a", fromA(2, oneEntry(2, entryConfiguration))); err != nil {
		t.Fatal(err)
	}
	if s := g.Summary(); g.Err() == nil || s.Admitted || g.HasTask() || g.Outbox() != nil || g.Deadline() != Never {
		t.Errorf("it carries on: %+v", s)
	}
}

func TestAPanicInRaftBecomesAnError(t *testing.T) {
	g, err := Found(configOfB(t), "b", 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	// Raft panics with the error when it cannot read the log.
	g.run(0, func() { panic(syscall.EIO) })
	if !errors.Is(g.Err(), syscall.EIO) || g.Lease() != (Lease{}) || !errors.Is(g.Propose(0, g.term, []byte{1}), ErrNotLeader) {
		t.Errorf("it carries on: %v", g.Err())
	}
}

func TestAClaimIsOffTheDiskBeforeItIsUsed(t *testing.T) {
	options := configOfB(t)
	options.Boot = 9
	stopped := durable{term: 2, configuration: threeVoters, claim: claim{boot: 2, member: 2, holders: []id.Node{"a"}}}
	if err := errors.Join(options.Log.SetState(encode(&stopped)), options.Log.Reset(Origin.Index, Origin.Term)); err != nil {
		t.Fatal(err)
	}
	g, err := Start(options, 0)
	if err == nil {
		err = g.Receive(0, "a", fromA(2, &report{answers: hello{boot: 9, round: 1, claim: 2}, vouches: true, votes: true}))
	}
	if err != nil || g.Summary().Self != 0 {
		t.Fatalf("it resumed before a sync, or failed: %v", err)
	}
	point, _ := g.Unsynced()
	g.Synced(0, point)
	var saved durable
	if err := decode(options.Log.State(), &saved); err != nil || saved.claim.boot != 0 || g.Summary().Self != 2 {
		t.Errorf("it is member %d, and its disk holds %+v: %v", g.Summary().Self, saved.claim, err)
	}
}

// A voter that has lost its disk resumes in the term after all that are reported.
// If that were the term of a vote that it gave unasked, it could vote in it twice (I8).
func TestAReportCoversTheTermOfAnEarlyBallot(t *testing.T) {
	g := followerB(t)
	g.LivenessChanged(0, "a")
	vote := encode(&message{from: 3, to: 2, term: 3, body: &voteReply{granted: true, last: Origin}})
	if err := g.Receive(0, "c", vote); err != nil {
		t.Fatal(err)
	}
	if term := g.report().term; term != 3 {
		t.Errorf("it reports term %d, and holds a vote for term 3", term)
	}
}

// deliver passes a message from one of the three voters to member 2, and syncs.
func deliver(t *testing.T, g *Group, now time.Duration, from id.Member, term id.Term, b body) {
	t.Helper()
	err := g.Receive(now, threeVoters.member(from).Node, encode(&message{from: from, to: 2, term: term, body: b}))
	for point, due := g.Unsynced(); due; point, due = g.Unsynced() {
		g.Synced(now, point)
	}
	if err := errors.Join(err, g.Err()); err != nil {
		t.Fatal(err)
	}
}

// The simulation's usual seeds reach neither this case nor the next.
func TestALeaderThatCommitsItsOwnRemovalTellsTheOthers(t *testing.T) {
	g, without := followerB(t), threeVoters.clone()
	without.At, without.Members = Position{2, 2}, slices.Delete(without.Members, 1, 2)
	change, err := proto.Marshal(&pb.ConfChangeV2{Context: encode(without)})
	if err != nil {
		t.Fatal(err)
	}
	deliver(t, g, 0, 1, 2, &appendEntries{prev: Origin, commit: 1, entries: []wal.Entry{{Term: 2, Type: entryConfiguration, Data: change}}})
	g.LivenessChanged(0, "a")
	for _, from := range []id.Member{1, 3} {
		deliver(t, g, 2*time.Second, from, 2, &preVote{last: Origin, configuration: threeVoters, free: true, resigned: 2})
	}
	deliver(t, g, 2*time.Second, 3, 3, &voteReply{granted: true, last: Origin})
	if s := g.Summary(); s.Term != 3 || s.Leader != "" {
		t.Fatalf("it must stand, and not win with a vote of its own that is about to go: %+v", s)
	}
	deliver(t, g, 2*time.Second, 1, 3, &voteReply{granted: true, last: Origin})
	deliver(t, g, 2*time.Second, 3, 3, &ack{index: 3, voter: true})
	g.Outbox()
	deliver(t, g, 2*time.Second, 1, 3, &ack{index: 3, voter: true})
	told := map[id.Node]bool{}
	for _, p := range g.Outbox() {
		var m message
		if decode(p.Data, &m) == nil && m.body.tag() == tagConfigurationNotice {
			told[p.To] = true
		}
	}
	if s := g.Summary(); !s.Removed || len(told) != 2 {
		t.Errorf("it told %v, and stands as %+v", told, s)
	}
}

func TestABarComesDownWhenTheLogThatSetItIsGone(t *testing.T) {
	options := configOfB(t)
	options.Boot = 9
	if err := errors.Join(options.Log.SetState(encode(&durable{term: 2, configuration: threeVoters})), options.Log.Reset(Origin.Index, Origin.Term)); err != nil {
		t.Fatal(err)
	}
	g, err := Start(options, 0)
	if err != nil {
		t.Fatal(err)
	}
	var now time.Duration
	for _, longest := range []Position{{5, 2}, Origin} {
		for range 3 {
			now += maxRetryInterval + time.Second
			asked := hello{boot: 9, round: g.rejoin.round}
			deliver(t, g, now, 1, 2, &report{answers: asked, boot: Boot(longest.Index), term: 2, last: longest, configuration: threeVoters})
			deliver(t, g, now, 3, 2, &report{answers: asked, boot: 3, term: 2, last: Origin, configuration: threeVoters})
			if g.NextInquiry() {
				g.Inquired(now, Findings{CatalogRead: true})
			}
			g.Tick(now + maxRetryInterval)
		}
		if g.self != 2 || g.belowMinLog() != (longest != Origin) {
			t.Errorf("with %v the longest log, it is member %d and its minLog is %v", longest, g.self, g.minLog)
		}
	}
}

func FuzzReceive(f *testing.F) {
	for _, newBody := range bodies[1:] {
		f.Add(fromA(2, newBody()), fromA(3, newBody()))
	}
	f.Add(fromA(2, oneEntry(2, 0)), fromA(3, oneEntry(3, 0)))
	f.Add(fromA(2, &preVote{configuration: threeVoters, free: true, resigned: 2}), fromA(2, &report{configuration: threeVoters, pending: []*Configuration{threeVoters}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		g := followerB(t)
		for i, data := range [][]byte{first, second} {
			if err := g.Receive(time.Duration(i)*time.Second, "a", data); err != nil && i == 0 && g.Err() != nil {
				t.Errorf("a malformed message failed the member: %v", g.Err())
			}
			g.Status()
			g.Lease()
			g.NextTask()
			g.Absences()
		}
	})
}

func FuzzStartFromAnyState(f *testing.F) {
	f.Add(encode(&durable{}), []byte{})
	f.Add(encode(&durable{
		term: 3, commit: 9, configuration: threeVoters, pending: []*Configuration{threeVoters},
		claim: claim{boot: 7, member: 2, holders: []id.Node{"a"}}, proofs: []proof{{node: "c", boot: 3}},
	}), Origin.Mark())
	f.Fuzz(func(t *testing.T, state, mark []byte) {
		options := configOfB(t)
		if err := options.Log.SetState(state); err != nil {
			t.Fatal(err)
		}
		_, badMark := ParseMark(mark)
		options.Mark = mark
		g, err := Start(options, 0)
		if err != nil && badMark == nil {
			t.Errorf("it does not start: %v", err)
		} else if err == nil && g.Status().Admitted {
			t.Error("it is admitted on its disk's word")
		}
	})
}
