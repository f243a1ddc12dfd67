package inprocess

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var placementSeeds = flag.Uint64("placement-seeds", 0, "how many seeds the trial of placement runs (make soak-placement)")

// upheaval is a cluster of seven machines, whose first is never harmed. Operators and the planner
// rearrange its service while two other machines are ruined for good, one after the other.
type upheaval struct {
	*storm
	ruined map[id.Node]string
	// crowdAt is the machine that reports demand, or nil.
	crowdAt atomic.Pointer[telemetry.Demand]
}

var ruins = map[string]func(*upheaval, *machine){
	"lost":      func(u *upheaval, m *machine) { u.powerOff(m) },
	"full disk": func(_ *upheaval, m *machine) { m.disk.SetCapacity(m.disk.Used() + 200<<20) },
	"no disk":   func(_ *upheaval, m *machine) { m.disk.SetCapacity(m.disk.Used()) },
	"no image": func(u *upheaval, m *machine) {
		m.stop()
		<-m.stopped
		u.boot(m)
		m.platform.lacksImages.Store(true)
	},
	"no mounts": func(_ *upheaval, m *machine) { m.platform.failMounts(true); m.platform.killApp() },
	"unheard": func(u *upheaval, m *machine) {
		for _, other := range u.machines {
			u.sever(m, other, true)
		}
	},
	"cut off from some": func(u *upheaval, m *machine) {
		for _, other := range u.machines[1:] {
			u.sever(other, m, u.rng.IntN(2) == 0)
		}
	},
	"flapping": func(u *upheaval, m *machine) {
		up, down := time.Duration(1+u.rng.IntN(8))*time.Second, time.Duration(3+u.rng.IntN(15))*time.Second
		u.processes.Go(func() {
			for notify.Sleep(u.t.Context(), up) {
				u.isolate(m, true)
				notify.Sleep(u.t.Context(), down)
				u.isolate(m, false)
			}
		})
	},
}

func (u *upheaval) status() status.Service {
	s, _ := u.machines[0].operator.Status(u.t.Context(), serviceName)
	return s
}

func (u *upheaval) node(name id.Node) catalog.Node { return u.registry.Nodes()[name[0]-'a'] }

// usableSites counts those that the service could have, apart from one node.
func (u *upheaval) usableSites(s spec.Spec, without id.Node) int {
	sites := map[id.Site]bool{}
	for _, n := range u.registry.Nodes() {
		if u.ruined[n.Name] == "" && !n.Draining && s.AllowsSite(n.Site) && n.Name != without {
			sites[n.Site] = true
		}
	}
	return len(sites)
}

// rearrange does one thing that is no fault, and leaves the service sites enough.
func (u *upheaval) rearrange(number int) {
	m, client := u.anyMachine(), u.machines[0].operator
	spared := u.ruined[m.Name] == "" && u.usableSites(u.spec, m.Name) > u.spec.Voters()
	switch kind := u.rng.IntN(8); {
	case kind < 3:
		request := mover.Request{Verb: []mover.Verb{mover.MovePrimary, mover.AddCopyAt, mover.DropCopyAt}[kind], Site: m.Site}
		u.note(m.Name, "ASKED", fmt.Sprint(request))
		u.commands.Go(func() {
			ctx, cancel := context.WithTimeout(u.t.Context(), 4*time.Minute)
			defer cancel()
			err := client.Change(ctx, serviceName, request, func(operator.Progress) {})
			u.note(client.Self, "ANSWERED", fmt.Sprint(request, err))
			if ctx.Err() != nil {
				u.t.Errorf("%v has not ended: %+v", request, u.status())
			}
		})
	case kind == 3 && spared:
		u.note(m.Name, "DRAIN", "")
		u.registry.editNode(int(m.Name[0]-'a'), func(n *catalog.Node) { n.Draining = !n.Draining })
	case kind == 4 && spared && m != u.machines[0] && len(u.ruined) == 0:
		site := []id.Site{u.anyMachine().Site, id.Site("new-" + m.Name)}[u.rng.IntN(2)]
		u.note(m.Name, "RELOCATE", string(site))
		u.relocate(m, site)
	case kind == 5:
		next := u.spec
		next.Copies, next.Sites, next.Env = next.F+1+u.rng.IntN(3), nil, map[string]string{"NUMBER": fmt.Sprint(number)}
		for _, other := range u.machines {
			if spared && other.Site != m.Site {
				next.Sites = append(next.Sites, other.Site)
			}
		}
		if u.usableSites(next, "") <= next.Voters() {
			next.Sites = nil
		}
		ctx, cancel := context.WithTimeout(u.t.Context(), 4*time.Minute)
		defer cancel()
		u.note(m.Name, "DEPLOY", fmt.Sprint(next.Copies, next.Sites))
		_, err := client.Deploy(ctx, serviceName, release.Request{ID: fmt.Sprint(number), Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}}, func(operator.Progress) {})
		u.note(m.Name, "DEPLOYED", fmt.Sprint(err))
		if ctx.Err() != nil {
			u.t.Errorf("a deploy has not ended: %+v", u.status())
		}
		time.Sleep(2 * time.Second)
		record, _ := u.registry.Service(serviceName)
		u.spec = record.Spec
	case u.ruined[m.Name] == "":
		u.note(m.Name, "CROWD", "")
		demand := &telemetry.Demand{Site: m.Site, Peers: m.host.Peers, Service: u.registry.Service}
		u.processes.Go(func() { demand.Run(u.t.Context()) })
		u.crowdAt.Store(demand)
	}
}

func (u *upheaval) changes() (n int) {
	for _, kind := range []string{"witness-added", "copy-started", "promoted", "demoted", "removed", "handover-started", "elected", "plan-abandoned"} {
		n += u.count(kind)
	}
	return n
}

// flaw says how the service differs from what its spec asks for, judged by what has really been done to the machines.
func (u *upheaval) flaw(s status.Service) string {
	voters, copies, all := map[id.Site]bool{}, map[id.Site]bool{}, 0
	for _, m := range s.Members {
		n, ruin := u.node(m.Node), u.ruined[m.Node]
		if ruin == "" && (n.Draining || !u.spec.AllowsSite(n.Site)) {
			return fmt.Sprintf("%s is still a member", m.Node)
		}
		if m.Role != status.RoleWitness && ruin == "" {
			all++
		}
		if m.Voter && m.Up && ruin != "lost" && ruin != "unheard" {
			voters[n.Site] = true
			if ruin != "no image" && (m.Role == status.RolePrimary || m.Role == status.RoleBackup) {
				copies[n.Site] = true
			}
		}
	}
	cutOff := slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return u.ruined[m.Node] == "cut off from some" })
	sound := s.Redundant && s.Problem == "" || cutOff && lacksOnlyALink(s)
	switch {
	case len(voters) < u.spec.Voters() || len(copies) <= u.spec.F:
		return fmt.Sprintf("there are voters at %d sites, and copies at %d", len(voters), len(copies))
	case all > u.spec.Copies:
		return fmt.Sprintf("there are %d copies", all)
	case !sound || s.Plan != mover.Plan{}:
		return "the status is not that of a service at rest"
	}
	return ""
}

// settle waits until the group has been as it should be, and left alone, for longer than any of its timers but one.
func (u *upheaval) settle() {
	u.commands.Wait()
	var last status.Service
	flaw, changes, since := "", u.changes(), time.Now()
	for began := since; time.Since(since) < 70*time.Second; time.Sleep(time.Second) {
		s := u.status()
		if now, n := u.flaw(s), u.changes(); now != "" || n != changes {
			flaw, last, changes, since = now, s, n, time.Now()
		}
		if time.Since(began) > 8*time.Minute {
			u.t.Fatalf("the group never comes to rest (%s), with %v: %+v", flaw, u.ruined, last)
		}
	}
	u.book(u.machines[0], fmt.Sprint("at rest ", changes, u.rng.Uint64()))
}

func runUpheaval(t *testing.T, seed uint64) {
	u := &upheaval{storm: &storm{rng: rand.New(rand.NewPCG(seed, 1))}, ruined: map[id.Node]string{}}
	u.cluster = newClusterOn(t, seed, 7, func(from, to byte) time.Duration {
		return time.Duration(2+max(from, to)/3-min(from, to)/3)*time.Millisecond + time.Duration(max(from, to)/3-min(from, to)/3)*30*time.Millisecond
	})
	u.relocate(u.machines[6], u.machines[u.rng.IntN(7)].Site)
	time.Sleep(5 * time.Second)
	text := strings.NewReplacer("3s", []string{"3s", "never"}[u.rng.IntN(2)], "manual", []string{"manual", "auto"}[u.rng.IntN(2)]).Replace(marketSpec)
	if seed%4 == 0 {
		text += "f: 2\n"
	}
	u.spec = testkit.Must(spec.Parse("market.yaml", []byte(text)))
	u.note("", "SPEC", text)
	u.create(u.spec)
	u.awaitRedundant()
	u.processes.Go(func() {
		for notify.Sleep(t.Context(), time.Second) {
			for range 200 {
				if demand := u.crowdAt.Load(); demand != nil {
					demand.Count(telemetry.Attempt{Service: serviceName, Write: true, Answered: true})
				}
			}
		}
	})

	names := slices.Sorted(maps.Keys(ruins))
	for round := range 2 {
		for i := range 5 {
			u.rearrange(10*round + i)
			u.pause([]time.Duration{time.Second, 10 * time.Second}[u.rng.IntN(2)])
		}
		if round == 0 && u.count("RELOCATE") > 0 {
			u.settle() // Two members at one site are a fault too.
		}
		u.rearrange(10*round + 5)
		u.pause(500 * time.Millisecond)
		s := u.status()
		victim := u.anyMachine()
		if len(s.Members) > 0 {
			victim = u.machines[s.Members[u.rng.IntN(len(s.Members))].Node[0]-'a']
		}
		if name := names[u.rng.IntN(len(names))]; victim != u.machines[0] && u.ruined[victim.Name] == "" && u.usableSites(u.spec, victim.Name) >= u.spec.Voters() {
			u.note(victim.Name, "FAULT", name)
			u.ruined[victim.Name] = name
			ruins[name](u, victim)
		}
		if u.rng.IntN(3) == 0 {
			u.note("", "FAULT", "the catalog is away")
			record, _ := u.registry.Service(serviceName)
			for _, m := range u.machines {
				m.oldRecord.Store(&record)
			}
			u.pause(90 * time.Second)
			for _, m := range u.machines {
				m.oldRecord.Store(nil)
			}
			u.note("", "MENDED", "the catalog is back")
		}
		u.settle()
	}
}

func TestAGroupComesToRestAsItsSpecAsksWhateverIsDoneToIt(t *testing.T) {
	if *alone {
		testkit.Bubble(t, func(t *testing.T) { runUpheaval(t, *firstSeed) })
		return
	}
	first, name := max(*firstSeed, 1), t.Name()
	for seed := first; seed < first+*placementSeeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			args := []string{"-test.run", name, "-test.timeout", hangTimeout, "-alone", "-seed", fmt.Sprint(seed)}
			output, err := exec.Command(os.Args[0], args...).CombinedOutput()
			if err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
