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
		if b.Finished(hedged); hedged {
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
