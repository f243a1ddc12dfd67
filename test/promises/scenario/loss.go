package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	damageIsMended = Promise{"a damaged copy or log is rebuilt", 12}
	recoverIsSafe  = Promise{"after recover, no write is answered while only one site is up", 80}
	dryRunTells    = Promise{"recover --dry-run says what may be lost, and changes nothing", 64}
	bothAreKept    = Promise{"no service erases another of the same name", 14}
	bothStop       = Promise{"two histories both stop until an operator chooses", 77}
	fullGoesOn     = Promise{"a full service refuses writes, restarts, and takes a DELETE", 78}
	restores       = Promise{"whatever has committed can be backed up and restored", 79}
	damageIsSeen   = Promise{"a damaged backup is never served", 62}
	appendsLast    = Promise{"a saved append is in its file", 1}
	graceIsSaved   = Promise{"what the app writes during its stop_grace is saved", 10}
	ledgerRefuses  = Promise{"a full ledger refuses writes, and forgets no key and no answer", 86}
	deleteErases   = Promise{"delete erases a service everywhere", 64}
)

// lossScenarios aim at the ways in which saved data could be lost for good.
func lossScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	ballasted := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, BallastMiB: 4}
	small := Service{F: 1, Level: record.Linearizable, Env: map[string]string{"PIDFILE": "1"}, More: map[string]any{"resources": map[string]string{"disk": "64MiB"}}}
	graceful := Service{F: 1, Level: record.Session, Readers: "live", Env: map[string]string{"FAREWELL": "1"}, More: map[string]any{"stop_grace": "5s"}}
	cramped := Service{F: 1, Level: record.Linearizable, More: map[string]any{"resources": map[string]string{"memory": "64MiB"}}}
	for i := range mailDirs * mailFiles {
		cramped.EmptyFiles = append(cramped.EmptyFiles, fmt.Sprint(i/mailFiles, "/", i%mailFiles))
	}
	forgetful := Service{F: 1, Level: record.Linearizable, More: map[string]any{"limits": map[string]string{"ledger": "128KiB"}}}
	return []Scenario{
		{Name: "memory-limit", About: "an app that is near its memory limit appends to thousands of files, with moves", Nodes: 3, Service: cramped, Play: memoryLimit},
		{Name: "stop-grace", About: "the app writes as it stops: for a move, a deploy, a node's stop, and one with no successor", Nodes: 3, Service: graceful, Play: stopGrace},
		{Name: "ledger-full", About: "keys fill the ledger, and after a failover each is sent again", Nodes: 3, Service: forgetful, Play: ledgerFull},
		{Name: "rot", About: "bits flip in the copies and the logs, of nodes that run and of nodes at rest", Nodes: 3, Service: ballasted, Play: rot},
		{Name: "recover-witness", About: "the primary never returns, and only a witness has its last writes", Nodes: 3, Service: plain, Play: recoverWithWitness},
		{Name: "recover-alone", About: "an operator recovers while two of three sites stay down", Nodes: 3, Service: plain, Play: recoverAlone},
		{Name: "name-twice", About: "a name is deployed again while all that knew it is down, and then the two meet", Nodes: 6, Service: plain, Play: nameTwice},
		{Name: "quota", About: "the app writes past its quota, and is then moved, restarted and emptied", Nodes: 3, Service: small, Play: quota},
		{Name: "restore", About: "a service is backed up, deleted and restored, first from damaged backups", Nodes: 3, Service: plain, Play: restore},
		{Name: "restore-awkward", About: "backups of a state with a very long path, and of one that is past its quota", Nodes: 3, Service: small, Play: restoreAwkward},
	}
}

const mailDirs, mailFiles = 16, 512

func memoryLimit(s *Stage) {
	s.begin("the app may run out of memory", nil, func() {})
	var mu sync.Mutex
	saved := map[string]int64{}
	for turn, until := 0, time.Now().Add(30*time.Second); time.Now().Before(until); turn++ {
		s.askOf(serviceName, "POST", fmt.Sprint("/hog?kib=", 59_000+turn%8*250), "")
		var wg sync.WaitGroup
		for dirs := range slices.Chunk(s.Service.EmptyFiles, 4*mailFiles) {
			var batches [][]string
			for files := range slices.Chunk(dirs, mailFiles) {
				for range 4 {
					batches = append(batches, s.Shuffled(files)[:100])
				}
			}
			wg.Go(func() {
				for _, names := range batches {
					if a := s.askOf(serviceName, "POST", "/append", strings.Join(names, " ")); a.FromApp() && a.Status == 200 {
						mu.Lock()
						for _, name := range names {
							saved[name]++
						}
						mu.Unlock()
					}
				}
			})
		}
		wg.Wait()
		_ = s.Move(s.Members().Voters("backup")[0])
	}
	dir := s.path("mail")
	defer os.RemoveAll(dir)
	s.Must(s.Operate("export", serviceName, dir))
	if len(saved) == 0 {
		s.Must(errors.New("no append was saved"))
	}
	for name, size := range saved {
		data, err := os.ReadFile(filepath.Join(dir, name))
		s.Claim(appendsLast, int64(len(data)) >= size, "%s has %d of %d: %v", name, len(data), size, err)
	}
	s.resume()
}

func stopGrace(s *Stage) {
	s.Murmur()
	farewells := func() int {
		s.Recover()
		return strings.Count(s.askOf(serviceName, "GET", "/log", "").Body, chain.Farewell)
	}
	for _, stop := range []struct {
		why string
		do  func()
	}{
		{"a move", func() { s.MoveCalmly(s.Members().Voters("backup")[0]) }},
		{"a deploy", func() { s.Must(s.Deploy()) }},
		{"a node's stop", func() { s.Strike("stop", s.Primary()) }},
		{"a stop with no successor", func() {
			status := s.Members()
			s.Strike("stop", status.Voters("backup")...)
			s.Strike("stop", status.Primary.Node)
		}},
	} {
		before := farewells()
		s.Wait(time.Second)
		stop.do()
		s.Claim(graceIsSaved, farewells() > before, "nothing was saved at %s", stop.why)
	}
}

// ledgerFull leaves its retries out of the record. One that ran would still be in the log.
func ledgerFull(s *Stage) {
	var mu sync.Mutex
	var saved []*load.Request
	var refused atomic.Bool
	stop := s.Play(16, ms, load.Patiently(func(_ context.Context, c *load.Client) {
		r := c.NewRequest(chain.Order{})
		if a := c.Send(r); a.Saved() {
			mu.Lock()
			defer mu.Unlock()
			saved = append(saved, r)
		} else if a.Code == "full" {
			refused.Store(true)
		}
	}))
	s.Await(ledgerRefuses, recoveryBound, func() error {
		if !refused.Load() {
			return errors.New("no write has been refused")
		}
		return nil
	})
	stop()
	s.Strike("power-off", s.Primary())
	s.Heal()
	s.Service.More = nil
	s.Await(ledgerRefuses, recoveryBound, s.Deploy)
	s.Recover()
	c := s.NewClient()
	c.Patience = load.Patient
	for _, r := range saved {
		a := c.Resend(r)
		s.Claim(ledgerRefuses, a.Replayed, "(%v)", a)
	}
	s.Play(4, 10*ms, load.Reader(record.Linearizable))
	s.Wait(2 * time.Second)
}

func rot(s *Stage) {
	s.Murmur()
	spoil := func(node, dir string) {
		paths := cluster.Files(filepath.Join(s.Node(node).Dir, dir))
		if len(paths) == 0 {
			s.Must(fmt.Errorf("%s has no files under %s", node, dir))
		}
		s.begin("rot in "+dir, []string{node}, func() {})
		for _, path := range paths {
			if err := cluster.Rot(path); !errors.Is(err, fs.ErrNotExist) {
				s.Must(err)
			}
		}
	}
	for _, role := range []string{"backup", "primary"} {
		for _, dir := range []string{"services", "log"} {
			s.Wait(2 * time.Second)
			node := s.Members().Voters(role)[0]
			if role == "backup" { // at rest, and then it is asked to lead
				s.Strike("stop", node)
				spoil(node, dir)
				s.Do("start", node)
				_ = s.Move(node)
			} else { // as it runs, and then it must read its disk again
				spoil(node, dir)
				s.Wait(3 * time.Second)
				s.Strike("kill", node)
			}
			s.Recover()
			s.Await(damageIsMended, redundancyBound, func() error { return errors.Join(s.Run("verify", serviceName).Err(), s.redundancy()) })
		}
	}
}

// recoverWithWitness loses one disk. The rules then demand every write that was saved.
func recoverWithWitness(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	status := s.Members()
	backup := status.Voters("backup")[0]
	s.Strike("power-off", backup)
	s.GoesOn(backup)
	s.Wait(time.Second)
	s.Strike("wipe", status.Primary.Node)
	s.Do("start", backup)
	s.Wait(5 * time.Second)
	s.Await(recovers, recoveryBound, func() error {
		if s.Probe(backup) == nil {
			return nil
		}
		return s.Operate("recover", serviceName, "--yes")
	})
	s.GoesOn(status.Primary.Node)
}

func recoverAlone(s *Stage) {
	s.Murmur()
	s.Wait(3 * time.Second)
	primary := s.Primary()
	s.Strike("wipe", s.Others(s.atSitesOf(primary)...)...)
	s.Wait(5 * time.Second)
	s.Await(dryRunTells, recoveryBound, func() error {
		result := s.Run("recover", serviceName, "--dry-run")
		if said := result.Stdout + result.Stderr; !strings.Contains(said, primary) || !strings.Contains(said, "lost") {
			return fmt.Errorf("it said %q", said)
		}
		return result.Err()
	})
	s.Claim(dryRunTells, s.Probe(primary) != nil, "the service answers")
	_ = s.Operate("recover", serviceName, "--yes") // It may refuse until there is a second site.
	err := s.Poll(10*time.Second, func() error { return s.Probe(primary) })
	s.Claim(recoverIsSafe, err != nil, "%s took a write", primary)
	s.Heal()
	s.Await(recovers, recoveryBound, func() error {
		if s.Probe(primary) == nil {
			return nil
		}
		return s.Operate("recover", serviceName, "--yes")
	})
}

// marked returns a write's order which puts a new, recognisable text in a file, and that text.
func marked() (order chain.Order, mark string) {
	mark = rand.Text()
	return chain.Order{Padding: mark}, mark
}

// hasMark reports whether any of the nodes has the text on its disk.
func (s *Stage) hasMark(mark string, nodes ...string) bool {
	for _, node := range nodes {
		if len(cluster.Holding(s.Node(node).Dir, mark)) > 0 {
			return true
		}
	}
	return false
}

// rest lets the usual clients play, stops them, and settles their writes.
func (s *Stage) rest() {
	s.Murmur()
	s.Wait(3 * time.Second)
	s.Stop()
	s.Settle()
}

// resume has the usual clients play for a moment after [Stage.rest].
func (s *Stage) resume() {
	s.Resting.Store(false)
	s.Murmur()
	s.Wait(3 * time.Second)
}

// nameTwice records only the first service's requests, so the rules demand that its history is the one that goes on.
func nameTwice(s *Stage) {
	s.rest()
	s.Strike("stop", former...)
	s.Strike("kill", cluster.Catalog)
	s.Strike("wipe", present...)
	s.Must(s.WipeCatalog())
	s.Do("start", append([]string{cluster.Catalog}, present...)...)
	deploy := func() error { return s.Operate("deploy", s.specFile(nil), "--primary", "d", "--trust", "d-1") }
	s.Must(s.Poll(20*time.Second, func() error {
		err := deploy()
		s.Claim(sealHolds, err != nil, "the name of a service whose nodes are down was taken")
		if err != nil && !strings.Contains(err.Error(), "sealed") {
			return err
		}
		return nil
	}))
	denial := s.askOf(serviceName, "GET", "/read/linearizable", "", "d-1")
	s.Claim(sealHolds, denial.Status == 503, "a service whose nodes are down gives %v", denial)
	s.Must(s.Operate("catalog", "unseal", "--yes"))
	s.Must(s.Poll(20*time.Second, func() error { return servesUnheard(deploy()) }))
	order, mark := marked()
	a := s.askOf(serviceName, "POST", "/write", fmt.Sprintf(`{"Write": "second", "Padding": %q}`, order.Padding), "d-1")
	s.Wait(2 * time.Second)
	if a.Status != 200 || !s.hasMark(mark, present...) {
		s.Must(fmt.Errorf("the second service's write is on no disk: %v", a))
	}
	s.Heal()
	s.Wait(20 * time.Second)
	for _, node := range []string{"a-1", "d-1"} {
		a := s.askOf(serviceName, "GET", "/read/linearizable", "", node)
		s.Claim(bothStop, !a.FromApp(), "(%v) %s", a, a.Body)
	}
	if !s.Await(bothStop, failoverBound, func() error { return s.Operate("recover", serviceName, "--from", "a-1", "--yes") }) {
		panic(ended{})
	}
	s.Recover()
	s.resume()
	s.Claim(bothAreKept, s.hasMark(mark, present...), "the second service's write is on no disk")
}

// overfill has the app write until it is told that there is no room.
func (s *Stage) overfill() {
	s.begin("the state is full", nil, func() {})
	s.Logf("filling: %v", s.askOf(serviceName, "POST", "/fill?mib=100", ""))
}

// answers claims that a request soon gets the app's 200.
func (s *Stage) answers(p Promise, method, path string) bool {
	return s.Await(p, recoveryBound, func() error {
		if a := s.askOf(serviceName, method, path, ""); !a.FromApp() || a.Status != 200 {
			return s.explain(fmt.Errorf("%s %s: (%v) %s", method, path, a, a.Body))
		}
		return nil
	})
}

func quota(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	s.overfill()
	s.Wait(2 * time.Second)
	c := s.NewClient()
	c.Patience = load.Patient
	a := c.Send(c.NewRequest(chain.Order{}))
	s.Claim(fullGoesOn, a.Status == 503, "(%v)", a)
	for _, restart := range []func(){
		func() { _ = s.Move(s.Members().Voters("backup")[0]) },
		func() { s.Strike("power-off", s.Primary()); s.Heal() },
	} {
		restart()
		if !s.answers(fullGoesOn, "GET", "/read/linearizable") {
			panic(ended{})
		}
	}
	if !s.answers(fullGoesOn, "DELETE", "/fill") {
		panic(ended{})
	}
}

func restore(s *Stage) {
	c := s.NewClient()
	early := c.NewRequest(chain.Order{})
	c.Write(early)
	s.rest()
	file := s.path("whole.backup")
	err := s.Operate("backup", serviceName, file)
	s.Claim(restores, err == nil, "%v", err)
	data, err := os.ReadFile(file)
	s.Must(errors.Join(err, s.Operate("delete", serviceName, "--yes")))
	s.begin("the service is deleted", nil, func() {})
	s.Await(deleteErases, failoverBound, func() (err error) {
		for _, node := range s.Nodes {
			err = errors.Join(err, s.expect([]string{node.Name}, "GET", "/read/eventual", 404, "unknown-service", nil))
			for _, path := range cluster.Files(node.Dir) {
				if strings.Contains(strings.TrimPrefix(path, node.Dir), serviceName) {
					err = errors.Join(err, fmt.Errorf("%s is left", path))
				}
			}
		}
		return err
	})

	flipped := func(at int) []byte { spoilt := slices.Clone(data); spoilt[at] ^= 1; return spoilt }
	for i, spoilt := range [][]byte{data[:len(data)-1], data[:len(data)/2], flipped(len(data) / 2), flipped(len(data) - 2000), flipped(len(data) - 1)} {
		damaged := s.path("damaged.backup")
		s.Must(os.WriteFile(damaged, spoilt, 0o644))
		checked, restored := s.Run("restore", damaged, "--check").Err(), s.Operate("restore", damaged)
		s.Claim(damageIsSeen, checked != nil && restored != nil, "damage %d: the check gave %v, and the restore %v", i, checked, restored)
	}
	err = s.Operate("restore", file)
	s.Claim(restores, err == nil, "%v", err)
	s.Recover()
	a := c.Write(early)
	s.Claim(restores, a.Replayed, "(%v)", a)
	s.resume()
}

func restoreAwkward(s *Stage) {
	s.rest()
	copyOver := func(name string) error {
		file := s.path(name + ".backup")
		defer os.Remove(file)
		if err := s.Operate("backup", serviceName, file); err != nil {
			return err
		}
		defer s.Run("delete", name, "--yes", "--force")
		if err := s.Operate("restore", file, "--name", name, "--live"); err != nil {
			return err
		}
		if original, restored := s.askOf(serviceName, "GET", "/log", ""), s.askOf(name, "GET", "/log", ""); restored.Status != 200 || restored.Body != original.Body {
			return fmt.Errorf("(%v) differs from (%v)", restored, original)
		}
		return nil
	}
	s.Logf("nesting: %v", s.askOf(serviceName, "POST", "/nest", "")) // To refuse such a path is safe too.
	err := copyOver("nested")
	s.Claim(restores, err == nil, "with a long path: %v", err)
	s.overfill()
	err = copyOver("full")
	s.Claim(restores, err == nil, "past its quota: %v", err)
	if !s.answers(fullGoesOn, "DELETE", "/fill") {
		panic(ended{})
	}
}
