package inprocess

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// onKeys runs a case on a cluster whose directory is at the first three sites.
func onKeys(t *testing.T, sites int, run func(*testing.T, *keyed)) {
	inBubble(t, func(t *testing.T) {
		k := newKeyed(t, 1, sites, "")
		run(t, k)
		k.judge()
	})
}

// step is a moment in a founding: just before or after the directory gives the record a state.
type step struct {
	state catalog.State
	after bool
}

// holdFounding has a machine make an instance as far as a step. It goes on once resume is called.
func (k *keyed) holdFounding(founder *machine, key string, at step) (resume func()) {
	var taken atomic.Bool
	reached, resumed := make(chan struct{}), make(chan struct{})
	hold := func() { close(reached); notify.Await(k.t.Context(), resumed) }
	k.carryBy(func(ctx context.Context, from *machine, p catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
		isStep := from == founder && p.Next != nil && p.Next.State == at.state && p.Known.State != at.state
		switch {
		case !isStep || taken.Swap(true):
		case at.after:
			defer hold()
		default:
			hold()
		}
		return deliver(ctx)
	})
	var client sync.WaitGroup
	client.Go(func() { k.write(founder, key) })
	<-reached
	return func() { close(resumed); client.Wait(); time.Sleep(time.Second) }
}

func (k *keyed) awaitStanding(what string, wanted func(status.Standing) bool) {
	k.t.Helper()
	k.insist(what, func() error {
		standing, err := k.machines[0].instances.Standing(k.t.Context(), serviceName)
		if err == nil && !wanted(standing) {
			err = fmt.Errorf("%+v", standing)
		}
		return err
	})
}

func (k *keyed) awaitOpen() {
	k.t.Helper()
	k.awaitStanding("an open directory", func(s status.Standing) bool { return !s.Sealed })
}

// awaitGroups waits until the disks hold that many incarnations of instances, apart from those set aside.
func (k *keyed) awaitGroups(want int) {
	k.t.Helper()
	k.insist(fmt.Sprint(want, " groups"), func() error {
		groups := map[id.Service]bool{}
		for _, m := range k.machines {
			inPlace, _, err := m.host.Kept()
			testkit.Check(k.t, err)
			for _, group := range inPlace {
				if id.IsInstance(group.Name) {
					groups[group] = true
				}
			}
		}
		if len(groups) != want {
			return fmt.Errorf("there are %v", groups)
		}
		return nil
	})
}

func (k *keyed) blackOut() {
	for _, m := range k.machines {
		k.powerOff(m)
	}
	for _, m := range k.machines {
		k.boot(m)
	}
}

// split cuts or mends every link between the first sites and the rest.
func (k *keyed) split(first int, cut bool) {
	for _, near := range k.machines[:first] {
		for _, far := range k.machines[first:] {
			k.sever(near, far, cut)
			k.sever(far, near, cut)
		}
	}
}

var racers = flag.Int("racers", 12, "how many gateways race for one key; 70 take a minute")

func TestEveryGatewayRacesForOneKey(t *testing.T) {
	onKeys(t, *racers, func(t *testing.T, k *keyed) {
		var racing sync.WaitGroup
		for _, m := range k.machines {
			racing.Go(func() {
				if !k.write(m, "ada") {
					t.Errorf("the write at %s was refused", m.Name)
				}
			})
		}
		racing.Wait()
		k.readEverywhere("ada")
		k.awaitGroups(1)
	})
}

func TestOneOfTheClaimsOfTheSameMicrosecondWins(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		parent, _ := k.registry.Service(serviceName)
		var winners atomic.Int32
		var racing sync.WaitGroup
		for _, m := range k.machines {
			racing.Go(func() {
				if _, err := m.records.CreateInstance(t.Context(), serviceName+"/ada", "", parent.Publication); err == nil {
					winners.Add(1)
				}
			})
		}
		racing.Wait()
		if winners.Load() != 1 {
			t.Errorf("%d nodes may found the instance", winners.Load())
		}
	})
}

func TestAFounderIsKilledAtEachStep(t *testing.T) {
	t.Parallel()
	for _, state := range []catalog.State{catalog.Creating, catalog.Ready} {
		for _, at := range []step{{state, false}, {state, true}} {
			t.Run(fmt.Sprintf("%+v", at), func(t *testing.T) {
				onKeys(t, 5, func(_ *testing.T, k *keyed) {
					founder := k.machines[4]
					resume := k.holdFounding(founder, "ada", at)
					k.powerOff(founder)
					resume()
					k.mustWrite(k.machines[0], "ada")
					k.boot(founder)
					k.mustWrite(founder, "ada")
					k.readEverywhere("ada")
					k.awaitGroups(1)
				})
			})
		}
	}
}

func TestAKeyCanBeUsedAfterAPowerCutDuringItsFounding(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"elected", "joined", "copied", "promoted"} {
		t.Run(event, func(t *testing.T) {
			onKeys(t, 3, func(_ *testing.T, k *keyed) {
				a, before := k.machines[0], k.count(event)
				var client sync.WaitGroup
				client.Go(func() { k.write(a, "ada") })
				for k.count(event) == before {
					time.Sleep(time.Millisecond)
				}
				k.blackOut()
				client.Wait()
				k.mustWrite(a, "ada")
				k.readEverywhere("ada")
			})
		})
	}
}

func TestAClaimThatArrivesAfterADeleteMakesNothing(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		sent := make(chan delivery, 100)
		k.carryBy(func(ctx context.Context, _ *machine, _ catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
			sent <- deliver
			return deliver(ctx)
		})
		k.mustWrite(k.machines[3], "ada")
		k.interfere.Store(nil)
		k.deleteKey(k.machines[0], "ada")
		for len(sent) > 0 {
			if outcome := testkit.Must((<-sent)(t.Context())); outcome.Record.State != catalog.Deleted {
				t.Errorf("a late proposal has led to %+v", outcome)
			}
		}
		k.readEverywhere("ada")
		k.awaitGroups(0)
	})
}

// A restore in place begins so, and a gateway that has missed a delete sees the same.
func TestAnInstanceThatHasBeenStoppedDoesNotDenyItsKey(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		a := k.machines[0]
		k.mustWrite(a, "ada")
		record, _ := a.records.Service(serviceName + "/ada")
		testkit.Must(a.operator.Retire(t.Context(), record.ID))
		if _, err := k.read(a, "ada"); err == nil {
			t.Error("the key has answered")
		}
	})
}

func TestADirectoryThatIsRestoredWithASiteDownFindsEveryInstance(t *testing.T) {
	onKeys(t, 6, func(_ *testing.T, k *keyed) {
		a, f := k.machines[0], k.machines[5]
		empty := k.saveDirectory(a)
		k.mustWrite(f, "ada")
		k.powerOff(f)
		k.split(3, true)
		k.restoreDirectory(a, empty)
		if _, err := k.read(a, "ada"); err == nil || k.write(a, "ada") {
			k.t.Error("a directory that has not heard from half of the sites has answered")
		}
		k.split(3, false)
		k.mustWrite(a, "ada")
		k.boot(f)
		k.readEverywhere("ada")
	})
}

func TestADirectoryOnOldDisksFindsEveryInstance(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]int{"restarted": 0, "recovered": 2} {
		t.Run(name, func(t *testing.T) {
			onKeys(t, 6, func(_ *testing.T, k *keyed) {
				a, members := k.machines[0], k.machines[:3]
				var old []*crashdisk.Disk
				for _, m := range members {
					old = append(old, m.disk.Clone())
				}
				k.mustWrite(k.machines[5], "ada")
				for i, m := range members {
					k.powerOff(m)
					m.disk = old[i]
					if i >= len(members)-wiped {
						m.disk = crashdisk.New(1)
					}
				}
				for _, m := range members {
					k.boot(m)
				}
				if wiped > 0 {
					k.recoverIfStuck(a)
				}
				k.mustWrite(a, "ada")
				k.readEverywhere("ada")
			})
		})
	}
}

func (k *keyed) recoverAt(at *machine, name string) {
	k.insist("a recovery", func() error {
		plan, err := at.operator.PlanRecovery(k.t.Context(), name)
		if err != nil {
			return err
		}
		return at.operator.Recover(k.t.Context(), name, plan)
	})
}

func TestARecoveredInstanceOutlivesADirectoryAndMembersThatKnowNothingOfIt(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		const name = serviceName + "/ada"
		a, f, lost := k.machines[0], k.machines[5], k.machines[3:5]
		k.mustWrite(f, "ada")
		saved := k.saveDirectory(a)
		for _, m := range lost {
			k.powerOff(m)
		}
		k.recoverAt(f, name)
		k.mustWrite(f, "ada")
		k.restoreDirectory(a, saved)
		k.isolate(f, true)
		for _, m := range lost {
			k.boot(m)
		}
		k.mustWrite(lost[0], "ada")
		k.isolate(f, false)
		k.readEverywhere("ada")
		k.awaitGroups(1)
	})
}

func TestARecoveredInstanceIsArchivedAsItsServiceSays(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		const name = serviceName + "/ada"
		f := k.machines[5]
		k.mustWrite(f, "ada")
		for _, m := range k.machines[3:5] {
			k.powerOff(m)
		}
		testkit.Must(k.roll(requestFor("unarchived", specWith("3s", keyedSpec+"archive: none\n"), "NAME")))
		k.insist("the catalog", func() error {
			if record, _ := k.registry.Service(serviceName); !record.Spec.Archive.None {
				return errors.New("the release is not published")
			}
			return nil
		})
		k.recoverAt(f, name)
		k.mustWrite(f, "ada")
		// No sweep may be needed for that, since none follows a directory's own recovery.
		history := testkit.Must(f.operator.Releases(t.Context(), name))
		if len(history) < 2 || history[1].Reason != "recover" || !history[1].Spec.Archive.None {
			t.Errorf("the instance went on with %+v", history)
		}
	})
}

// Only a gateway hears that it is ready, and forgets that in a power cut.
func TestAnInstanceThatHasAnsweredIsNotTakenForUnfinished(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		a, b, f := k.machines[0], k.machines[1], k.machines[5]
		empty := k.saveDirectory(a)
		k.carryBy(func(ctx context.Context, from *machine, _ catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
			outcome, err := deliver(ctx)
			if outcome.Record.State == catalog.Ready && from != b {
				return catalog.Outcome{}, catalog.ErrUnavailable
			}
			return outcome, err
		})
		k.write(f, "ada")
		k.mustWrite(b, "ada")
		k.carryBy(func(context.Context, *machine, catalog.Proposal, delivery) (catalog.Outcome, error) {
			return catalog.Outcome{}, catalog.ErrUnavailable
		})
		k.blackOut()
		k.restoreDirectory(a, empty)
		k.awaitOpen()
		k.interfere.Store(nil)
		k.mustWrite(a, "ada")
		k.readEverywhere("ada")
	})
}

func TestAFounderThatWasGivenUpCannotFinishInASealedDirectory(t *testing.T) {
	onKeys(t, 8, func(t *testing.T, k *keyed) {
		a, late, h := k.machines[0], k.machines[1], k.machines[7]
		empty := k.saveDirectory(a)
		resume := k.holdFounding(late, "ada", step{catalog.Ready, false})
		k.sever(late, h, true)
		k.sever(h, late, true)
		k.mustWrite(h, "ada")
		k.split(5, true)
		k.restoreDirectory(a, empty)
		resume()
		if _, err := k.read(late, "ada"); err == nil || k.write(late, "ada") {
			t.Error("a second history has answered")
		}
		k.split(5, false)
		k.readEverywhere("ada")
		k.awaitGroups(1)
	})
}

// Nothing then tells it from an instance whose disks are all lost, for which 404 would be wrong.
func TestAKeyWhoseDeletionIsForgottenWaitsToBeDeletedAgain(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		a := k.machines[0]
		k.mustWrite(a, "ada")
		saved := k.saveDirectory(a)
		k.deleteKey(a, "ada")
		k.awaitGroups(0)
		for _, m := range k.machines { // No mirror then has the tombstone.
			k.killProcess(m)
			testkit.Check(t, m.disk.RemoveAll("deleted-instances"))
			k.boot(m)
		}
		k.restoreDirectory(a, saved)
		k.awaitOpen()
		if _, err := k.read(a, "ada"); err == nil {
			t.Error("the key has answered")
		}
		k.insist("deleting again", func() error { return k.deleteAgain(a) })
		k.mustWrite(a, "ada")
		k.readEverywhere("ada")
	})
}

func TestACensusBringsBackTheDeletionsThatNodesRemember(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		a := k.machines[0]
		k.mustWrite(a, "ada")
		saved := k.saveDirectory(a)
		k.deleteKey(a, "ada")
		k.awaitGroups(0)
		k.restoreDirectory(a, saved)
		k.awaitOpen()
		if names := testkit.Must(a.instances.Names(t.Context(), serviceName)); len(names) > 0 {
			t.Errorf("the directory lists %v", names)
		}
	})
}

func TestANodeThatMissesADeleteAndANewDeployEndsItsInstances(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		a, f := k.machines[0], k.machines[5]
		k.mustWrite(f, "ada")
		k.isolate(f, true)
		began := k.now()
		k.registry.update(func(record *catalog.Service) bool { record.State = catalog.Deleted; return true })
		time.Sleep(time.Second)
		k.record("ada", call{kind: deleted, began: began})
		k.deployAnew("")
		if k.write(f, "ada") {
			t.Error("an instance of the deleted service has taken a write")
		}
		k.isolate(f, false)
		k.awaitGroups(0)
		k.mustWrite(a, "ada")
		k.mustWrite(f, "ada")
		k.readEverywhere("ada")
	})
}

func TestASweepThatIsCutOffHalfWayGoesOn(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		const keys = 6
		a := k.machines[0]
		for key := range keys {
			k.mustWrite(k.machines[key%4], fmt.Sprint("k", key))
		}
		code := release.Code{Spec: specWith("3s", keyedSpec+"env: {"+startEnv+": 2s}\n"), ImageDigest: "sha256:0"}
		next := release.Request{ID: "second", Code: &code}
		testkit.Must(a.operator.Deploy(t.Context(), serviceName, next, func(operator.Progress) {}))
		k.awaitStanding("half a sweep", func(s status.Standing) bool { return s.Current > 0 && s.Current < keys })
		k.blackOut()
		k.mustWrite(a, fmt.Sprint("k", keys))
		k.awaitStanding("the rest", func(s status.Standing) bool { return s.Release == 2 && s.Current == keys+1 })
		for key := range keys + 1 {
			k.readEverywhere(fmt.Sprint("k", key))
		}
	})
}

func TestAScanOfRandomKeysLeavesNothingBehind(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		d := k.machines[3]
		k.mustWrite(d, "ada")
		var refused atomic.Int32
		var scanning sync.WaitGroup
		for range 2000 {
			scanning.Go(func() {
				if _, err := k.read(d, fmt.Sprint("k", rand.Uint64())); err != nil {
					refused.Add(1)
				}
			})
		}
		scanning.Wait()
		if _, err := k.read(d, "ada"); err != nil || refused.Load() == 0 || len(d.records.Instances()) != 1 {
			t.Errorf("%d were refused, and the mirror has %d records (%v)", refused.Load(), len(d.records.Instances()), err)
		}
		k.awaitGroups(1)
	})
}

func TestAFounderThatHandsOverStillFinishes(t *testing.T) {
	onKeys(t, 5, func(t *testing.T, k *keyed) {
		founder := k.machines[4]
		founder.host.Health.Set(limping)
		time.Sleep(time.Second)
		if !k.write(founder, "ada") {
			t.Error("the write was refused")
		}
		k.readEverywhere("ada")
	})
}

func TestAFounderFindsOutThatItWasGivenUp(t *testing.T) {
	onKeys(t, 5, func(t *testing.T, k *keyed) {
		founder := k.machines[4]
		time.Sleep(time.Minute) // Nodes that have just met compare all their records anyway.
		resume := k.holdFounding(founder, "ada", step{catalog.Creating, true})
		record := testkit.Must(k.machines[0].records.Fetch(t.Context(), serviceName+"/ada"))
		tombstone := testkit.Must(k.machines[0].records.Abandon(t.Context(), record.ID))
		go func() { // The others hear of that once the founder depends on them, so it can publish nothing.
			for len(founder.host.Inquiries.LastVoters(record.ID)) < 2 {
				if !notify.Sleep(t.Context(), time.Millisecond) {
					return
				}
			}
			for _, other := range k.machines[:4] {
				if err := other.records.Learn(tombstone); err != nil {
					t.Error(err)
				}
			}
		}()
		resume()
		if !k.write(founder, "ada") {
			t.Error("the founder's gateway still refuses the key")
		}
		k.readEverywhere("ada")
	})
}

func TestANodeThatMissedThatItsServiceIsPrivateMakesNoInstance(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		a, d := k.machines[0], k.machines[3]
		public, _ := k.registry.Service(serviceName)
		d.oldRecord.Store(&public)
		k.mustWrite(d, "ada")
		code := release.Code{Spec: specWith("3s", keyedSpec+"private: true\n"), ImageDigest: "sha256:0"}
		next := release.Request{ID: "second", Code: &code}
		testkit.Must(a.operator.Deploy(t.Context(), serviceName, next, func(operator.Progress) {}))
		if k.write(d, "stranger") {
			t.Error("a stranger's write was acknowledged")
		}
		record, err := a.records.FetchStored(t.Context(), id.InstanceOf(serviceName, "stranger"))
		if err != nil || record.ID.Incarnation != 0 {
			t.Errorf("the stranger's key has the instance %s: %v", record.ID, err)
		}
	})
}

func TestAPendingReleaseReservesItsInstancesUntilItFails(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		code := release.Code{Spec: specWith("3s", keyedSpec+"env: {"+brokenEnv+": yes}\n"), ImageDigest: "sha256:0"}
		code.Spec.Instances.Max++
		awaitReserved := func(count int) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if k.registry.changed.Until(ctx, func() bool {
				record, _ := k.registry.Service(serviceName)
				return record.ReservedInstances.Max == count
			}) != nil {
				t.Errorf("the record never reserved %d instances", count)
			}
		}
		var watching sync.WaitGroup
		watching.Go(func() { awaitReserved(code.Spec.Instances.Max); awaitReserved(0) })
		next := release.Request{ID: "second", Code: &code}
		_, err := k.machines[0].operator.Deploy(t.Context(), serviceName, next, func(operator.Progress) {})
		watching.Wait()
		if err == nil {
			t.Error("the release did not fail")
		}
	})
}
