package group

// A claim is a member's half of the evidence for its clean stop. The holders' proofs are the other half (proof.go).
//
// A claim on the disk must never stand beside a memo that names the ID. The member could resume by its memo with
// voters that hold no proof, and a snapshot of its disk could later use the proofs that it had left unused. So a
// member that has a memo keeps its claim in there, where no snapshot has it. Its next run on that machine then needs
// any f voters, as after a crash. [PrepareReboot] gives up the memo's ID, and only then puts the claim on the disk.

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// maxIdleRuns bounds a claim's idle runs.
const maxIdleRuns = 16

// claim is what a member that stopped cleanly keeps. The zero value is none.
type claim struct {
	boot    Boot
	member  id.Member
	holders []id.Node
	idle    []Boot // the runs that have had it since, and have stopped without an ID
	// wordsAreStored says that any later run which goes on by an operator's word has the other voters store that.
	// A claim that 0.3.0 or earlier has stored lacks it.
	wordsAreStored bool
}

// code is the form in a memo. On the disk the fields lie among those of [durable].
func (k *claim) code(c wire.Codec) {
	wire.Number(c, &k.boot)
	wire.Number(c, &k.member)
	wire.List(c, &k.holders, func(node *id.Node) { wire.Text(c, node) })
	codeRuns(c, &k.idle)
	c.Flags(&k.wordsAreStored)
	c.EndTagged()
}

// keepClaim leaves a claim for the next run: in the memo if that can bring the member back, and otherwise on the disk.
func (g *Group) keepClaim(c claim) {
	if g.memory.member != 0 {
		g.memory.claim = c
		g.storeMemo()
		if g.log.Memo() != nil { // The log may keep no memos, or none of this size.
			return
		}
		g.memory.giveUpID()
		g.storeMemo()
	}
	g.claim = c
	g.save()
}

// takeClaim moves the claim from the memo or the disk to this run, so that a run which
// crashes after using it cannot leave it to the next.
func (g *Group) takeClaim() {
	found := g.claim
	if found.boot == 0 {
		found = g.memory.claim
	}
	if found.boot == 0 {
		return
	}
	if !g.lost {
		g.rejoin.claim, g.rejoin.claimRestartedIn = found, g.newest().Restarts.Latest().Term
	}
	g.claim, g.memory.claim = claim{}, claim{}
	g.storeMemo()
	g.save()
	g.rejoin.claimTakenAt = g.written
}

// returnClaim undoes takeClaim, for a run that stops. A run that still has the claim has never had an ID,
// so it has promised nothing, and its log is as it found it.
// The next run could not tell that the claim is older than a restart which this one has learned of.
func (g *Group) returnClaim() {
	c := g.rejoin.claim
	if c.boot == 0 || g.hasRestartedSince(g.rejoin.claimRestartedIn) {
		return
	}
	g.rejoin.claim = claim{}
	c.idle = append(c.idle[max(len(c.idle)+1-maxIdleRuns, 0):], g.options.Boot)
	g.keepClaim(c)
}

// PrepareReboot moves the claims of members that have stopped cleanly from their memos to the disk, and syncs it.
// No Group may be running on these logs. Each such member then needs all the holders of its proof in order to resume,
// even if the machine does not reboot after all.
func PrepareReboot(logs *wal.WAL) error {
	for _, name := range logs.Names() {
		if err := moveClaimToDisk(logs.Log(name)); err != nil {
			return fmt.Errorf("store the clean stop of %s: %w", name, err)
		}
	}
	return logs.Sync()
}

func moveClaimToDisk(log *wal.Log) error {
	var saved durable
	kept := memo{heard: map[id.Member]Boot{}}
	isReadable := log.Damaged() == nil && decode(log.State(), &saved) == nil && decode(log.Memo(), &kept) == nil
	if !isReadable || kept.claim.boot == 0 {
		return nil
	}
	saved.claim = kept.claim
	kept.giveUpID()
	if err := log.SetMemo(encode(&kept)); err != nil {
		return err
	}
	return log.SetState(encode(&saved))
}
