package inprocess

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var limping = limp.Health{Strain: 1, Peak: 1, Why: "its links lose 15% of its packets"}

// The clock is the simulation's, so the time that is allowed does not depend on the machine.
func TestALimpingPrimaryHandsOverAtOnceAndIsThenReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec(""))
		old := c.awaitRedundant()
		saved := c.bookMany(old, "saved", 5)
		old.host.Health.Set(limping)
		began := time.Now()
		c.await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && s.Primary.Node != old.Name })
		if took := time.Since(began); took > time.Second {
			t.Errorf("the handover took %v", took)
		}
		c.await("its replacement", func(s status.Service) bool {
			return s.Redundant && !slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return m.Node == old.Name })
		})
		if lost := c.missing(old, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

func TestALimpingPrimaryGoesToItsNeighbourIfThatIsSound(t *testing.T) {
	t.Parallel()
	for name, sound := range map[string]bool{"sound": true, "limping too": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 5, byAlphabet)
				old, neighbour := c.machines[0], c.machines[4]
				c.relocate(neighbour, old.Site)
				c.create(awakeSpec(""))
				c.awaitRedundant()
				if !sound {
					neighbour.host.Health.Set(limping)
				}
				old.host.Health.Set(limping)
				time.Sleep(time.Minute)
				if now := c.awaitRedundant(); now == old || (now == neighbour) != sound {
					t.Errorf("the primary has gone from %s to %s", old.Name, now.Name)
				}
			})
		})
	}
}

// The planner's move waits for a gap in the long writes, for a minute. A flight does not.
func TestAPrimaryThatIsCrippledWhileItWaitsForAGapStopsWaiting(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := &polled{cluster: newClusterOn(t, 1, 3, func(byte, byte) time.Duration { return 30 * time.Millisecond })}
		c.spec = awakeSpec("limits: {request_timeout: 1h}\n")
		c.spec.Placement = spec.PlacementAuto
		c.create(c.spec)
		c.findRoles()
		demand := &telemetry.Demand{Site: c.backup.Site, Peers: c.backup.host.Peers, Service: c.registry.Service}
		c.processes.Go(func() { demand.Run(t.Context()) })
		c.processes.Go(func() {
			for notify.Sleep(t.Context(), time.Second) {
				for range 200 {
					demand.Count(telemetry.Attempt{Service: serviceName, Write: true, Answered: true})
				}
			}
		})
		c.processes.Go(func() { // These overlap, and each ends soon.
			for t.Context().Err() == nil {
				c.begin(http.MethodPost, pollPath, 5*time.Second)
			}
		})
		isPlanned := func() bool { return c.count("planned-move") > 0 }
		testkit.Polling{Every: time.Second, For: time.Hour}.Await(t, "a plan", isPlanned)
		time.Sleep(10 * time.Second)
		if c.awaitRedundant() != c.primary {
			t.Fatal("the move has not waited")
		}
		c.primary.host.Health.Set(limping)
		began := time.Now()
		c.await("another primary", func(s status.Service) bool {
			return s.Primary.Node != "" && s.Primary.Node != c.primary.Name
		})
		if took := time.Since(began); took > drain.GapPatience/2 {
			t.Errorf("it stayed for %v", took)
		}
	})
}

func TestAPrimaryStaysWhileEveryNodeLimps(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 5)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		time.Sleep(time.Minute) // until what the nodes said during the deploy is out of date
		changes := func() int { return c.count("handover-started") + c.count("copy-started") }
		before := changes()
		for _, m := range c.machines {
			m.host.Health.Set(limping)
		}
		time.Sleep(5 * time.Minute)
		if changes() != before {
			t.Errorf("there were %d handovers and copies", changes()-before)
		}
	})
}

func TestAStrainedCopyLendsItsVoteToItsNeighbour(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration {
			if strings.ContainsAny(string([]byte{from, to}), "cd") {
				return 40 * time.Millisecond
			}
			return 5 * time.Millisecond
		})
		primary, near, far, neighbour := c.machines[0], c.machines[1], c.machines[2], c.machines[4]
		c.relocate(neighbour, near.Site)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.change(primary, mover.AddCopyAt, far.Site)
		votes := func(s status.Service, at *machine) bool {
			return slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return m.Node == at.Name && m.Voter })
		}
		if votes(c.awaitRedundantAt(primary), neighbour) {
			near, neighbour = neighbour, near
		}
		copies := c.count("copy-started")
		var saved []string
		awaitVote := func(to, from *machine) {
			c.await("a vote at "+string(to.Name), func(s status.Service) bool {
				saved = append(saved, c.bookMany(primary, fmt.Sprint(len(saved), "-"), 50)...)
				return s.Redundant && votes(s, to) && !votes(s, from)
			})
		}
		near.host.Health.Set(limp.Health{Strain: 0.5, Peak: 0.5})
		awaitVote(neighbour, near)
		near.host.Health.Set(limp.Health{})
		awaitVote(near, neighbour)
		near.host.Health.Set(limp.Health{Strain: 0.5, Peak: 0.5})
		awaitVote(neighbour, near)
		if c.count("copy-started") != copies {
			t.Error("a copy was made")
		}
		c.powerOff(primary)
		if lost := c.missing(near, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

func TestAPrimaryThatLimpsMildlyCrossesNoOcean(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(byte, byte) time.Duration { return 40 * time.Millisecond })
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		primary.host.Health.Set(limp.Health{Strain: 0.11, Peak: 0.11, Why: "its host stalls it 11% of the time"})
		time.Sleep(time.Minute)
		if c.awaitRedundant() != primary {
			t.Error("the primary has moved")
		}
	})
}

func TestAStrainedPrimaryStaysUntilItsClientsHaveWaited(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var slow atomic.Bool
		c := newClusterOn(t, 1, 3, func(from, _ byte) time.Duration {
			if from == 'a' && slow.Load() {
				return 120 * time.Millisecond
			}
			return 5 * time.Millisecond
		})
		c.create(awakeSpec(""))
		old := c.awaitRedundant()
		old.host.Health.Set(limp.Health{Strain: 0.45, Peak: 0.45, Why: "its host stalls it 45% of the time"})
		var saved []string
		fleesWithin := func(span time.Duration) bool {
			for began := time.Now(); time.Since(began) < span && c.count("handover-started") == 0; {
				saved = append(saved, c.bookMany(old, fmt.Sprint(len(saved), "-"), 1)...)
				time.Sleep(50 * time.Millisecond)
			}
			return c.count("handover-started") > 0
		}
		time.Sleep(time.Minute)
		if fleesWithin(15 * time.Second) {
			t.Fatal("it fled, though no client had waited")
		}
		slow.Store(true)
		if fleesWithin(5 * time.Second) {
			t.Fatal("it fled before that had been paid for")
		}
		if !fleesWithin(10 * time.Second) {
			t.Fatal("it stays, though its clients wait")
		}
		if lost := c.missing(old, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

// Strain anywhere makes every leader look at its group from time to time, which an idle fleet must be spared.
func TestAForecastIsAlwaysKnownAndWakesNobody(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		teller, board := c.machines[0], c.machines[1].host.Health
		teller.host.Health.Set(limp.Health{Forecast: 0.2})
		for range 30 {
			time.Sleep(time.Second)
			if board.Of(teller.Name).Forecast != 0.2 || board.AnyStrained() {
				t.Fatalf("it has heard %+v, and AnyStrained is %t", board.Of(teller.Name), board.AnyStrained())
			}
		}
		teller.host.Health.Set(limp.Health{Peak: 0.4, Forecast: 0.2})
		time.Sleep(time.Second)
		if !board.AnyStrained() {
			t.Error("the news of strain has waited for the next forecast")
		}
	})
}
