package inprocess

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// After a recovery the other members can fetch an image, but are slow to make a copy.
func TestARecoveredServiceAcknowledgesNoCommandOnOneCopy(t *testing.T) {
	t.Parallel()
	declared := awakeSpec("")
	declared.Placement = spec.PlacementAuto
	sealed := testkit.Must(testkit.Must(release.NewVault(make([]byte, 32))).Seal(serviceName, map[string]string{"TOKEN": "a new one"}))
	deploy := func(request release.Request) func(*cluster) error {
		return func(c *cluster) error {
			_, err := c.machines[0].operator.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		}
	}
	for name, command := range map[string]func(*cluster) error{
		"deploy":  deploy(requestFor("second", declared, "NAME")),
		"secrets": deploy(release.Request{ID: "secrets", Set: sealed}),
		"pause": func(c *cluster) error {
			_, err := c.machines[0].operator.Placement(c.t.Context(), serviceName, placement.Order{Verb: placement.Pause})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				founder, others := c.machines[0], c.machines[1:]
				c.create(declared)
				for _, m := range others {
					c.powerOff(m)
				}
				c.recoverIfStuck(founder)
				for _, m := range others {
					m.disk = crashdisk.New(1)
					m.disk.SetFault(failSome(crashdisk.Write, "/blocks", 0, math.MaxInt))
					c.boot(m)
				}
				time.Sleep(5 * time.Second)
				if command(c) == nil {
					t.Errorf("it is acknowledged with one copy: %+v", testkit.Must(founder.operator.Status(t.Context(), serviceName)).Members)
				}
				for _, m := range others {
					m.disk.SetFault(nil)
				}
				c.awaitRedundantAt(founder)
				testkit.Check(t, command(c))
			})
		})
	}
}

// All but one of the spec's sites are lost, so the recovered group cannot grow until a deploy allows others.
func TestADeployGivesARecoveredServiceTheSitesThatItNeeds(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 5)
		founder := c.machines[0]
		c.create(awakeSpec("sites: [a, b, c]\n"))
		c.powerOff(c.machines[1])
		c.powerOff(c.machines[2])
		c.recoverIfStuck(founder)
		deploy := func(request release.Request) error {
			_, err := founder.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		}

		request := requestFor("second", awakeSpec("sites: [a, d, e]\n"), "NAME")
		rebuilt := requestFor("rebuilt", request.Code.Spec, "NAME")
		rebuilt.Code.ImageDigest = "sha256:1"
		if err := deploy(rebuilt); err == nil || !strings.Contains(err.Error(), "the image that it runs") {
			t.Errorf("a new image, which only one member would have, gives %v", err)
		}
		testkit.Check(t, deploy(request))
		if copies, voters := c.liveCopies(founder); copies < 2 || voters < 2 {
			t.Errorf("it is acknowledged with %d copies and %d voters", copies, voters)
		}
		c.awaitRedundantAt(founder)
	})
}

// Only a release that allows another site can help the group to grow.
func TestARecoveredServiceRunsNoNewReleaseOnOneCopy(t *testing.T) {
	t.Parallel()
	vault := testkit.Must(release.NewVault(make([]byte, 32)))
	sealed := testkit.Must(vault.Seal(serviceName, map[string]string{"TOKEN": "a new one"}))
	for name, test := range map[string]struct {
		sites   string
		request release.Request
	}{
		"a deploy":         {"", requestFor("second", awakeSpec(""), "NAME")},
		"secrets":          {"", release.Request{ID: "secrets", Set: sealed}},
		"fewer sites":      {"", requestFor("second", awakeSpec("sites: [a, b, c]\n"), "NAME")},
		"in another order": {"sites: [a, b, c]\n", requestFor("second", awakeSpec("sites: [c, b, a]\n"), "NAME")},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				founder := c.machines[0]
				c.create(awakeSpec(test.sites))
				c.powerOff(c.machines[1])
				c.powerOff(c.machines[2])
				c.recoverIfStuck(founder)
				before := testkit.Must(founder.operator.Status(t.Context(), serviceName)).Release
				_, err := founder.operator.Deploy(t.Context(), serviceName, test.request, func(operator.Progress) {})
				if err == nil {
					t.Fatal("it is acknowledged")
				}
				after := testkit.Must(founder.operator.Status(t.Context(), serviceName)).Release
				if after > max(before, 1) {
					t.Errorf("the deploy took effect with one copy: release %d serves", after)
				}
			})
		})
	}
}
