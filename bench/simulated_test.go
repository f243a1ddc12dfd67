package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/days"
)

var (
	simMachines = flag.Int("sim-machines", 1000, "the machines of the simulated fleet")
	simServices = flag.Int("sim-services", 50_000, "the services of the simulated fleet")
)

const simSites = 70

// BenchmarkSimulatedFleet gives the real code of ONE node, and a real catalog, the
// work that a far larger fleet would. The other machines are stand-ins in this
// process, and no service runs.
func BenchmarkSimulatedFleet(b *testing.B) {
	b.Run("peers", simulatePeers)
	b.Run("catalog", simulateCatalog)
	b.Run("planning", simulatePlanning)
	b.Run("instances", simulateInstances)
}

func simNode(i int) id.Node { return id.Node(fmt.Sprint("machine-", i)) }

func processCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// liveBytes counts the heap and the stacks.
func liveBytes() float64 {
	var stats runtime.MemStats
	for range 3 { // stacks shrink by halves
		debug.FreeOSMemory()
	}
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapInuse + stats.StackInuse)
}

func descriptors(b *testing.B) int {
	open, err := os.ReadDir("/proc/self/fd")
	must(b, err)
	return len(open)
}

// simulatePeers has one mesh dial all the others, which dial nobody. Both ends of
// those sessions are in this process, and together they are what one node has.
func simulatePeers(b *testing.B) {
	table := NewTable(b)
	authority, err := pki.NewAuthority()
	must(b, err)
	self, addrs, others := peertest.Listen(b, authority, simNode(0)), map[id.Node]string{}, []*peer.Mesh{}
	for i := 1; i < *simMachines; i++ {
		other := peertest.Listen(b, authority, simNode(i))
		other.Handle("echo", func(_ context.Context, _ id.Node, req []byte) ([]byte, error) { return req, nil })
		addrs[simNode(i)], others = other.Addr(), append(others, other)
	}
	alive := func() int { return len(slices.DeleteFunc(self.Stats(), func(s peer.Stats) bool { return !s.Alive })) }
	memory, open, began := liveBytes(), descriptors(b), time.Now()
	self.SetPeers(addrs)
	for alive() < len(others) {
		Hold(b, 50*time.Millisecond)
	}
	table.Notef("simulated: a node meets its peers", "%d in %.1f s", len(others), time.Since(began).Seconds())
	Hold(b, 4*peer.MonitorFor)
	table.Notef("simulated: its sessions", "%d connections, %.0f MB", descriptors(b)-open, (liveBytes()-memory)/1e6)
	cpu := processCPU(b)
	Hold(b, idleWindow)
	table.AtMost("simulated: its heartbeats, idle", "%.1f%% of a core", 100*float64(processCPU(b)-cpu)/float64(idleWindow), 5)

	var calls sync.WaitGroup
	for range 2 { // the first may have to connect
		cpu = processCPU(b)
		for node := range addrs {
			calls.Go(func() { _, _ = self.Call(b.Context(), node, "echo", make([]byte, KiB)) })
		}
		calls.Wait()
		Hold(b, time.Second)
	}
	table.Notef("simulated: announcing a deploy to all", "%.0f ms of CPU at both ends together", millis(processCPU(b)-cpu))
	table.Notef("simulated: its sessions after that", "%d connections, %.0f MB", descriptors(b)-open, (liveBytes()-memory)/1e6)
}

// simulateCatalog has a real etcd, one real mirror, and a bare watch on a connection of its own for each other machine.
func simulateCatalog(b *testing.B) {
	table, cluster := NewTable(b), controltest.NewCluster(b, 1)
	config := cluster.Config(catalog.Node{Name: simNode(0), Site: "site0"})
	dial := func() *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + cluster.Members[0].Listen}, TLS: config.TLS, Logger: zap.NewNop()})
		must(b, err)
		return client
	}
	services, storedBytes := fillCatalog(b, dial())
	table.Notef("simulated: the catalog", "%d machines and %d services, %.0f MB", *simMachines, len(services), float64(storedBytes)/1e6)

	memory, began := liveBytes(), time.Now()
	mirror := catalog.Open(config)
	testkit.Run(b, mirror.Run)
	testkit.Await(b, "the mirror to load", mirror.Connected)
	loaded := time.Since(began)
	mirror.Flush()
	table.Notef("simulated: a new node's mirror", "loads in %.1f s, and takes %.0f MB", loaded.Seconds(), (liveBytes()-memory)/1e6)
	began = time.Now()
	catalog.Open(config)
	table.Notef("simulated: a restarted node's", "reads its cache in %.1f s", time.Since(began).Seconds())

	cluster.Stop(0)
	testkit.Await(b, "the mirror to notice", func() bool { return !mirror.Connected() })
	began, cpu := time.Now(), processCPU(b)
	cluster.Start(0)
	testkit.Await(b, "the mirror to return", mirror.Connected)
	table.Notef("simulated: etcd restarts and a mirror returns", "%.1f s, and %.1f s of CPU", time.Since(began).Seconds(), (processCPU(b) - cpu).Seconds())

	// Each service with a member at a lost site publishes its members twice: as one is added, and as one goes.
	changes := 2 * 3 * len(services) / simSites
	var unseen atomic.Int64
	unseen.Store(int64(changes * (*simMachines - 1)))
	for range *simMachines - 1 {
		client := dial()
		defer func() { _ = client.Close() }()
		watch := client.Watch(b.Context(), recordsPrefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		<-watch
		go func() {
			for batch := range watch {
				unseen.Add(-int64(len(batch.Events)))
			}
		}()
	}
	began, cpu = time.Now(), processCPU(b)
	var publishing errgroup.Group
	publishing.SetLimit(64)
	for i := range changes {
		publishing.Go(func() error {
			members := []id.Node{simNode(1), simNode(2), simNode(3)}
			return mirror.PublishMembers(b.Context(), services[i%len(services)], simNode(1), members, catalog.Voting{Voters: members})
		})
	}
	must(b, publishing.Wait())
	written := time.Since(began)
	for unseen.Load() > 0 && b.Context().Err() == nil {
		Hold(b, 10*time.Millisecond)
	}
	table.Notef("simulated: a site is lost", "%d changes are written in %.1f s and reach every machine in %.1f s, for %.0f s of CPU at both ends",
		changes, written.Seconds(), time.Since(began).Seconds(), (processCPU(b) - cpu).Seconds())
}

const recordsPrefix = "/driftwell/records/"

// fillCatalog writes straight to etcd, in batches, and closes the client.
func fillCatalog(b *testing.B, client *clientv3.Client) (services []id.Service, storedBytes int) {
	const batch = 100
	defer func() { _ = client.Close() }()
	var puts []clientv3.Op
	put := func(key string, record any) {
		value, err := json.Marshal(record)
		must(b, err)
		puts, storedBytes = append(puts, clientv3.OpPut(recordsPrefix+key, string(value))), storedBytes+len(value)
	}
	for i := range *simMachines {
		put("node."+string(simNode(i)), catalog.Node{Name: simNode(i), Site: id.Site(fmt.Sprint("site", i%simSites)), Addr: "192.0.2.1:7400"})
	}
	declared, err := spec.Parse("spec", []byte("{name: any, image: app.tar, port: 8080, state: /data, health: /healthz, reads: [GET /], readers: snapshot}"))
	must(b, err)
	for i := range *simServices {
		declared.Name = fmt.Sprint("service-", i)
		members := []id.Node{simNode(i % *simMachines), simNode((i + 1) % *simMachines), simNode((i + 2) % *simMachines)}
		services = append(services, id.Service{Name: declared.Name, Incarnation: 1})
		put("service."+declared.Name, catalog.Service{
			ID: services[i], Revision: 5, State: catalog.Ready, TokenKey: make([]byte, 32), Founder: members[0], Primary: members[0], Members: members,
			Publication: catalog.Publication{Release: 1, Spec: declared, ImageDigest: fmt.Sprintf("sha256:%064x", i)},
		})
	}
	for some := range slices.Chunk(puts, batch) {
		_, err := client.Txn(b.Context()).Then(some...).Commit()
		must(b, err)
	}
	return services, storedBytes
}

// simulatePlanning times what a primary works out: its planner's look, once a second
// while it has requests, and its mover's step, ten times a second during a repair.
func simulatePlanning(b *testing.B) {
	const trials = 200
	table, world, random := NewTable(b), days.Invent(simSites, 1), rand.New(rand.NewPCG(1, 1))
	var sites []id.Site
	for _, site := range world.Sites {
		sites = append(sites, site.Name)
	}
	network := placement.NewNetwork(sites, func(from, to id.Site) time.Duration {
		return time.Duration(world.RTT[slices.Index(sites, from)][slices.Index(sites, to)] * float64(time.Second))
	})
	now := time.Now()
	situation := placement.Situation{Network: network, History: new(placement.History), F: 1, MaxCopies: 5, StateBytes: GiB, Primary: simNode(0)}
	group := mover.Group{F: 1, MaxCopies: 5, Primary: simNode(0)}
	for i := range *simMachines {
		site, member, full := sites[i%simSites], i < 3, i < 2
		group.Nodes = append(group.Nodes, mover.Node{
			Name: simNode(i), Site: site, RTT: network.RTT(sites[0], site), Rank: random.Float64(),
			Member: member, Voter: member, CaughtUp: member, Full: full, HasCopy: full,
		})
		node := placement.Node{Name: simNode(i), Site: site, Usable: true, Free: placement.Resources{DiskBytes: 100 * GiB}}
		if full {
			node.Holds = placement.Ready
		}
		situation.Nodes = append(situation.Nodes, node)
	}
	group.Nodes[1].Down = mover.ReplaceVoterAfter

	var planner placement.Planner
	began := time.Now()
	for range trials {
		now = now.Add(placement.ReportInterval)
		for _, site := range sites {
			situation.History.Add(now, site, placement.ReportInterval, placement.Count{Demand: placement.Demand{Writes: random.Float64(), PrimaryReads: 4 * random.Float64()}})
		}
		situation.Now = now
		planner.Look(situation)
	}
	look := time.Since(began) / trials
	began = time.Now()
	for range trials {
		group.LevelSites()
		mover.Next(group)
	}
	step, primaries := time.Since(began)/trials, float64(*simServices)/float64(*simMachines)
	table.Notef("simulated: a planner's look", "%.2f ms, or %.1f%% of a core if all of a node's %.0f primaries are busy", millis(look), 100*primaries*look.Seconds(), primaries)
	table.Notef("simulated: a mover's step", "%.2f ms", millis(step))
}

// simulateInstances places a million by the real lots. Each site has as many new keys as any other, and an instance's
// members go to its own site and the two nearest.
func simulateInstances(b *testing.B) {
	const instances, voters = 1_000_000, 3
	table, world, members := NewTable(b), days.Invent(simSites, 1), make([]int, *simMachines)
	for home := range simSites {
		distance := func(machine int) time.Duration {
			if machine%simSites == home {
				return 0
			}
			return time.Duration(world.RTT[home][machine%simSites] * float64(time.Second))
		}
		machines := rand.Perm(*simMachines)
		slices.SortFunc(machines, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
		for key := home; key < instances; key += simSites {
			name, taken := fmt.Sprint("shop/k", key), [simSites]bool{}
			for range voters {
				best, least := -1, 0.0
				for _, machine := range machines {
					if best >= 0 && distance(machine) > distance(best) {
						break
					} else if taken[machine%simSites] {
						continue
					}
					if lot := mover.Rank(name, simNode(machine), 1); best < 0 || lot < least {
						best, least = machine, lot
					}
				}
				members[best]++
				taken[best%simSites] = true
			}
		}
	}
	slices.Sort(members)
	table.Notef("simulated: a machine's members, of a million instances", "least %d, median %d, most %d",
		members[0], members[len(members)/2], members[len(members)-1])
}
