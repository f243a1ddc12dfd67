package sim

import (
	"bytes"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// storedMemo is a member's memo as bytes go, so that the simulation can leave one as 0.4.0 did.
type storedMemo struct {
	member                                   id.Member
	restartedIn, restartAfter, losslessAfter id.Term
	runs                                     []group.Boot
	heard                                    [][2]uint64
	holders, claimHolders                    []id.Node
}

// code reads the holders of a claim, and writes no claim.
func (m *storedMemo) code(c wire.Codec) {
	wire.Number(c, &m.member)
	wire.Number(c, &m.restartedIn)
	wire.Number(c, &m.restartAfter)
	codeRuns(c, &m.runs)
	wire.List(c, &m.heard, func(pair *[2]uint64) {
		wire.Number(c, &pair[0])
		wire.Number(c, &pair[1])
	})
	c.TaggedRecord(1, len(m.holders) > 0, func(c wire.Codec) { codeNodes(c, &m.holders) })
	wire.TaggedNumber(c, 2, &m.losslessAfter)
	c.TaggedRecord(3, false, func(c wire.Codec) {
		wire.Number(c, new(group.Boot))
		wire.Number(c, new(id.Member))
		codeNodes(c, &m.claimHolders)
		codeRuns(c, new([]group.Boot))
		c.Flags(new(bool))
		c.EndTagged()
	})
	c.EndTagged()
}

func codeRuns(c wire.Codec, runs *[]group.Boot) {
	wire.List(c, runs, func(run *group.Boot) { wire.Number(c, run) })
}

func codeNodes(c wire.Codec, nodes *[]id.Node) {
	wire.List(c, nodes, func(node *id.Node) { wire.Text(c, node) })
}

// stopAsVersion4 leaves a stopped member's claim on the disk, beside a memo that names the ID and the proof's holders.
func (n *node) stopAsVersion4() {
	var memo storedMemo
	if wire.Decode(n.log().Memo(), memo.code) != nil || len(memo.claimHolders) == 0 {
		return
	}
	n.w.note("stop of version 4", "%s", n.name)
	n.prepareReboot()
	memo.holders = memo.claimHolders
	if err := n.log().SetMemo(wire.Encode(memo.code)); err != nil {
		n.w.failf("%s: %w", n.name, err)
	}
}

// storeProofsAsVersion4 drops the last field of a member's state, which says of each proof that it excludes a memo.
func (n *node) storeProofsAsVersion4() {
	const tag, mostProofs = 6, 5
	for proofs := 1; proofs <= mostProofs; proofs++ {
		field := wire.Encode(func(c wire.Codec) {
			c.TaggedRecord(tag, true, func(c wire.Codec) { c.Flags(slices.Repeat([]*bool{new(true)}, proofs)...) })
		})
		if state, hasField := bytes.CutSuffix(n.log().State(), field); hasField {
			n.check(n.log().SetState(state))
		}
	}
}
