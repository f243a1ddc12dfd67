package group

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// These tests feed one Group bad input. The protocol is tested by [TestScripts] and in test/sim.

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
		Self: "b", Boot: 2, Log: w.Log(logName), Peers: allAlive{}, Mark: Origin.Mark(),
		Contacts: func() []id.Node { return nil }, OnEvent: func(string, string) {},
	}
}

func fromA(term id.Term, b body) []byte { return encode(&message{from: 1, to: 2, term: term, body: b}) }

// followerB returns member 2, which follows member 1 in term 2. It caught up in term 1, since a leader that has
// committed nothing admits nobody.
func followerB(t *testing.T) *Group {
	g, err := Start(configOfB(t), 0)
	for term := Origin.Term; term <= 2 && err == nil; term++ {
		err = g.Receive(0, "a", fromA(term, &ping{commit: Origin, configuration: threeVoters}))
	}
	if s := g.Summary(); err != nil || s.Leader != "a" || s.Term != 2 || !s.Admitted {
		t.Fatalf("%+v: %v", s, err)
	}
	g.Outbox()
	return g
}

func oneEntry(term id.Term, kind byte) *appendEntries {
	return &appendEntries{prev: Origin, commit: 2, entries: []wal.Entry{{Term: term, Type: kind, Data: []byte("data")}}}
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
	if !errors.Is(g.Err(), syscall.EIO) || g.Confirmation() != (Confirmation{}) || !errors.Is(g.Propose(0, g.term, []byte{1}), ErrNotLeader) {
		t.Errorf("it carries on: %v", g.Err())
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
			g.Confirmation()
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
