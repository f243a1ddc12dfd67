package inprocess

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

// One present voter returns on an old disk, which is within f. So does a former member, which does not count.
// The former member still holds the proof of the voter's clean stop, so the voter takes its old ID without
// having compared logs, and elects a member that lacks an acknowledged write.
func TestAFormerMembersProofDoesNotLetAnOldDiskVote(t *testing.T) {
	for name, holderReturns := range map[string]bool{"the former member returns": true, "control, it returns empty": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration {
					if min(from, to) == 'b' && max(from, to) == 'c' {
						return time.Millisecond
					}
					return 10 * time.Millisecond
				})
				lagging, voter, holder, spare := c.machines[0], c.machines[1], c.machines[2], c.machines[3]
				c.isolate(spare, true)
				c.create(consensusSpec(""))
				old := c.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
				c.awaitRedundant()
				emptyDisk := spare.disk.Clone()

				// The voter is stopped for a snapshot of the machines. Its nearest peer keeps the proof.
				voter.stop()
				<-voter.stopped
				synctest.Wait()
				voterDisk, holderDisk := voter.disk.Clone(), holder.disk.Clone()
				c.consensusMend()
				c.boot(voter)
				time.Sleep(5 * time.Second)
				c.awaitRedundant()

				c.powerOff(holder)
				c.awaitRecord("the spare in place of the holder", func(voters []id.Node) bool {
					return slices.Equal(voters, []id.Node{lagging.Name, voter.Name, spare.Name})
				})
				c.consensusAsk(voter, mover.AddCopyAt, spare.Site)
				c.consensusAsk(voter, mover.DropCopyAt, holder.Site)
				c.consensusAsk(voter, mover.MovePrimary, spare.Site)
				c.consensusBook(spare, "before")
				time.Sleep(5 * time.Second)

				c.separate(lagging, spare)
				time.Sleep(2 * time.Second)
				c.consensusBook(spare, "saved")
				c.powerOff(voter)
				c.powerOff(spare)
				voter.disk, holder.disk = voterDisk, holderDisk
				if !holderReturns {
					holder.disk = emptyDisk
				}
				holder.oldRecord.Store(&old)
				c.separate(holder, lagging, spare)
				c.boot(spare) // on its own, sound disk
				c.boot(holder)
				time.Sleep(3 * time.Second)
				c.boot(voter)
				time.Sleep(10 * time.Second)

				c.consensusMend()
				c.consensusRedundantAt(lagging)
				if customers := c.consensusCustomers(lagging); !slices.Contains(customers, "saved") {
					t.Errorf("an acknowledged write is lost: the bookings are %q", customers)
				}
			})
		})
	}
}
