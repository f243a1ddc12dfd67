package inprocess

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func requestFor(name string, s spec.Spec, env string) release.Request {
	s.Env = map[string]string{env: name}
	return release.Request{ID: name, Code: &release.Code{Spec: s, ImageDigest: "sha256:0"}}
}

// watchedCatalog calls before each time that a command looks a service up.
type watchedCatalog struct {
	operator.Catalog
	before func()
}

func (c watchedCatalog) Service(name string) (catalog.Service, bool) {
	c.before()
	return c.Catalog.Service(name)
}

// While a deploy's node looks away, the service is deleted and its name deployed again. The release never served.
func TestADeployDoesNotSucceedByTheHistoryOfAnotherIncarnation(t *testing.T) {
	t.Parallel()
	for _, numberTaken := range []bool{false, true} {
		t.Run(fmt.Sprint("number taken=", numberTaken), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, declared := newCluster(t, 1, 3), awakeSpec("")
				c.create(declared)
				founder, quiet := c.awaitRedundant(), func(operator.Progress) {}
				replace := sync.OnceFunc(func() {
					first := requestFor("next", declared, "NAME")
					c.registry.update(func(s *catalog.Service) bool { s.State = catalog.Deleted; return true })
					time.Sleep(10 * time.Second)
					c.registry.update(func(s *catalog.Service) bool {
						s.Ancestors, s.ID.Incarnation, s.State, s.Voting = []id.Incarnation{1}, 2, catalog.Creating, catalog.Voting{}
						s.Release, s.Members = 1, []id.Node{founder.Name}
						return true
					})
					record, _ := c.registry.Service(serviceName)
					founded := testkit.Must(founder.host.Create(t.Context(), record, founding.Material{First: first}, quiet))
					c.registry.update(func(s *catalog.Service) bool { s.Activate(founded); return true })
					if numberTaken {
						testkit.Must(founder.operator.Deploy(t.Context(), serviceName, requestFor("other", declared, "NAME"), quiet))
					}
				})
				client := *founder.operator
				client.Catalog = watchedCatalog{client.Catalog, func() {
					if c.count("release-begun") > 0 {
						replace()
					}
				}}
				deployed, err := client.Deploy(t.Context(), serviceName, requestFor("broken", declared, brokenEnv), quiet)
				if record, _ := c.registry.Service(serviceName); record.ID.Incarnation != 2 {
					t.Fatalf("the deploy ended before the service was replaced: %v", err)
				} else if err == nil {
					t.Errorf("a release that never served is said to be serving as release %d", deployed.Number)
				}
			})
		})
	}
}

// A delete has stopped the group, and then could not reach the catalog, which still lists the service as ready.
func TestAServiceThatIsHalfDeletedIsNotSaidToBeDeployed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("")
		c.create(declared)
		client := c.awaitRedundant().operator
		record, _ := c.registry.Service(serviceName)
		testkit.Must(client.Retire(t.Context(), record.ID))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		same := release.Request{ID: "same", Code: &release.Code{Spec: declared, ImageDigest: record.ImageDigest}}
		for _, request := range []release.Request{same, requestFor("changed", declared, "NAME")} {
			if _, err := client.Deploy(ctx, serviceName, request, func(operator.Progress) {}); !errors.As(err, new(release.Refusal)) {
				t.Errorf("the deploy %q gave %v", request.ID, err)
			}
		}
	})
}

// As after a recovery from a copy that had missed the release which gave the host up. A leaked secret cannot wait for a deploy.
func TestSecretsCanBeChangedThoughAHostHasPassedToAnotherService(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), awakeSpec("hosts: [lost.example]\n")
		c.create(declared)
		c.registry.hostsTaken.Store(true)
		sealed := testkit.Must(testkit.Must(release.NewVault(make([]byte, 32))).Seal(serviceName, map[string]string{"TOKEN": "a new one"}))
		roll := func(request release.Request) error {
			_, err := c.machines[0].operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		}
		if err := roll(release.Request{ID: "secrets", Set: sealed}); err != nil {
			t.Errorf("a change of secrets has failed: %v", err)
		}
		if err := roll(requestFor("code", declared, "NUMBER")); err == nil {
			t.Error("a deploy may name another service's host")
		}
	})
}

// All members are restored to before a deploy, and the catalog is not. The next deploy would have the lost one's number.
func TestAGroupThatHasGoneBackToBeforeADeployWaitsForRecovery(t *testing.T) {
	t.Parallel()
	for _, f := range []int{0, 1} {
		for _, sleep := range []string{"never", "10s"} {
			t.Run(fmt.Sprintf("f=%d,sleep=%s", f, sleep), func(t *testing.T) {
				inBubble(t, func(t *testing.T) { goBackToBeforeADeploy(t, specWith(sleep, fmt.Sprintf("f: %d\n", f))) })
			})
		}
	}
}

func goBackToBeforeADeploy(t *testing.T, declared spec.Spec) {
	c := newCluster(t, 1, 3)
	c.create(declared)
	a, members := c.machines[0], c.machines[:2*declared.F+1]
	deploy := func(at *machine, name string) error {
		_, err := at.operator.Deploy(t.Context(), serviceName, requestFor(name, declared, "NAME"), func(operator.Progress) {})
		return err
	}
	c.book(a, "first")
	c.awaitRedundant()
	var snapshots []*crashdisk.Disk
	for _, m := range members {
		snapshots = append(snapshots, m.disk.Clone())
	}
	before, _ := c.registry.Service(serviceName)
	testkit.Check(t, deploy(a, "lost"))
	time.Sleep(time.Second)
	for _, m := range members {
		c.powerOff(m)
	}
	for i, m := range members {
		m.disk = snapshots[i]
		c.boot(m)
	}
	time.Sleep(time.Minute)

	const advice = "`driftwell recover "
	if s := testkit.Must(a.operator.Status(t.Context(), serviceName)); s.Redundant || s.Release != 1 || !strings.Contains(s.Problem, advice) {
		t.Errorf("the status has release %d, redundant %v, and the problem %q", s.Release, s.Redundant, s.Problem)
	}
	if code, answer := c.send(c.machines[2], http.MethodGet, "/bookings", ""); code != http.StatusServiceUnavailable || !strings.Contains(string(answer), advice) {
		t.Errorf("a read got %d %s", code, answer)
	}
	// It is enough that either the primary or the deploy's node knows of the loss, as when the other runs an earlier version.
	primary := c.machines[testkit.Must(a.operator.Status(t.Context(), serviceName)).Primary.Node[0]-'a']
	other := c.machines[(slices.Index(c.machines, primary)+1)%3]
	for _, unaware := range []*machine{other, primary} {
		unaware.oldRecord.Store(&before)
		if err := deploy(other, "early"); !errors.As(err, new(release.Refusal)) {
			t.Errorf("a deploy before the recovery gave %v, while %s had an old record", err, unaware.Name)
		}
		unaware.oldRecord.Store(nil)
	}
	testkit.Check(t, c.recoverNow(a))
	c.book(c.machines[2], "later")
	testkit.Check(t, deploy(a, "next"))
	c.awaitRedundant()
	record, _ := c.registry.Service(serviceName)
	if customers := c.customers(a); record.Spec.Env["NAME"] != "next" || !slices.Equal(customers, []string{"first", "later"}) {
		t.Errorf("the catalog has the environment %v, and the bookings are %q", record.Spec.Env, customers)
	}
	if err := c.recoverNow(a); err == nil {
		t.Error("a sound service was recovered")
	}
}

// The catalog never had the lost release, so the group gives its number to the next. A gateway that knew the first has missed the second.
func TestAGatewayDoesNotRouteByALostReleaseWhoseNumberWasUsedAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, lost := newCluster(t, 1, 3), specWith("never", "f: 0\n")
		c.create(lost)
		a, cutOff := c.machines[0], c.machines[2]
		deploy := func(name string, declared spec.Spec) {
			testkit.Must(a.operator.Deploy(t.Context(), serviceName, requestFor(name, declared, "NAME"), func(operator.Progress) {}))
		}
		c.book(a, "first")
		c.awaitRedundant()
		snapshot := a.disk.Clone()
		before, _ := c.registry.Service(serviceName)
		cutOff.routesBy.Store(&before)
		deploy("lost", lost)
		c.customers(cutOff)

		c.powerOff(a)
		c.registry.update(func(s *catalog.Service) bool { s.Publication = before.Publication; return true })
		a.disk = snapshot
		c.boot(a)
		c.book(a, "second")
		next := lost
		next.Reads = nil
		deploy("next", next)

		for _, at := range []*machine{a, cutOff} {
			header := http.Header{"Idempotency-Key": {"once-at-" + string(at.Name)}}
			c.sendWith(at, header, http.MethodGet, "/bookings", "")
			if code, answered, _ := c.sendWith(at, header, http.MethodGet, "/bookings", ""); code != http.StatusOK {
				t.Fatalf("%s answers %d", at.Name, code)
			} else if answered.Get("Idempotent-Replayed") == "" && at == a {
				t.Fatal("the next release has not made it a write")
			} else if answered.Get("Idempotent-Replayed") == "" {
				t.Error("a write was run again, as a read")
			}
		}
	})
}
