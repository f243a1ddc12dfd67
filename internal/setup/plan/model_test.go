package plan

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

var errInjected = errors.New("injected failure")

// world is machines and an operator's directory, on which steps have the agent's effects, one write at a time.
// It fails the test at any write that breaks one of the package's promises.
type world struct {
	t      *testing.T
	random *rand.Rand
	home   Home
	// The operator names machines, and leaves unnamed out.
	machines, unnamed []*simulated
	// fuse is the number of writes that may still succeed. If it is negative, all may.
	fuse int
	// writes counts those that changed something, and restarts those of a running node.
	writes, restarts int
	hasStarted       bool
	founders         []string
	// The rest is of the current run.
	isExamined, isSettled bool
}

type simulated struct {
	Machine
	// running is what each of its processes was started with.
	running struct {
		node, catalog string
	}
	// registeredAt is the site in the node's record, if it has one.
	registeredAt id.Site
}

func release(minor int) Build {
	return Build{Version: fmt.Sprintf("0.%d.0+abcdef0", minor), SHA256: fmt.Sprint("hash of ", minor)}
}

func newWorld(t *testing.T, random *rand.Rand, machines int) *world {
	w := &world{t: t, random: random, home: Home{Dir: "cluster"}, fuse: -1}
	for range machines {
		w.addMachine()
	}
	return w
}

func (w *world) addMachine() {
	name := fmt.Sprint("m", len(w.machines))
	address := netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + len(w.machines))})
	w.machines = append(w.machines, &simulated{Machine: Machine{
		Destination: "root@" + name, Name: id.Node(name), Site: id.Site(name), Address: address, Local: address,
	}})
}

func (w *world) clone() *world {
	twin := *w
	twin.home.Listed, twin.machines = slices.Clone(w.home.Listed), nil
	for _, m := range w.machines {
		twin.machines = append(twin.machines, new(*m))
	}
	return &twin
}

func (w *world) require(holds bool, format string, args ...any) {
	w.t.Helper()
	if !holds {
		w.t.Fatalf(format, args...)
	}
}

// do makes writes in order, until the fuse blows.
func (w *world) do(writes ...func()) error {
	for _, write := range writes {
		w.require(w.isExamined, "something changes before the machines are examined")
		if w.fuse == 0 {
			return errInjected
		}
		w.fuse, w.writes = w.fuse-1, w.writes+1
		write()
	}
	return nil
}

// run is one run of the command.
func (w *world) run(wish Wish) error {
	s := &State{Wish: wish}
	w.isExamined, w.isSettled = false, false
	for _, m := range w.machines {
		s.Machines = append(s.Machines, m.Machine)
	}
	for range 200 {
		s.Home = w.home
		for i, m := range w.machines {
			s.Machines[i].Found = m.Found
			s.Machines[i].HasUnits = m.HasUnits && m.Program == wish.Program
		}
		step, err := s.Next()
		if err != nil || step.Action == Finish {
			return err
		}
		if err := w.take(s, step); err != nil {
			return err
		}
		s.Took(step)
		if step.Action == Install {
			for _, i := range step.Machines {
				s.Machines[i].Found = w.machines[i].Found
				w.require(s.isInstalled(s.Machines[i]), "one installation leaves %q", s.Machines[i].Files.Node)
			}
		}
	}
	w.t.Fatal("the run does not end")
	return nil
}

func (w *world) take(s *State, step Step) error {
	switch step.Action {
	case Examine:
		w.isExamined = len(step.Machines) == len(w.machines)
		return nil
	case Survey:
		s.Cluster = w.survey()
		return nil
	case Await:
		s.Cluster = w.survey()
		w.require(s.Cluster != nil, "the run waits for a cluster that cannot answer")
		return w.wait()
	case Settle:
		for _, m := range w.machines {
			w.require(m.registeredAt == "" || m.NodeUnit.Running, "the cluster cannot settle without %s", m.Name)
		}
		w.isSettled = true
		return w.wait()
	case Begin:
		return w.do(func() {
			w.require(w.home.Authority == "", "a second authority is made")
			w.home = Home{Dir: w.home.Dir, Authority: "ours", Founding: true, Listed: s.Founders()}
			for _, founder := range w.home.Listed {
				w.founders = append(w.founders, string(founder.Node))
			}
		})
	case Commit:
		return w.do(func() { w.home.Founding = false })
	case Restart:
		w.require(len(step.Machines) == 1, "machines are restarted together")
	}
	// Machines take a step side by side, so any of them may be the ones that have finished it.
	for _, i := range w.random.Perm(len(step.Machines)) {
		if err := w.do(w.writesOf(s, step.Action, step.Machines[i])...); err != nil {
			return err
		}
	}
	return nil
}

// wait can fail, though it changes nothing.
func (w *world) wait() error {
	defer func(writes int) { w.writes = writes }(w.writes)
	return w.do(func() {})
}

func (w *world) writesOf(s *State, action Action, i int) []func() {
	m := w.machines[i]
	claim := func() { m.Authority = w.home.Authority }
	site := s.SiteOf(s.Machines[i])
	certify := func() { m.Node, m.Joined = m.Name, []Flag{{"site", string(site)}, {"domain", s.Domain()}} }
	switch action {
	case Install:
		w.isSettled = false
		files, isNew := s.FilesFor(s.Machines[i]), m.Program != s.Wish.Program || !m.HasUnits
		w.require(!s.Wish.Program.isOlderThan(m.Program), "%s gets an older program", m.Name)
		return []func(){
			func() { m.CatalogUnit.Stale = m.CatalogUnit.Stale || m.CatalogUnit.Running && isNew },
			func() { m.NodeUnit.Stale = m.NodeUnit.Running },
			func() { m.Program, m.HasUnits = s.Wish.Program, !isNew },
			func() { m.HasUnits = true },
			func() { m.Files.Roots = files.Roots },
			func() { m.Files.Catalog = files.Catalog },
			func() { m.Files.Node = files.Node },
		}
	case Entrust:
		w.require(!w.hasStarted, "%s is told that the cluster is new, though it has run", m.Name)
		return []func(){claim, certify}
	case Join:
		w.require(w.survey() != nil, "%s joins a cluster that is down", m.Name)
		return []func(){claim, certify}
	case List:
		return []func(){func() { w.home.Listed = append(slices.Clone(w.home.Listed), Place{m.Node, m.Address}) }}
	case Start:
		w.require(!w.home.Founding && m.IsMember(), "%s starts too early", m.Name)
		enable := func() { m.NodeUnit.Enabled, m.CatalogUnit.Enabled = true, m.Files.Catalog != "" }
		return append([]func(){enable}, w.restart(m, func(u Unit) bool { return !u.Running })...)
	case Restart:
		w.require(w.isSettled, "%s is restarted before the cluster has settled", m.Name)
		w.restarts++
		return w.restart(m, func(u Unit) bool { return u.Stale })
	}
	w.t.Fatalf("there is no action %s", action)
	return nil
}

func (w *world) restart(m *simulated, matches func(Unit) bool) (writes []func()) {
	cycle := func(unit *Unit, running *string, with string) {
		if matches(*unit) {
			writes = append(writes,
				func() { unit.Running, w.isSettled = false, false },
				func() { unit.Running, *running, m.HasData, w.hasStarted = true, with, true, true },
				func() { unit.Stale = false })
		}
	}
	if m.Files.Catalog != "" {
		cycle(&m.CatalogUnit, &m.running.catalog, m.catalogWouldRun())
	}
	cycle(&m.NodeUnit, &m.running.node, m.nodeWouldRun())
	return append(writes, func() { m.registeredAt = id.Site(m.flag("site")) })
}

func (m *simulated) catalogWouldRun() string {
	return fmt.Sprint(m.Program, m.HasUnits, m.Files.Catalog)
}
func (m *simulated) nodeWouldRun() string { return fmt.Sprint(m.Program, m.HasUnits, m.Files) }

// survey returns nil unless most of the catalog is up.
func (w *world) survey() *Cluster {
	cluster, up := &Cluster{Version: version.Newest}, 0
	for _, m := range slices.Concat(w.machines, w.unnamed) {
		if m.registeredAt != "" {
			node := Node{Place: Place{m.Name, m.Address}, Site: m.registeredAt, Up: m.NodeUnit.Running}
			cluster.Nodes = append(cluster.Nodes, node)
		}
		if m.CatalogUnit.Running {
			up++
		}
	}
	cluster.Catalog = w.founders
	if up <= catalogSize/2 {
		return nil
	}
	return cluster
}

// checkDone requires all that a run which has succeeded promises, and that another would change nothing.
func (w *world) checkDone(wish Wish) {
	w.t.Helper()
	var catalogs []string
	for _, m := range w.machines {
		w.require(m.Node == m.Name && m.Authority == w.home.Authority && w.home.lists(m.Name), "%s is no member", m.Name)
		w.require(m.Program == wish.Program && m.NodeUnit == Unit{Enabled: true, Running: true}, "%s: %+v", m.Name, m.Found)
		w.require(m.running.node == m.nodeWouldRun(), "%s runs with %s", m.Name, m.running.node)
		for _, flag := range slices.Concat(facingClients, wish.Flags) {
			w.require(m.Files.Node.Flag(flag.Name, "none") == flag.Value, "%s lacks %v: %s", m.Name, flag, m.Files.Node)
		}
		first := w.machines[0].Files.Node
		isAlike := m.Files.Node.Flag("archive", "") == first.Flag("archive", "") &&
			fmt.Sprint(m.Files.Node.StoreVariables()) == fmt.Sprint(first.StoreVariables())
		w.require(isAlike, "%s has another archive: %s", m.Name, m.Files.Node)
		w.require((m.Files.Node.Flag("dns", "") != "") == (m.Files.Catalog != ""), "%s: %+v", m.Name, m.Files)
		if m.Files.Catalog != "" {
			w.require(m.CatalogUnit == m.NodeUnit && m.running.catalog == m.catalogWouldRun(), "%s: %+v", m.Name, m)
			catalogs = append(catalogs, m.Files.Catalog.Flag("cluster", ""))
		}
	}
	w.require(len(catalogs) == catalogSize && len(slices.Compact(slices.Clone(catalogs))) == 1, "catalogs: %v", catalogs)
	w.require(len(w.home.Listed) == len(w.machines), "the configuration lists %v", w.home.Listed)
	writes := w.writes
	w.fuse = -1
	testkit.Check(w.t, w.run(wish))
	w.require(w.writes == writes, "a run that has nothing to do makes %d changes", w.writes-writes)
}

func (w *world) create(wish Wish) {
	w.t.Helper()
	w.fuse = -1
	testkit.Check(w.t, w.run(wish))
	w.checkDone(wish)
}

func firstWish() Wish {
	return Wish{Program: release(5), Domain: "apps.example", Variables: map[string]string{"AWS_REGION": "north"}}
}

// changes are what an operator may do to a cluster between runs.
var changes = map[string]func(*world, *Wish){
	"more machines": func(w *world, _ *Wish) { w.addMachine(); w.addMachine() },
	"a newer program": func(_ *world, wish *Wish) {
		var minor int
		_, _ = fmt.Sscanf(wish.Program.Version, "0.%d", &minor)
		wish.Program = release(minor + 1)
	},
	"an archive": func(w *world, wish *Wish) {
		wish.Flags = []Flag{{"archive", fmt.Sprint("s3://bucket/", w.writes)}}
		wish.Variables = map[string]string{"AWS_SECRET_ACCESS_KEY": fmt.Sprint("key", w.writes)}
	},
	"a lost disk": func(w *world, _ *Wish) { w.machines[w.random.IntN(len(w.machines))].Found = Found{} },
	"a stopped machine": func(w *world, _ *Wish) {
		m := w.machines[w.random.IntN(len(w.machines))]
		m.NodeUnit.Running, m.CatalogUnit.Running = false, false
	},
}

// failEachWrite cuts a run short at each of its writes in turn, and then lets another finish.
func failEachWrite(w *world, wish Wish) {
	for fuse := 0; ; fuse++ {
		twin := w.clone()
		twin.fuse = fuse
		err := twin.run(wish)
		if err == nil {
			w.require(fuse > 3, "there was nothing to fail")
			return
		}
		w.require(errors.Is(err, errInjected), "after %d writes: %v", fuse, err)
		twin.create(wish)
	}
}

func TestARunGoesOnAfterAFailureAtAnyWrite(t *testing.T) {
	t.Run("a new cluster", func(t *testing.T) { failEachWrite(newWorld(t, testkit.NewRand(t), 5), firstWish()) })
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			w, wish := newWorld(t, testkit.NewRand(t), 4), firstWish()
			w.create(wish)
			change(w, &wish)
			failEachWrite(w, wish)
		})
	}
}

func TestRunsThatKeepFailingEndInTheClusterThatWasAskedFor(t *testing.T) {
	random := testkit.NewRand(t)
	names := slices.Sorted(maps.Keys(changes))
	for range 20 {
		w, wish := newWorld(t, random, 3+random.IntN(3)), firstWish()
		for range 4 {
			for w.fuse = random.IntN(40); ; w.fuse = random.IntN(40) {
				err := w.run(wish)
				if err == nil {
					break
				}
				w.require(errors.Is(err, errInjected), "%v", err)
				if w.home.Authority != "" { // The operator may name them in any order.
					random.Shuffle(len(w.machines), func(i, j int) { w.machines[i], w.machines[j] = w.machines[j], w.machines[i] })
				}
			}
			w.checkDone(wish)
			wish.Flags, wish.Variables = nil, nil // Options are given once.
			for _, i := range random.Perm(len(names))[:1+random.IntN(3)] {
				changes[names[i]](w, &wish)
			}
		}
	}
}

func TestAnUpgradeRestartsEachMachineOnceAndAnAdditionNone(t *testing.T) {
	w, wish := newWorld(t, testkit.NewRand(t), 3), firstWish()
	w.create(wish)
	w.machines[1].Files.Node += "# mine\nGOGC=50\n"
	w.machines[1].Files.Node = w.machines[1].Files.Node.withFlags(Flag{"trust-clock", ""})
	w.machines[1].running.node = w.machines[1].nodeWouldRun()
	edited := w.machines[1].Files
	w.addMachine()
	w.create(wish)
	w.require(w.restarts == 0, "%d machines were restarted", w.restarts)
	wish.Program = release(6)
	w.create(wish)
	w.require(w.restarts == 4, "there were %d restarts", w.restarts)
	w.require(w.machines[1].Files == edited, "an operator's flags became %s", w.machines[1].Files.Node)
}

func TestAFounderWithAnEmptyDiskEntersThroughTheOthers(t *testing.T) {
	w := newWorld(t, testkit.NewRand(t), 3)
	w.create(firstWish())
	w.machines[0].Found = Found{}
	w.create(firstWish())
	through := w.machines[0].Files.Catalog.Flag("enter-through", "")
	w.require(through == "192.0.2.2,192.0.2.3", "it enters through %q", through)
}

func TestARefusalChangesNothing(t *testing.T) {
	type edit = func(w *world, last *simulated, wish *Wish)
	ofNew := map[string]edit{
		"root@m3 belongs to a cluster already": func(_ *world, m *simulated, _ *Wish) { m.Authority = "theirs" },
		"may be another cluster's":             func(_ *world, m *simulated, _ *Wish) { m.HasData = true },
		"would both be the node m0":            func(_ *world, m *simulated, _ *Wish) { m.Name = "m0" },
		"both have the address":                func(w *world, m *simulated, _ *Wish) { m.Address = w.machines[0].Address },
		"from a package":                       func(_ *world, m *simulated, _ *Wish) { m.IsPackaged = true },
		"cannot be changed safely":             func(_ *world, m *simulated, _ *Wish) { m.Files.Node = "A='b\nc'\n" },
		"needs --domain":                       func(_ *world, _ *simulated, wish *Wish) { wish.Domain = "" },
		"needs three machines at different sites": func(w *world, m *simulated, _ *Wish) {
			m.Site, w.machines[2].Site = "m0", "m1"
		},
		"an earlier run began this cluster": func(w *world, _ *simulated, wish *Wish) {
			w.fuse = 1
			w.require(errors.Is(w.run(*wish), errInjected), "the run did not fail")
			w.machines, w.fuse = w.machines[1:], -1
		},
	}
	ofRunning := map[string]edit{
		"root@m3 belongs to another cluster": func(_ *world, m *simulated, _ *Wish) { m.Authority = "theirs" },
		"is the older 0.4.0":                 func(_ *world, _ *simulated, wish *Wish) { wish.Program = release(4) },
		"serves the domain":                  func(_ *world, _ *simulated, wish *Wish) { wish.Domain = "other.example" },
		"cannot be renamed":                  func(_ *world, m *simulated, _ *Wish) { m.Name, m.IsNamed = "oslo", true },
		"is at the site m3":                  func(_ *world, m *simulated, _ *Wish) { m.Site, m.IsSited = "oslo", true },
		"has been revoked":                   func(w *world, _ *simulated, _ *Wish) { w.home.Revoked = []id.Node{"m3"} },
		"since another machine is": func(_ *world, m *simulated, _ *Wish) {
			m.Found, m.Address = Found{}, m.Address.Next()
		},
		"also name the machines of the others": func(w *world, m *simulated, _ *Wish) {
			w.machines[0].Found, w.machines, w.unnamed = Found{}, []*simulated{w.machines[0], m}, w.machines[1:3]
		},
		"none of these machines is in it": func(w *world, _ *simulated, _ *Wish) {
			for _, m := range w.machines {
				m.Found = Found{}
			}
		},
	}
	for isRunning, edits := range map[bool]map[string]edit{false: ofNew, true: ofRunning} {
		for want, edit := range edits {
			t.Run(want, func(t *testing.T) {
				w, wish := newWorld(t, testkit.NewRand(t), 4), firstWish()
				if isRunning {
					w.create(wish)
				}
				edit(w, w.machines[3], &wish)
				writes := w.writes
				err := w.run(wish)
				w.require(err != nil && strings.Contains(err.Error(), want), "the run ended with %v", err)
				w.require(w.writes == writes, "it made %d changes", w.writes-writes)
			})
		}
	}
}
