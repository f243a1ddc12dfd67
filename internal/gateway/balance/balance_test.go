package balance

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
)

const ms = time.Millisecond

// pair returns a copy on the gateway's node, and a primary that is 30 ms away.
func pair() []Candidate {
	return []Candidate{{Target: new(Target)}, {Target: new(Target), Trip: 30 * ms, Primary: true}}
}

func choosesCopy(now time.Duration, read Read, candidates []Candidate) bool {
	choice, ok := new(Balancer).Choose(now, ms, read, candidates)
	return ok && choice.Index == 0
}

func TestLongPollsDoNotKeepAMemberFromItsReads(t *testing.T) {
	c := pair()
	for range 2 * silentReads {
		c[0].Send(0, ms)
	}
	if choosesCopy(100*ms, Read{}, c) {
		t.Error("a member that answers nothing is sent more")
	}
	if !choosesCopy(probeEvery, Read{}, c) {
		t.Fatal("it is not tried again")
	}
	c[0].Send(probeEvery, ms).Answered(probeEvery+ms, 0, ms, 0)
	if !choosesCopy(probeEvery+2*ms, Read{}, c) {
		t.Error("it is avoided though it has answered promptly")
	}
}

func TestAMemberThatHasLostAllItsReadsGetsThemBack(t *testing.T) {
	c := pair()
	for range 50 {
		c[0].Send(0, ms).Overloaded(0)
	}
	if choosesCopy(100*ms, Read{}, c) || !choosesCopy(time.Second, Read{}, c) {
		t.Fail()
	}
}

func TestACopyThatKeepsRefusingLinearizableReadsIsTriedLessAndLess(t *testing.T) {
	c, read, trials := pair(), Read{Need: consistency.Need{Linearizable: true}}, 0
	for now := time.Duration(0); now < 3*MaxRest; now += ms {
		if choosesCopy(now, read, c) {
			if !c[0].Try(now, read.Need) {
				t.Fatal("a client's read is sent to a copy that has not been tried")
			}
			c[0].Served(now, read.Need, 1)
			c[0].Lapsed(now, Lapse{Passing: true, Behind: true})
			trials++
		}
	}
	if trials > 8 {
		t.Errorf("it was tried %d times", trials)
	}
}

func TestHedgesThatComeSecondAreRationed(t *testing.T) {
	const reads = 2000
	var b Balancer
	hedges := 0
	for range reads {
		hedged := b.ShouldHedge(time.Second, pair()[0].Send(0, ms))
		b.Finished(hedged)
		if hedged {
			hedges++
		}
	}
	if hedges < reads/readsPerWasted || hedges > reads/readsPerWasted+maxWasted+1 {
		t.Errorf("%d of %d reads were hedged in vain", hedges, reads)
	}
}

func TestAPrimaryWhoseWritesQueueIsSentNoHedge(t *testing.T) {
	var b Balancer
	takesHedge := func(now time.Duration) bool {
		_, ok := b.Choose(now, ms, Read{Hedge: true}, pair()[1:])
		return ok
	}
	now := time.Duration(0)
	for ; now < time.Second; now += ms {
		b.WriteAnswered(now, 2*MaxCourtesy)
	}
	if takesHedge(now) || !takesHedge(now+2*time.Second) {
		t.Fail()
	}
}

// sharesUnder returns the percentage of reads that a primary at the gateway, a near copy and a far one each get.
func sharesUnder(read Read, runQueues ...float64) (shares [3]int) {
	c := []Candidate{{Primary: true}, {Trip: 10 * ms}, {Trip: 80 * ms}}[:len(runQueues)]
	for i, runQueue := range runQueues {
		c[i].Target = new(Target)
		c[i].NotePressure(0, runQueue)
	}
	for i := range 100 {
		read.Yield = (float64(i) + 0.5) / 100
		if choice, ok := new(Balancer).Choose(0, ms, read, c); ok {
			shares[choice.Index]++
		}
	}
	return shares
}

func TestReadsLeaveAMachineByDegreesAndForTheNearestWithRoom(t *testing.T) {
	if got := sharesUnder(Read{}, easyQueue, 0, 0); got[0] != 100 {
		t.Errorf("with a primary that has room: %v", got)
	}
	if got := sharesUnder(Read{}, 2, 0, 0); got[0] < 10 || got[1] < 50 || got[2] > 0 {
		t.Errorf("with a busy primary: %v", got)
	}
	if got := sharesUnder(Read{}, 2, 2, 0); got[1] < 40 || got[2] > 0 {
		t.Errorf("with a busy copy too: %v", got)
	}
	if got := sharesUnder(Read{}, 8, 8, 0); got[0]+got[1] == 0 || got[2] < 90 {
		t.Errorf("with both starved: %v", got)
	}
}

func TestAStarvedPrimaryTakesNoHedgeAndLittleExcess(t *testing.T) {
	if hedges, excess := sharesUnder(Read{Hedge: true}, 20), sharesUnder(Read{Excess: true}, 20); hedges[0] > 0 ||
		excess[0] > 10 {
		t.Errorf("it takes %d%% of the hedges, and %d%% of the excess", hedges[0], excess[0])
	}
}
