package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/rollout"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// rebuildBehind loses the catalog's data, after b has made changes to a first deploy that a has missed. It returns with
// only a running, so the catalog is sealed until b is started.
func rebuildBehind(t *testing.T, activated bool, missed func(b *catalog.Catalog, service id.Service)) (a *catalog.Catalog, startB func() *catalog.Catalog, service id.Service) {
	cluster := controltest.NewCluster(t, 1)
	behind, ahead := cluster.Config(node("a")), cluster.Config(node("b"))
	visit(t, ahead)
	a, stop := follow(t, behind)
	service = testkit.Must(a.Create(t.Context(), "", declare("shop", "first.example"), "sha256:0", "b")).ID
	if activated {
		testkit.Must(a.Activate(t.Context(), service))
	}
	stop()
	b, stop := follow(t, ahead)
	missed(b, service)
	stop()
	cluster.Rebuild()
	a, _ = follow(t, behind)
	awaitSealed(t, a, "b")
	return a, func() *catalog.Catalog {
		b, _ := follow(t, ahead)
		awaitOpen(t, b)
		awaitOpen(t, a)
		return b
	}, service
}

func publish(t *testing.T, c *catalog.Catalog, service id.Service, number id.Release, host string) {
	t.Helper()
	check(t, c.PublishRelease(t.Context(), service, catalog.Publication{Release: number, Spec: declare(service.Name, host)}))
}

func TestMirrorsFollowALeaderThatHadMissedChangesBeforeARebuild(t *testing.T) {
	t.Parallel()
	for name, voting := range map[string]catalog.Voting{"the same voters": {}, "later voters": {Voters: []id.Node{"a"}, Index: 9, Term: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) {
				for number := range id.Release(8) {
					publish(t, b, service, number+2, "old.example")
				}
			})
			b := startB()
			check(t, a.PublishMembers(t.Context(), service, "a", []id.Node{"a"}, voting))
			await(t, "b follows the new primary", func() bool { record, _ := b.Service("shop"); return record.Primary == "a" })
			if record, err := b.Lookup("old.example"); err != nil || record.Release != 9 {
				t.Errorf("b has gone back to release %d: %v", record.Release, err)
			}
			publish(t, a, service, 10, "new.example")
			await(t, "b drops the old host", lookupFails(b, "old.example", catalog.ErrUnknownService))
			_, err := b.Lookup("new.example")
			check(t, err)
		})
	}
}

func TestAnOldRecordThatIsWrittenBackFreesNoOtherServicesHost(t *testing.T) {
	t.Parallel()
	var heir id.Service
	a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) {
		publish(t, b, service, 2, "old.example")
		heir = deploy(t, b, declare("heir", "first.example")).ID
	})
	b := startB()
	check(t, b.PublishMembers(t.Context(), heir, "b", []id.Node{"b"}, catalog.Voting{}))
	check(t, a.PublishMembers(t.Context(), service, "a", []id.Node{"a"}, catalog.Voting{}))
	publish(t, a, service, 2, "old.example")
	_, err := b.Create(t.Context(), "", declare("third", "first.example"), "sha256:0", "b")
	wantConflict(t, "taking a host that is in use", err)
}

func TestALeaderThatMissedTheEndOfADeployDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	a, startB, service := rebuildBehind(t, false, func(b *catalog.Catalog, service id.Service) { testkit.Must(b.Activate(t.Context(), service)) })
	check(t, a.PublishMembers(t.Context(), service, "a", []id.Node{"a"}, catalog.Voting{Voters: []id.Node{"a"}, Index: 9, Term: 2}))
	b := startB()
	_, err := b.Abandon(t.Context(), service)
	wantConflict(t, "abandoning a service that has served", err)
	await(t, "the leader hears that the service is ready", lookupFails(a, "shop", nil))
}

// Machines that were restored may run an earlier release than a mirror remembers. They commit a restart first.
func TestARestartedGroupMayGoBackToAnEarlierRelease(t *testing.T) {
	t.Parallel()
	a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) { publish(t, b, service, 2, "old.example") })
	voting := catalog.Voting{Voters: []id.Node{"a"}, Index: 9, Term: 2}
	voting.Restarts.Count = 1
	check(t, a.PublishMembers(t.Context(), service, "a", []id.Node{"a"}, voting))
	if record, _ := startB().Service("shop"); record.Release != 1 {
		t.Errorf("b routes by release %d, which the group does not have", record.Release)
	}
}

// deployed returns what a leader publishes once each of the specs has been deployed in turn. A repeat stands for a change of secrets.
func deployed(specs ...spec.Spec) catalog.Publication {
	var history release.History
	for i, declared := range specs {
		history = append(history, release.Release{Number: id.Release(i + 1), State: release.Superseded, Code: release.Code{Spec: declared}})
	}
	history[len(history)-1].State = release.Current
	return rollout.Serving(history)
}

func TestALeaderThatMissedThePassingOfAHostKeepsIt(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	behind := cluster.Config(node("a"))
	a, stop := follow(t, behind)
	shop, heir := deploy(t, a, declare("shop", "first.example")).ID, deploy(t, a, declare("heir")).ID
	stop()
	givenUp, taken := deployed(declare("shop", "first.example"), declare("shop")), deployed(declare("heir"), declare("heir", "first.example"))
	b, stop := follow(t, cluster.Config(node("b")))
	check(t, b.PublishRelease(ctx, shop, givenUp))
	check(t, b.PublishRelease(ctx, heir, taken))
	stop()
	cluster.Rebuild()

	a, _ = follow(t, behind)
	check(t, a.PublishRelease(ctx, heir, taken))
	check(t, a.PublishRelease(ctx, shop, givenUp))
	if holder, err := a.Lookup("first.example"); holder.ID != heir {
		t.Errorf("the host leads to %q: %v", holder.ID.Name, err)
	}
	awaitOpen(t, a)
	_, err := a.Create(ctx, "", declare("third", "first.example"), "sha256:0", "a")
	wantConflict(t, "taking a host that is in use", err)
}

func TestNoReleaseOfAGroupThatHasGoneBackTakesAnotherServicesHost(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	first := declare("shop", "first.example")
	shop := deploy(t, c, first).ID
	check(t, c.PublishRelease(t.Context(), shop, deployed(first, declare("shop"))))
	heir := deploy(t, c, declare("heir", "first.example")).ID

	pending := deployed(first)
	pending.ReservedHosts = first.Hosts
	wantConflict(t, "reserving a host that is in use", c.PublishRelease(t.Context(), shop, pending))
	check(t, c.PublishRelease(t.Context(), shop, deployed(first, first, first)))
	if holder, err := c.Lookup("first.example"); holder.ID != heir {
		t.Errorf("after two changes of secrets the host leads to %q: %v", holder.ID.Name, err)
	}
}

// wantVacated deploys a service with a host, and expects to hear that some node may still lead that host elsewhere.
func wantVacated(t *testing.T, c *catalog.Catalog, host string) {
	t.Helper()
	heir := deploy(t, c, declare("heir", host))
	if testkit.Must(c.Vacated(t.Context(), "heir", heir.Spec.Hosts)) != host {
		t.Errorf("it is forgotten that a node may still lead %s to shop", host)
	}
}

func TestALeaderThatMissedAHostAltogetherListsItAsGivenUp(t *testing.T) {
	t.Parallel()
	specs := []spec.Spec{declare("shop", "first.example"), declare("shop", "brief.example"), declare("shop")}
	a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) {
		check(t, b.PublishRelease(t.Context(), service, deployed(specs[:2]...)))
		check(t, b.PublishRelease(t.Context(), service, deployed(specs...)))
	})
	check(t, a.PublishRelease(t.Context(), service, deployed(specs...)))
	wantVacated(t, startB(), "brief.example")
}

// deployedSince returns what a leader publishes whose history begins at a release, and whose service has had no host since.
func deployedSince(oldest id.Release) catalog.Publication {
	code := release.Code{Spec: declare("shop")}
	return rollout.Serving(release.History{{Number: oldest, State: release.Superseded, Code: code}, {Number: oldest + 1, State: release.Current, Code: code}})
}

// No group can name the host any more. Only b's mirror has it, so no other service may have it until b has answered.
func TestALeaderThatMissedMoreThanItsHistoryHoldsLeavesNoNodeWithAnOldHost(t *testing.T) {
	t.Parallel()
	for name, writeBack := range map[string]func(*testing.T, *catalog.Catalog, id.Service) error{
		"with its voters": func(t *testing.T, a *catalog.Catalog, service id.Service) error {
			return a.PublishGroup(t.Context(), service, "a", []id.Node{"a"}, catalog.Voting{}, deployedSince(3))
		},
		"alone": func(t *testing.T, a *catalog.Catalog, service id.Service) error {
			return a.PublishRelease(t.Context(), service, deployedSince(3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) {
				publish(t, b, service, 2, "brief.example")
			})
			check(t, writeBack(t, a, service))
			_, err := a.Create(t.Context(), "", declare("heir", "brief.example"), "sha256:0", "a")
			wantSealed(t, "taking the host", err)
			if found, err := startB().Lookup("brief.example"); err == nil {
				t.Errorf("the catalog is open, and b still leads the host to %v", found.ID)
			}
		})
	}
}

func TestAHistoryThatDropsWhatTheRecordHasSeenHoldsUpNoDeploy(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	service := deploy(t, c, declare("shop")).ID
	for oldest := range id.Release(3) {
		check(t, c.PublishRelease(t.Context(), service, deployedSince(oldest+1)))
	}
	testkit.Must(c.Reincarnate(t.Context(), service, "a"))
	check(t, c.PublishRelease(t.Context(), testkit.Must(c.Fetch(t.Context(), "shop")).ID, deployedSince(3)))
	other := deploy(t, c, declare("other", "other.example"))
	if host := testkit.Must(c.Vacated(t.Context(), "other", other.Spec.Hosts)); host != "" {
		t.Errorf("%s is in doubt", host)
	}
}

// A node that is cut off during the deploy keeps this record, and nothing may be left to say so if the deploy fails.
func TestAHostThatIsOnlyReservedLeadsNowhere(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	first, next := declare("shop", "first.example"), declare("shop", "first.example", "brief.example")
	service, pending := deploy(t, c, first).ID, deployed(first)
	pending.ReservedHosts = next.Hosts
	check(t, c.PublishRelease(t.Context(), service, pending))
	for host, want := range map[string]error{"shop": nil, "first.example": nil, "brief.example": catalog.ErrCreating} {
		if !lookupFails(c, host, want)() {
			t.Errorf("while the deploy is pending, %s does not give %v", host, want)
		}
	}
	check(t, c.PublishRelease(t.Context(), service, deployed(first, next)))
	testkit.Must(c.Lookup("brief.example"))
}

func TestARestartedGroupWithAnOldRecordTakesNoMirrorBack(t *testing.T) {
	t.Parallel()
	serving := deployed(declare("shop", "first.example"), declare("shop", "new.example"))
	a, startB, service := rebuildBehind(t, true, func(b *catalog.Catalog, service id.Service) {
		check(t, b.PublishRelease(t.Context(), service, serving))
	})
	voting := catalog.Voting{Voters: []id.Node{"a"}, Index: 9, Term: 2}
	voting.Restarts.Count = 1
	check(t, a.PublishGroup(t.Context(), service, "a", []id.Node{"a"}, voting, serving))
	if record, _ := startB().Service("shop"); record.Release != 2 || record.Voting.Index != 9 {
		t.Errorf("b has release %d, and the voters %+v", record.Release, record.Voting)
	}
}

// A group that has gone back gives a lost release's number to another. An earlier version let it do so beside the lost one's record.
func TestARecordOfALostReleaseGivesWayToTheNextOfItsNumber(t *testing.T) {
	t.Parallel()
	a, startB, service := rebuildBehind(t, true, func(*catalog.Catalog, id.Service) {})
	startB()
	record, _ := a.Service("shop")
	p := catalog.Publication{Release: 2, Spec: record.Spec, ImageDigest: record.ImageDigest}
	p.Spec.Hosts = []string{"lost.example"}
	check(t, a.PublishRelease(t.Context(), service, p))
	for what, change := range map[string]func(){
		"image": func() { p.ImageDigest = "sha256:next" },
		"spec":  func() { p.Spec.Writes = []string{"GET /jobs"} },
		"hosts": func() { p.Spec.Hosts = []string{"next.example"} },
	} {
		change()
		check(t, a.PublishRelease(t.Context(), service, p))
		if record, _ = a.Service("shop"); record.ImageDigest != p.ImageDigest || !record.Spec.Equal(p.Spec) {
			t.Errorf("the record keeps the lost release's %s", what)
		}
	}
	// A leader publishes until the record shows what it has, so what JSON does not keep must not count.
	p.Spec.Env = map[string]string{}
	if !record.Shows(p) {
		t.Error("the record does not show what was published")
	}
}

// Nodes fill a new catalog with records that the old one had, so one can well come to have the same revision.
func TestARebuildIsNoticedThoughTheLastRecordHasItsOldRevision(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	register := func(name id.Node) {
		c, stop := follow(t, cluster.Config(node(name)))
		await(t, "the node has registered", c.Connected)
		stop()
	}
	a, stop := follow(t, cluster.Config(node("a")))
	deploy(t, a, declare("shop")) // which takes two revisions
	register("last")
	await(t, "a has seen the last record", func() bool { _, known := a.Node("last"); return known })
	stop()
	cluster.Rebuild()
	for _, name := range []id.Node{"b", "c", "d", "last"} {
		register(name)
	}
	testkit.Run(t, a.Run)
	await(t, "the catalog answers", a.Connected)
	wantStored(t, cluster, "shop", isReady)
}
