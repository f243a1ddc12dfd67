package inprocess

// Many instances on machines of two cores, with the real balancers and planners.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// requestGap is long, since what counts is the CPU that a request claims.
const requestGap = time.Second

// bazaar is a cluster whose instances are kept busy.
type bazaar struct {
	*keyed
	keys []string
	// cores is what each key's requests would keep busy.
	cores       map[string]float64
	clients     sync.WaitGroup
	ctx         context.Context
	stopClients context.CancelFunc
}

// newBazaar has a machine for each letter of sites, at the site of that name. Sites lie on a line, 2 ms apart.
func newBazaar(t *testing.T, seed uint64, sites, more string, prepare ...func(*machine)) *bazaar {
	b := &bazaar{keyed: &keyed{calls: map[string][]call{}}, cores: map[string]float64{}}
	oneWay := func(from, to byte) time.Duration {
		from, to = sites[from-'a'], sites[to-'a']
		return 100*time.Microsecond + time.Duration(max(from, to)-min(from, to))*time.Millisecond
	}
	carry := func(ctx context.Context, _ *machine, _ catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
		return deliver(ctx)
	}
	b.cluster = newClusterWith(t, seed, len(sites), oneWay, carry)
	for i, m := range b.machines {
		m.stop()
		<-m.stopped
		m.Site = id.Site(sites[i : i+1])
		b.registry.editNode(i, func(n *catalog.Node) { n.Site = m.Site })
		for _, f := range prepare {
			f(m)
		}
	}
	for _, m := range b.machines {
		b.boot(m)
	}
	time.Sleep(3 * time.Second)
	text := strings.Replace(marketSpec, "placement: manual\n", "", 1) + keyedSpec + more
	b.deploy(testkit.Must(spec.Parse("market.yaml", []byte(text))))
	b.ctx, b.stopClients = context.WithCancel(t.Context())
	t.Cleanup(b.clients.Wait)
	return b
}

// open makes instances at the first machine, while its site's others are drained.
func (b *bazaar) open(count int) (keys []string) {
	drainNeighbours := func(drained bool) {
		for i, m := range b.machines {
			if i > 0 && m.Site == b.machines[0].Site {
				b.registry.editNode(i, func(n *catalog.Node) { n.Draining = drained })
			}
		}
		time.Sleep(time.Second)
	}
	drainNeighbours(true)
	defer drainNeighbours(false)
	return b.openAt(b.machines[0], count)
}

func (b *bazaar) openAt(at *machine, count int) (keys []string) {
	for range count {
		key := fmt.Sprint("k", len(b.keys))
		b.keys, keys = append(b.keys, key), append(keys, key)
		b.mustWrite(at, key)
	}
	return keys
}

// keepBusy sends writes for the keys through one machine's gateway, and tells their planners.
func (b *bazaar) keepBusy(at *machine, keys []string, cores float64) {
	demand := &telemetry.Demand{Site: at.Site, Peers: at.host.Peers, Service: at.records.Service}
	b.clients.Go(func() { demand.Run(b.ctx) })
	cpu := time.Duration(cores * float64(requestGap)).String()
	for _, key := range keys {
		b.cores[key] = cores
		b.clients.Go(func() {
			for next := time.Now(); notify.Sleep(b.ctx, time.Until(next)) && b.ctx.Err() == nil; {
				next = time.Now().Add(requestGap)
				b.writeWith(at, key, http.Header{cpuHeader: {cpu}})
				for range 50 { // Each stands for a crowd's.
					demand.Count(telemetry.Attempt{Service: id.InstanceOf(serviceName, key), Write: true, Answered: true})
				}
			}
		})
	}
}

func (b *bazaar) tryStatus(key string) (status.Service, error) {
	at, name := b.machines[len(b.machines)-1], id.InstanceOf(serviceName, key)
	if record, err := at.records.FetchStored(b.t.Context(), name); err == nil {
		_ = at.records.Learn(record) // It may have a later one.
	}
	return at.operator.Status(b.t.Context(), name)
}

func (b *bazaar) status(key string) (s status.Service) {
	b.t.Helper()
	b.insist("the redundancy of "+key, func() (err error) {
		s, err = b.tryStatus(key)
		if err == nil && (!s.Redundant || s.Primary.Node == "") {
			err = fmt.Errorf("%+v", s)
		}
		return err
	})
	return s
}

// load returns the cores that each node's primaries want.
func (b *bazaar) load() map[id.Node]float64 {
	load := map[id.Node]float64{}
	for _, key := range b.keys {
		load[b.status(key).Primary.Node] += b.cores[key]
	}
	return load
}

func (b *bazaar) wantNoneOverloaded() {
	b.t.Helper()
	if load := b.load(); slices.Max(slices.Collect(maps.Values(load))) > 0.85*machineCores {
		b.t.Errorf("the nodes' primaries want these cores: %v", load)
	}
}

// events returns when each key had an event of some kind.
func (b *bazaar) events(kind string) map[string][]float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	times := map[string][]float64{}
	for _, line := range b.history {
		var at float64
		var node, said, service string
		if _, err := fmt.Sscan(line, &at, &node, &said, &service); err == nil && said == kind+":" {
			key := id.KeyOf(strings.TrimSuffix(service, ":"))
			times[key] = append(times[key], at)
		}
	}
	return times
}

// close checks the clients' record, and that no instance was shed twice in ten minutes.
func (b *bazaar) close() {
	b.t.Helper()
	b.stopClients()
	b.clients.Wait()
	last := b.machines[len(b.machines)-1]
	for _, key := range b.keys {
		b.insist("a read of "+key, func() error { _, err := b.read(last, key); return err })
	}
	b.judge()
	for key, times := range b.events("shed") {
		for i := 1; i < len(times); i++ {
			if times[i]-times[i-1] < capacity.Rest.Seconds() {
				b.t.Errorf("%s was shed at %v s", key, times)
			}
		}
	}
}

// Eight instances have their users at one machine, and would keep three cores busy.
func TestSomeBusyInstancesLeaveAMachineThatTheyCrowd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sites, spec string }{
		"for its site's new machine":    {"aabc", ""},
		"for near sites":                {"acef", ""},
		"with no room for a third copy": {"aabc", "copies: 2\n"},
		"with no backups":               {"aab", "f: 0\n"},
		"with two backups":              {"aabcde", "f: 2\n"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				b := newBazaar(t, 1, c.sites, c.spec)
				b.keepBusy(b.machines[0], b.open(8), 0.375)
				time.Sleep(3 * time.Minute)
				b.wantNoneOverloaded()
				if b.count("planned-move") > 0 || b.count("plan-abandoned") > 0 {
					t.Errorf("planners made %d moves, and %d plans failed", b.count("planned-move"), b.count("plan-abandoned"))
				}
				b.close()
			})
		})
	}
}

func TestPlannersDoNotTakeBackWhatANodeHasShed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		b := newBazaar(t, 1, "adfg", "")
		b.keepBusy(b.machines[0], b.open(5), 0.5)
		time.Sleep(13 * time.Minute)
		b.wantNoneOverloaded()
		if moves := b.count("handover-started"); moves > 3 {
			t.Errorf("there have been %d handovers", moves)
		}
		b.close()
	})
}

func TestWhatACrowdedNodeMustKeep(t *testing.T) {
	t.Parallel()
	order := func(o placement.Order) func(*bazaar) {
		return func(b *bazaar) {
			for _, key := range b.keys {
				testkit.Must(b.machines[0].operator.Placement(b.t.Context(), id.InstanceOf(serviceName, key), o))
			}
		}
	}
	drain := func(b *bazaar) { b.registry.editNode(1, func(n *catalog.Node) { n.Draining = true }) }
	for name, c := range map[string]struct {
		sites, spec string
		count       int
		prepare     func(*machine)
		then        func(*bazaar)
	}{
		"what is placed by hand": {sites: "aabc", spec: "placement: manual\n"},
		"what is paused":         {sites: "aabc", then: order(placement.Order{Verb: placement.Pause})},
		"what is pinned":         {sites: "abcd", then: order(placement.Order{Verb: placement.Pin, Site: "a"})},
		"a lone service":         {sites: "aabc", count: 1},
		"what has nowhere near":  {sites: "axyz"},
		"what may go nowhere":    {sites: "abc", spec: "f: 0\nsites: [a]\n"},
		"all, beside a drain":    {sites: "aaxy", then: drain},
		"all, in a dev cluster":  {sites: "aabc", prepare: func(m *machine) { m.sharedHost.Store(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				b := newBazaar(t, 1, c.sites, c.spec, func(m *machine) {
					if c.prepare != nil {
						c.prepare(m)
					}
				})
				count := cmp.Or(c.count, 4)
				keys := b.open(count)
				if c.then != nil {
					c.then(b)
				}
				b.keepBusy(b.machines[0], keys, 2.4/float64(count))
				time.Sleep(2 * time.Minute)
				if load := b.load(); len(load) != 1 || load["a"] == 0 {
					t.Errorf("the primaries are at %v", load)
				}
				b.close()
			})
		})
	}
}

// All of one site's instances have their backups at its nearest neighbour, which is busy itself.
func TestTheLossOfASiteOverloadsNoNeighbour(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		b := newBazaar(t, 1, "acefg", "")
		lost, neighbour := b.machines[0], b.machines[1]
		ofLost, ofNeighbour := b.open(6), b.openAt(neighbour, 4)
		for _, key := range ofLost {
			if role := b.status(key).Member(neighbour.Name).Role; role != status.RoleBackup {
				t.Fatalf("the neighbour is a %s of %s", role, key)
			}
		}
		b.keepBusy(lost, ofLost, 0.25)
		b.keepBusy(neighbour, ofNeighbour, 0.25)
		time.Sleep(3 * time.Minute)
		b.powerOff(lost)
		time.Sleep(5 * time.Second)
		load := map[id.Node]float64{}
		for _, key := range b.keys {
			load[testkit.Must(b.tryStatus(key)).Primary.Node] += b.cores[key]
		}
		if load[""] > 0 || slices.Max(slices.Collect(maps.Values(load))) > 0.95*machineCores {
			t.Errorf("just after the loss, the primaries want these cores: %v", load)
		}
		b.close()
	})
}

func TestSleepersLeaveADiskThatIsFilling(t *testing.T) {
	t.Parallel()
	for _, full := range []int{0, 1} { // It has the primaries, or the backups.
		t.Run(fmt.Sprint(full), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				b := newBazaar(t, 1, "acef", "")
				for _, key := range b.open(4) {
					code, _, _ := b.sendWith(b.machines[0], http.Header{"X-Key": {key}}, http.MethodPost, storePath+"?16384", "")
					if code != http.StatusOK {
						t.Fatalf("a store gave %d", code)
					}
				}
				time.Sleep(time.Minute)
				m := b.machines[full]
				m.disk.SetCapacity(m.disk.Used() + 270<<20)
				starts := func() (n int32) {
					for _, m := range b.machines {
						n += m.platform.starts.Load()
					}
					return n
				}
				before := starts()
				time.Sleep(2 * time.Minute)
				for _, key := range b.keys {
					if s := b.status(key); s.Primary.Node == m.Name || s.Member(m.Name).Role == status.RoleBackup {
						t.Errorf("%s is still there: %+v", key, s)
					}
				}
				if n := starts() - before; n > 0 {
					t.Errorf("%d apps were started", n)
				}
				b.close()
			})
		})
	}
}

// Faults strike whoever takes part in a move, at any stage of it.
func TestSheddingKeepsEveryPromiseUnderFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		b, rng := newBazaar(t, seed, "aaabcd", ""), rand.New(rand.NewPCG(seed, 0))
		s := &storm{cluster: b.cluster, rng: rng}
		b.keepBusy(b.machines[2], b.open(8), 0.375)
		names := []string{"power loss", "restart", "isolation", "one-way cut", "app killed"}
		for range 3 {
			sheds := b.count("shed")
			for deadline := time.Now().Add(time.Minute); b.count("shed") == sheds && time.Now().Before(deadline); {
				time.Sleep(5 * time.Millisecond)
			}
			s.pause(200 * time.Millisecond)
			name, victim := names[rng.IntN(len(names))], b.machines[[]int{0, 1, 3}[rng.IntN(3)]]
			b.note(victim.Name, "FAULT", name)
			faults[name](s, victim)
			b.load()
		}
		b.close()
		for _, key := range b.keys {
			b.insist("the end of the plan of "+key, func() error {
				if s := b.status(key); s.Problem != "" || s.Plan != (mover.Plan{}) {
					return fmt.Errorf("%+v", s)
				}
				return nil
			})
		}
	})
}
