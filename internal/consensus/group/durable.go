package group

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// The state of a Group that has met a fork differs from any other only in its format.
const durableFormat, forkedFormat = 1, 2

// durable is what a Group keeps beside its log. It is saved before the entries
// or the truncation that depend on it.
type durable struct {
	term          id.Term
	vote          id.Member
	commit        id.Index         // on disk it lags, because it is saved only with the rest
	configuration *Configuration   // the newest known to be committed; nil if none is known
	pending       []*Configuration // later ones in the log; on disk, also some that never got there
	lost          bool             // the log may lack entries that this node acknowledged
	removed       bool
	behind        bool // it has recovered, and its log has not reached its minimum since
	forked        bool // the group has two histories
	claim         claim
	proofs        []proof
	machine       uint64  // the [Options.Machine] of the last run that held an ID
	wordIn        id.Term // the highest in which another voter was about to go on by an operator's word
}

func (d *durable) code(c wire.Codec) {
	format := durableFormat
	if d.forked {
		format = forkedFormat
	}
	wire.Number(c, &format)
	d.forked = format == forkedFormat
	if format != durableFormat && !d.forked {
		c.R.Fail()
	}
	wire.Number(c, &d.term)
	wire.Number(c, &d.vote)
	wire.Number(c, &d.commit)
	codeConfiguration(c, &d.configuration)
	codeConfigurations(c, &d.pending)
	c.Flags(&d.lost, &d.removed)
	wire.Number(c, &d.claim.boot)
	wire.Number(c, &d.claim.member)
	wire.List(c, &d.claim.holders, func(node *id.Node) { wire.Text(c, node) })
	wire.List(c, &d.proofs, func(p *proof) {
		wire.Text(c, &p.node)
		wire.Number(c, &p.boot)
		wire.Number(c, &p.usedBy)
	})
	c.TaggedFlag(1, &d.behind)
	c.TaggedRecord(2, len(d.claim.idle) > 0, func(c wire.Codec) { codeRuns(c, &d.claim.idle) })
	wire.TaggedNumber(c, 3, &d.machine)
	wire.TaggedNumber(c, 4, &d.wordIn)
	c.TaggedFlag(5, &d.claim.wordsAreStored)
	c.TaggedRecord(6, slices.ContainsFunc(d.proofs, func(p proof) bool { return p.excludesMemo }), func(c wire.Codec) {
		for i := range d.proofs {
			c.Flags(&d.proofs[i].excludesMemo)
		}
	})
	c.EndTagged()
}

// load reads the disk. A damaged log counts as empty, but is left as it is for
// an operator until the node is given a place in the group again.
func (g *Group) load() {
	if decode(g.log.State(), &g.durable) != nil {
		g.durable = durable{}
	}
	if err := g.log.Damaged(); err != nil {
		g.event("log-damaged", "%s does not trust its log, and will get another from the group: %v", g.options.Self, err)
	}
	g.damaged = g.log.Damaged() != nil || g.configuration == nil
	if g.damaged {
		g.lost, g.commit, g.pending = true, 0, nil
		return
	}
	g.commit = max(min(g.commit, g.log.Last()), g.base())
	// The last run may have inferred this commit, and then have stood for election.
	g.copy.awaitsLeader = g.commit == g.log.Last() && g.last().Term < g.term
	g.prunePending()
	g.commitBeforeRestart()
	g.history.after = max(g.configuration.At.Index, g.base())
	for _, r := range g.pending {
		g.history.add(r)
	}
}

// commitBeforeRestart makes up for a crash between the writing of a second restart and of the commit that came with it. A restart is proposed
// only once all before it has committed. Nobody would heed a leader that is two restarts ahead of its own configuration: see sharesHistory.
func (g *Group) commitBeforeRestart() {
	for i := len(g.pending) - 1; i > 0; i-- {
		before, count := g.pending[i-1], g.pending[i].Restarts.Count
		if count > before.Restarts.Count && count > g.configuration.Restarts.Count+1 {
			g.configuration, g.commit = before, max(g.commit, before.At.Index)
			g.prunePending()
			return
		}
	}
}

func (g *Group) save() { g.wrote(g.log.SetState(encode(&g.durable))) }

// wrote follows a change to the log that is to be synced at once.
func (g *Group) wrote(err error) {
	g.countChange(err)
	g.pressing = g.written
}

func (g *Group) countChange(err error) {
	g.written++
	if err != nil {
		g.fail(fmt.Errorf("write the log: %w", err))
	}
}

// base is the index after which the log begins.
func (g *Group) base() id.Index { return g.log.First() - 1 }

// position returns the zero Position for an index outside the log.
func (g *Group) position(index id.Index) Position {
	term, err := g.log.Term(index)
	if err != nil || g.damaged {
		return Position{}
	}
	return Position{index, term}
}

func (g *Group) last() Position { return g.position(g.log.Last()) }

func (g *Group) holds(p Position) bool { return p.Index != 0 && g.position(p.Index) == p }

func (g *Group) prunePending() {
	g.pending = slices.DeleteFunc(g.pending, func(r *Configuration) bool {
		return r.At.Index <= g.configuration.At.Index || !g.holds(r.At)
	})
}

// append writes entries to the log, and notes the configurations among them.
func (g *Group) append(entries []wal.Entry) {
	g.history.truncate(entries[0].Index)
	for _, e := range entries {
		if e.Type != entryConfiguration {
			continue
		}
		r, err := parseConfigurationEntry(e)
		if err != nil {
			g.fail(err)
			return
		}
		g.history.add(r)
		if r.At.Index > g.configuration.At.Index {
			g.endTenures(r)
			g.pending = append(g.pending, r)
			g.save()
		}
	}
	for _, e := range entries {
		g.writtenBytes += int64(len(e.Data))
	}
	g.countChange(g.log.Append(entries))
	g.prunePending()
}

// reset makes the log begin, empty, after a committed position.
func (g *Group) reset(p Position) {
	g.save()
	g.wrote(g.log.Reset(p.Index, p.Term))
	g.damaged, g.commit, g.pending = false, p.Index, nil
	g.history = voterHistory{after: p.Index}
}

// Retain replaces [Options.RetainBytes].
func (g *Group) Retain(now time.Duration, bytes int64) {
	g.run(now, func() {
		g.options.RetainBytes = bytes
		g.compact()
	})
}

// compact drops what neither I7, the local copy nor an absent member needs.
func (g *Group) compact() {
	if g.self == 0 {
		return
	}
	limit, base := min(g.configuration.Floor.Index, g.commit), g.base()
	if g.copy.present {
		limit = min(limit, g.copy.checkpoint, g.copy.applied.Index)
	}
	if limit <= base {
		return
	}
	spare := sort.Search(int(limit-base), func(n int) bool {
		return g.log.Bytes(base+id.Index(n)+2) < g.options.RetainBytes
	})
	if spare > 0 {
		g.wrote(g.log.Compact(base + id.Index(spare)))
	}
}

// entryConfiguration is the type of an entry that holds a configuration. Raft wants those
// wrapped as a configuration change.
const entryConfiguration = byte(pb.EntryConfChangeV2)

func parseConfigurationEntry(e wal.Entry) (*Configuration, error) {
	var change pb.ConfChangeV2
	r := new(Configuration)
	if proto.Unmarshal(e.Data, &change) != nil || decode(change.Context, r) != nil || r.At != (Position{e.Index, e.Term}) {
		return nil, fmt.Errorf("entry %d holds no valid configuration", e.Index)
	}
	return r, nil
}

// storage shows a Group's log and configuration to Raft.
type storage struct{ g *Group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	g := s.g
	state := &pb.HardState{Term: new(uint64(g.term)), Vote: new(uint64(g.vote)), Commit: new(uint64(g.commit))}
	return state, confState(g.configuration), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	entries, err := s.g.log.Entries(id.Index(lo), id.Index(hi), int(min(maxBytes, math.MaxInt32)))
	return toRaftEntries(entries), toRaftError(err)
}

func (s storage) Term(index uint64) (uint64, error) {
	term, err := s.g.log.Term(id.Index(index))
	return uint64(term), toRaftError(err)
}

func (s storage) FirstIndex() (uint64, error) { return uint64(s.g.log.First()), nil }

func (s storage) LastIndex() (uint64, error) { return uint64(s.g.log.Last()), nil }

// Snapshot stands at the floor, not at the leader's state, so that a log which
// restarts from it still satisfies I7.
func (s storage) Snapshot() (*pb.Snapshot, error) { return floorSnapshot(s.g.configuration), nil }

func floorSnapshot(r *Configuration) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		ConfState: confState(r), Index: new(uint64(r.Floor.Index)), Term: new(uint64(r.Floor.Term)),
	}}
}

func confState(r *Configuration) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, m := range r.Members {
		if m.Voter {
			state.Voters = append(state.Voters, uint64(m.ID))
		} else {
			state.Learners = append(state.Learners, uint64(m.ID))
		}
	}
	return state
}

func toRaftError(err error) error {
	if errors.Is(err, wal.ErrCompacted) {
		return raft.ErrCompacted
	}
	if errors.Is(err, wal.ErrUnavailable) {
		return raft.ErrUnavailable
	}
	return err
}

func toRaftEntries(entries []wal.Entry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &pb.Entry{Index: new(uint64(e.Index)), Term: new(uint64(e.Term)), Type: new(pb.EntryType(e.Type)), Data: e.Data}
	}
	return out
}

func fromRaftEntries(entries []*pb.Entry) []wal.Entry {
	out := make([]wal.Entry, len(entries))
	for i, e := range entries {
		out[i] = wal.Entry{Index: id.Index(e.GetIndex()), Term: id.Term(e.GetTerm()), Type: byte(e.GetType()), Data: e.Data}
	}
	return out
}
