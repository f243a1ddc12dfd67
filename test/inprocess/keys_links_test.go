package inprocess

// Keys and deletions while links are cut.

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/retire"
)

func TestAClaimWhoseReplyWasLostGivesItsRoomBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		k := newKeyed(t, 1, 4, "")
		k.carryBy(func(ctx context.Context, from *machine, _ catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
			if outcome, err := deliver(ctx); from != k.machines[3] {
				return outcome, err
			}
			return catalog.Outcome{}, catalog.ErrUnavailable
		})
		k.write(k.machines[3], "ada")
		k.insist("a directory without rows", func() error {
			names, err := k.machines[0].instances.Names(t.Context(), serviceName)
			if len(names) > 0 {
				return fmt.Errorf("it lists %v", names)
			}
			return err
		})
	})
}

func TestAGatewayGoesAroundACutLinkToTheDirectory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		k := newKeyed(t, 1, 6, "env: {"+startEnv+": 6s}\n") // The directory asks after so slow a founder.
		leader, f := k.awaitRedundant(), k.machines[5]
		k.mustWrite(k.machines[2], "ada")
		k.sever(leader, f, true)
		k.sever(f, leader, true)
		k.mustWrite(f, "ada")
		k.mustWrite(f, "bob")
		k.judge()
	})
}

func TestAKeyThatIsMadeAsASiteIsLostDoesNotWaitForThatSite(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{2, 3} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			onKeys(t, 5, func(t *testing.T, k *keyed) {
				k.powerOff(k.machines[lost])
				began := k.now() // The clock is the bubble's.
				k.mustWrite(k.machines[4], "ada")
				if k.now()-began > 20*time.Second {
					t.Errorf("the key waited for %v", k.now()-began)
				}
			})
		})
	}
}

// deletion is a machine's [retire.Groups]. It calls before ahead of each retirement.
type deletion struct {
	at     *machine
	before func(catalog.Service) error
}

func (d deletion) Retire(ctx context.Context, group catalog.Service) (catalog.Retired, error) {
	if err := d.before(group); err != nil {
		return catalog.Retired{}, err
	}
	return d.at.operator.For(group).Retire(ctx, group.ID)
}

func (deletion) Flush(context.Context, catalog.Service) error { return errors.ErrUnsupported }

func (d deletion) Instances(ctx context.Context, service catalog.Service) ([]catalog.Service, error) {
	return d.at.instances.AllReady(ctx, service.ID.Name)
}

// stopForDeletion does all that `driftwell delete` does before it erases a service that has no archive.
func (k *keyed) stopForDeletion(at *machine, before func(catalog.Service) error) error {
	service, _ := k.registry.Service(serviceName)
	_, err := retire.Stop(k.t.Context(), deletion{at, before}, retire.Request{Service: service, Directory: at.instances})
	return err
}

func unhindered(catalog.Service) error { return nil }

func TestADeletionFailsWhileAnInstanceCanTakeWrites(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		a, f := k.machines[0], k.machines[5]
		k.mustWrite(f, "ada")
		k.split(4, true)
		if err := k.stopForDeletion(a, unhindered); err == nil {
			t.Error("the deletion went on")
		}
		k.mustWrite(f, "ada")
		k.split(4, false)
		k.insist("the deletion", func() error { return k.stopForDeletion(a, unhindered) })
		if k.write(f, "ada") {
			t.Error("the instance has taken another write")
		}
	})
}

func TestADeletionThatIsInterruptedMissesNoKeyAndCanBeFinished(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		b, d := k.machines[1], k.machines[3]
		k.mustWrite(b, "ada")
		resume := k.holdFounding(d, "late", step{catalog.Ready, false})
		if k.stopForDeletion(b, func(catalog.Service) error { return errors.New("its node has stopped") }) == nil {
			t.Fatal("the deletion went on")
		}
		resume()
		k.blackOut()
		k.awaitProven()
		if k.write(b, "new") {
			t.Error("a key was made after the deletion had begun")
		}
		for range 2 { // The second time, only the catalog had yet to hear of it.
			k.insist("the deletion", func() error { return k.stopForDeletion(b, unhindered) })
			if k.write(b, "ada") || k.write(d, "late") {
				t.Error("an instance has taken a write")
			}
			k.blackOut()
		}
	})
}

func TestADirectoryTellsOfADeletionThatHasNotFinished(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		b := k.machines[1]
		expect := func(want bool) {
			t.Helper()
			if b.instances.IsClosed(t.Context(), serviceName) != want {
				t.Errorf("closed is not %v", want)
			}
		}
		k.mustWrite(b, "ada")
		expect(false)
		if k.stopForDeletion(b, func(catalog.Service) error { return errors.New("its node has stopped") }) == nil {
			t.Fatal("the deletion went on")
		}
		expect(true)
		k.insist("the deletion", func() error { return k.stopForDeletion(b, unhindered) })
		expect(true)
	})
}
