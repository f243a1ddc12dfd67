package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

// The bounds on liveness. They are several times what the documents give, so that a busy machine passes.
const (
	failoverBound   = 30 * time.Second
	recoveryBound   = 60 * time.Second
	redundancyBound = 100 * time.Second
)

// Promise is what a claim is about.
type Promise struct {
	What   string
	Number int
}

var (
	goesOn          = Promise{"with up to f members struck, the service goes on", 47}
	answersAgain    = Promise{"after healing, every gateway answers again", 48}
	isRedundant     = Promise{"after healing, the service is redundant again", 48}
	everythingEnds  = Promise{"after healing, every open or queued write ends", 48}
	nodesLive       = Promise{"no node ends or panics", 49}
	writeLogIsTrue  = Promise{"no node finds that its write log was wrong", 259}
	commandsEnd     = Promise{"every command ends", 48}
	deploysAreTrue  = Promise{"deploy tells the truth", 59}
	movesAreTrue    = Promise{"a move without a fault succeeds", 60}
	copiesAreAlike  = Promise{"verify finds identical copies", 61}
	readersAnswer   = Promise{"a copy with a reader answers weak reads at its own site", 73}
	stateCanBeTaken = Promise{"export succeeds", 62}
)

// Claim records that a promise held or did not. The detail is kept only if it did not.
func (s *Stage) Claim(p Promise, held bool, format string, args ...any) {
	s.claim(p, s.recorder.Now(), held, fmt.Sprintf(format, args...))
}

func (s *Stage) claim(p Promise, since time.Duration, held bool, detail string) {
	claim := record.Claim{Promise: p.Number, What: p.What, Held: held, At: since, Took: s.recorder.Now() - since}
	if !held {
		claim.Detail = detail
		s.Logf("FAILED: %s: %s", p.What, detail)
	}
	s.recorder.With(func(r *record.Record) { r.Claims = append(r.Claims, claim) })
}

// Poll calls f until it succeeds or the time is up, and returns its last error.
func (s *Stage) Poll(bound time.Duration, f func() error) error {
	for deadline := time.Now().Add(bound); ; s.Wait(200 * time.Millisecond) {
		if err := f(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Await claims that f succeeds within the bound, and reports whether it did.
func (s *Stage) Await(p Promise, bound time.Duration, f func() error) bool {
	since := s.recorder.Now()
	err := s.Poll(bound, f)
	s.claim(p, since, err == nil, fmt.Sprintf("%v (last fault: %s)", err, s.lastFault()))
	return err == nil
}

// Probe makes a write and a linearizable read through one of the nodes.
func (s *Stage) Probe(nodes ...string) error {
	c := s.NewClient(nodes...)
	c.Patience = 5 * time.Second
	a := c.Send(c.NewRequest(chain.Order{}))
	if a.View != nil {
		a = c.Read(record.Linearizable)
	}
	if a.View == nil {
		return fmt.Errorf("(%v) %s", a, a.Body)
	}
	return nil
}

// GoesOn claims that the service answers without the nodes that are struck.
func (s *Stage) GoesOn(struck ...string) {
	s.Await(goesOn, failoverBound, func() error { return s.explain(s.Probe(s.Others(struck...)...)) })
}

// ReadersAnswer claims that a reader answers, if the service has any. Otherwise a run could pass
// only because the primary had answered everything.
func (s *Stage) ReadersAnswer() {
	if s.Service.F > 0 && cmp.Or(s.Service.Readers, "none") != "none" {
		s.Await(readersAnswer, recoveryBound, func() error { return s.explain(s.askReaders()) })
	}
}

// askReaders makes a read at each backup's site, and fails unless a reader answers one.
func (s *Stage) askReaders() error {
	err := errors.New("there is no backup")
	for _, node := range s.Members().Voters("backup") {
		a := s.NewClient(node).Read(record.Eventual)
		if a.View != nil && a.ServedBy != a.Primary {
			return nil
		}
		err = fmt.Errorf("(%v)", a)
	}
	return err
}

// explain adds what `status` says to an error.
func (s *Stage) explain(err error) error {
	if err == nil {
		return nil
	}
	status, failed := s.Status(serviceName)
	return errors.Join(fmt.Errorf("%w; status: %+v", err, status), failed)
}

// Recover heals every fault, and claims that the service then answers everywhere and is redundant.
// If not, the scenario ends.
func (s *Stage) Recover() {
	s.Heal()
	silent := s.Names()
	answers := s.Await(answersAgain, recoveryBound, func() error {
		errs := make(chan error, len(silent))
		for _, node := range silent {
			go func() { errs <- s.Probe(node) }()
		}
		var err error
		for range silent {
			err = errors.Join(err, <-errs)
		}
		return s.explain(err)
	})
	if !answers || !s.Await(isRedundant, redundancyBound, s.redundancy) {
		panic(ended{})
	}
	s.checkNodes()
}

func (s *Stage) redundancy() error {
	status, err := s.Status(serviceName)
	if err == nil && (!status.Redundant || status.Primary.Node == "") {
		err = fmt.Errorf("status: %+v", status)
	}
	return err
}

// redundantPrimary waits until another service is redundant, and returns its primary's node.
func (s *Stage) redundantPrimary(service string) (node string) {
	if !s.Await(isRedundant, redundancyBound, func() error {
		status, err := s.Status(service)
		if node = status.Primary.Node; err == nil && (!status.Redundant || node == "") {
			err = fmt.Errorf("status: %+v", status)
		}
		return err
	}) {
		panic(ended{})
	}
	return node
}

// checkNodes claims that the only nodes which are down are those that the scenario took down.
func (s *Stage) checkNodes() {
	machines, err := s.Look()
	s.Must(err)
	for _, node := range machines.Nodes {
		s.Claim(nodesLive, node.Up || s.down[node.Name], "%s has ended by itself (last fault: %s)", node.Name, s.lastFault())
	}
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*|.*(http: panic serving|runtime error: ).*`)

// wrongCut is all that shows of a mistake under `--write-log compare`, which restarts the app before it commits.
var wrongCut = regexp.MustCompile(`the write log differs.*`)

func (s *Stage) checkLogs() {
	for _, machine := range slices.Concat(s.Nodes, s.Catalog) {
		log, err := os.ReadFile(machine.Log)
		s.Must(err)
		found := crash.Find(log)
		s.Claim(nodesLive, found == nil, "%s logged %.300q", machine.Name, found)
		found = wrongCut.Find(log)
		s.Claim(writeLogIsTrue, found == nil, "%s logged %.300q", machine.Name, found)
	}
}

// finish brings the service to rest, and reads its final log.
func (s *Stage) finish() {
	s.Recover()
	s.Wait(time.Second)
	s.Stop()
	s.Logf("settling")
	s.settle(s.Crowd)
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	s.Wait(time.Second) // for the app's background work
	s.Await(answersAgain, recoveryBound, s.readLog)
	if !s.Service.MayLoseReaders {
		s.ReadersAnswer()
	}
	s.verify(serviceName)
	s.Await(stateCanBeTaken, failoverBound, s.Export)
}

// settle claims that the fate of each of a crowd's writes becomes known.
func (s *Stage) settle(crowd *load.Crowd) {
	s.Await(everythingEnds, recoveryBound, func() error {
		if open, waiting := crowd.Settle(); open+waiting > 0 {
			return fmt.Errorf("%d writes are open, and %d wait in a queue", open, waiting)
		}
		return nil
	})
}

func (s *Stage) verify(name string) {
	s.Await(copiesAreAlike, recoveryBound, func() error {
		result := s.Run("verify", name)
		s.Claim(copiesAreAlike, result.Exit != 1, "%s%s", result.Stdout, result.Stderr)
		if result.Exit == 1 {
			return nil
		}
		return result.Err()
	})
}

type queueListing struct {
	Waiting, Ended []struct{ Key, State string }
	Unreachable    []string
}

// listQueue records what `driftwell queue` lists. It may fail for a holder that is down, and list the rest.
func (s *Stage) listQueue() (queue queueListing, err error) {
	result := s.Run("queue", serviceName, "--json")
	if err := json.Unmarshal([]byte(result.Stdout), &queue); err != nil {
		return queue, errors.Join(result.Err(), err)
	}
	listed := map[string]string{}
	for _, write := range slices.Concat(queue.Waiting, queue.Ended) {
		listed[write.Key] = write.State
	}
	s.recorder.With(func(r *record.Record) { r.Listed = listed })
	return queue, nil
}

// readQueue is listQueue, and fails if any write may still wait.
func (s *Stage) readQueue() error {
	queue, err := s.listQueue()
	if err == nil && len(queue.Waiting)+len(queue.Unreachable) > 0 {
		err = fmt.Errorf("`queue` lists %d as waiting, and cannot reach %v", len(queue.Waiting), queue.Unreachable)
	}
	return err
}

func (s *Stage) readLog() error { return readFinalLog(s.Crowd, s.recorder) }

func readFinalLog(crowd *load.Crowd, into *record.Recorder) error {
	c := crowd.NewClient()
	c.Patience = load.Patient
	a := c.Begin(record.Read)
	body := c.Fetch(a, c.Request(a, "GET", "/log", nil))
	if !a.FromApp() || a.Status != 200 {
		return fmt.Errorf("reading the log: %v", a)
	}
	log, err := chain.Decode(body)
	into.With(func(r *record.Record) { r.Log, r.HasLog = log, err == nil })
	return err
}
