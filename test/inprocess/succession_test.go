package inprocess

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (c *cluster) roll(request release.Request) (operator.Deployed, error) {
	return c.machines[0].operator.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {})
}

func expectFailure(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want a failure that says %q", err, says)
	}
}

func TestAReleaseThatIgnoresTheDataIsRefusedWhereTheAppHasNeverRun(t *testing.T) {
	t.Parallel()
	for _, unrehearsed := range []bool{false, true} {
		t.Run(fmt.Sprint("unrehearsed=", unrehearsed), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, declared := newCluster(t, 1, 3), awakeSpec("")
				c.create(declared)
				c.book(c.awaitRedundant(), "ann")
				c.changePower(release.Stop)
				c.change(c.machines[0], mover.MovePrimary, c.machines[1].Site)
				request := requestFor("astray", declared, astrayEnv)
				request.Unrehearsed = unrehearsed
				_, err := c.roll(request)
				expectFailure(t, err, "without looking at the existing data")
				request.ID, request.Forced = "forced", true
				testkit.Must(c.roll(request))
			})
		})
	}
}

func TestAReleaseIsNotJudgedByAStartThatCameBeforeTheData(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		c.create(declared)
		at := c.awaitRedundant()
		c.book(at, "ann")
		first := requestFor("stored", declared, seekEnv)
		first.Forced = true
		testkit.Must(c.roll(first))
		if code, answer := c.send(at, http.MethodPost, storePath+"?1", ""); code != http.StatusOK {
			t.Fatalf("the write got %d: %v", code, answer)
		}
		_, err := c.roll(requestFor("elsewhere", declared, seekEnv))
		expectFailure(t, err, "without looking at the existing data")
	})
}

func TestASecretThatKeepsTheAppFromStartingIsRefusedWhileItIsStopped(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, vault := newCluster(t, 1, 3), testkit.Must(release.NewVault(make([]byte, 32)))
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "ann")
		c.changePower(release.Stop)
		set := func(name string) (operator.Deployed, error) {
			sealed := testkit.Must(vault.Seal(serviceName, map[string]string{name: "yes"}))
			return c.roll(release.Request{ID: name, Set: sealed, Unrehearsed: true})
		}
		_, err := set(brokenEnv)
		expectFailure(t, err, "stays stopped")
		if !testkit.Must(set("HARMLESS")).History.Current().Spec.Stopped {
			t.Error("a secret has started the service")
		}
		c.changePower(release.Start)
		if got := c.customers(c.machines[0]); !slices.Equal(got, []string{"ann"}) {
			t.Errorf("the bookings are %q", got)
		}
	})
}

func TestARequestThatChangesNothingFailsWhileTheAppDoesNotStart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		c.create(declared)
		at := c.awaitRedundant()
		at.platform.breaksApps.Store(true)
		at.platform.killApp()
		c.await("the crash", func(s status.Service) bool { return s.Problem != "" })
		same := release.Request{ID: "same", Code: &release.Code{Spec: declared, ImageDigest: "sha256:0"}}
		for _, request := range []release.Request{same, {ID: "start", Power: release.Start}} {
			_, err := c.roll(request)
			expectFailure(t, err, "does not become healthy")
		}
		at.platform.breaksApps.Store(false)
		c.book(at, "ann")
		if !testkit.Must(c.roll(same)).Unchanged {
			t.Error("the same code has made a release")
		}
	})
}

func TestAStoppedServiceIsReadyForACommandAndCanStillBeStarted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.changePower(release.Stop)
		transport := testkit.Must(c.machines[0].operator.Exec(t.Context(), serviceName, "someone"))
		defer func() { _ = transport.Close() }() // The start has ended it.
		c.changePower(release.Start)
		c.book(c.machines[0], "ann")
	})
}

func TestARecoveryNamesTheReleasesThatItUndoesAndKeepsTheirSafeguards(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
		c.create(declared)
		c.book(primary, "ann")
		if s := c.awaitRedundantAt(primary); s.Member(backup.Name).Role != status.RoleBackup {
			t.Fatalf("want the replica at b: %+v", s)
		}
		c.powerOff(backup)
		declared.Private, declared.Sites = true, []id.Site{primary.Site, backup.Site, witness.Site}
		testkit.Must(c.roll(requestFor("private", declared, "NAME")))
		c.changePower(release.Stop)
		recorded := func(number id.Release) func(status.Service) bool {
			return func(status.Service) bool {
				record, _ := c.registry.Service(serviceName)
				return record.Release >= number
			}
		}
		c.await("the catalog", recorded(3))
		for _, m := range []*machine{primary, witness} {
			c.powerOff(m)
			m.disk = crashdisk.New(1)
		}
		for _, m := range c.machines {
			c.boot(m)
		}
		var plan operator.Recovery
		c.await("a plan", func(status.Service) bool {
			var err error
			plan, err = backup.operator.PlanRecovery(t.Context(), serviceName)
			return err == nil
		})
		if !strings.Contains(plan.Warning, "Releases 2 and 3 would be undone") {
			t.Errorf("the plan says: %s", plan.Warning)
		}
		testkit.Check(t, backup.operator.Recover(t.Context(), serviceName, plan))
		c.awaitRedundant()
		c.await("the catalog", recorded(1))
		record, _ := c.registry.Service(serviceName)
		if now := record.Spec; !now.Private || !now.Stopped || !slices.Equal(now.Sites, declared.Sites) {
			t.Errorf("the service goes on with %+v", now)
		}
		if started := c.changePower(release.Start); started.Number != 5 || started.History.Current().Spec.Env["NAME"] != "" {
			t.Errorf("it is started as %+v", started.History.Current())
		}
	})
}

func TestAReleaseMustFindTheDataIfTheCurrentOneCannotBeRehearsed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		first := declared
		first.Env = map[string]string{onlineEnv: "1"}
		c.create(first)
		c.book(c.awaitRedundant(), "ann")
		c.changePower(release.Stop)
		c.change(c.machines[0], mover.MovePrimary, c.machines[1].Site)
		_, err := c.roll(requestFor("elsewhere", declared, seekEnv))
		expectFailure(t, err, "could not be started to see")
	})
}

func TestAReleaseMustFindWhatTheCurrentOneSavesOnlyAsItStops(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("stop_grace: 1s\n")
		declared.Env = map[string]string{dumpEnv: "1", seekEnv: "dump"}
		c.create(declared)
		c.awaitRedundant()
		_, err := c.roll(requestFor("elsewhere", declared, seekEnv))
		expectFailure(t, err, "without looking at the existing data")
	})
}

func TestAReleaseIsNotFailedForDamageToItsImage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		c.create(declared)
		at := c.awaitRedundant()
		at.platform.hasDamagedImage.Store(true)
		_, err := c.roll(requestFor("next", declared, "NAME"))
		testkit.Check(t, err)
		c.changePower(release.Stop)
		at.platform.hasDamagedImage.Store(true)
		c.changePower(release.Start)
		c.book(at, "ann")
	})
}
