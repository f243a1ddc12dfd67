package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	restoreSucceeds = Promise{"a restore or a fork succeeds once no fault is on", 121}
	earlierStay     = Promise{"a write from before the chosen time, or after the restore, stays and is replayed", 121}
	laterAreUndone  = Promise{"a write that was saved after the chosen time is undone, and its retry is told so", 122}
	undoneIsTrue    = Promise{"a write that is told rolled-back is not in the log", 122}
	undoneRunsOnce  = Promise{"no write runs twice across a restore, or vanishes without rolled-back", 122}
	needsNoOperator = Promise{"after a power cut in a restore, the service takes writes without any command", 228}
	decidedFinishes = Promise{"a restore that has been decided finishes without its node", 228}
	releaseGoesBack = Promise{"a restore brings back the release of its time", 121}
	restoreIsUndone = Promise{"a restore prints a time that undoes it", 229}
	forkIsIdle      = Promise{"a fork has no secrets and no schedule", 232}
	forkIsPrivate   = Promise{"no gateway serves a fork", 123}
)

var farApart = map[string]map[string]int{"a": {"b": 100, "c": 100}, "b": {"c": 100}}

func undoScenarios() []Scenario {
	service := Service{F: 1, Level: record.Linearizable}
	read := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{Name: "undo", About: "a restore to a time amid writes, just before a failover, is undone", Nodes: 3, Service: read,
			Play: func(s *Stage) { undo(s, nil) }},
		{Name: "undo-interrupted", About: "the primary also loses power during the restore", Nodes: 3, Service: service,
			Play: undoInterrupted},
		{Name: "undo-stranded", About: "it does so before the restored group has a second voter", Nodes: 3, Service: service,
			Topology: map[string]any{"rtt_ms": farApart}, Play: undoStranded},
		{Name: "undo-orphaned", About: "it does so as the old group is being stopped", Nodes: 3, Service: service,
			Topology: map[string]any{"rtt_ms": farApart}, Play: undoOrphaned},
		{Name: "private-fork", About: "a fork under load, and restarts", Nodes: 3, Service: service, Play: privateFork},
	}
}

// undoneService is restored. The rules allow no saved write to be undone, so it has a record of its own.
const undoneService = "undone"

// undoing is that service's clients, and all that they have sent.
type undoing struct {
	*load.Crowd
	stage    *Stage
	recorder *record.Recorder
	// The time to which it is restored lies between these.
	choosing, chosen time.Duration
	// When the restore began and ended.
	began, ended time.Duration

	mu       sync.Mutex
	requests []*load.Request
}

func (u *undoing) write(_ context.Context, c *load.Client) {
	r := c.NewRequest(chain.Order{})
	u.mu.Lock()
	u.requests = append(u.requests, r)
	u.mu.Unlock()
	c.Write(r)
}

func (u *undoing) failOver(primary string) {
	u.stage.Strike("power-off", primary)
	u.stage.Wait(3 * time.Second)
	u.stage.Recover()
}

// undoInterrupted strikes at a drawn moment, or at the decision if the restore is quicker than that.
func undoInterrupted(s *Stage) {
	undo(s, func(primary string) {
		drawn := time.Now().Add(s.Between(100*ms, 1500*ms))
		machines, err := s.Look()
		s.Must(err)
		for time.Now().Before(drawn) && s.countEvents("restore-decided", undoneService) == 0 {
			s.Wait(5 * ms)
		}
		s.Must(machines.Node(primary).Freeze())
	})
}

func undoStranded(s *Stage) {
	var stranded bool
	undo(s, func(primary string) {
		stranded = !strings.Contains(s.freezeAt(primary, "restore-begun"), "event=promoted service="+undoneService)
	})
	s.Meets(stranded, "a restored group whose only voter had lost power")
}

func undoOrphaned(s *Stage) {
	var orphaned bool
	repeated := undo(s, func(primary string) {
		orphaned = !strings.Contains(s.freezeAt(primary, "restore-decided"), "event=restore-finished")
	})
	s.Meets(orphaned, "a restore whose node had lost power between its decision and its end")
	s.Claim(decidedFinishes, !repeated, "the command had to be given again")
}

// freezeAt stops a node's process once it has logged an event, and returns what it has logged since.
// A command may take longer to cut the power than the node takes for its next step.
func (s *Stage) freezeAt(name, event string) (since string) {
	machines, err := s.Look()
	s.Must(err)
	hasLogged := func() (found bool) {
		log, err := os.ReadFile(s.Node(name).Log)
		s.Must(err)
		_, since, found = strings.Cut(string(log), "event="+event)
		return found
	}
	for deadline := time.Now().Add(failoverBound); !hasLogged(); s.Wait(5 * ms) {
		if time.Now().After(deadline) {
			s.Must(fmt.Errorf("%s has logged no %s", name, event))
		}
	}
	s.Must(machines.Node(name).Freeze())
	hasLogged()
	return since
}

// awaitWrite returns once a new write has been saved.
func (u *undoing) awaitWrite() bool {
	c := u.NewClient()
	return u.stage.Await(needsNoOperator, recoveryBound, func() error {
		if a := c.Send(c.NewRequest(chain.Order{})); !a.Saved() {
			return fmt.Errorf("(%v)", a)
		}
		return nil
	})
}

// isRestored reports whether a restore has taken over within the time of a failover.
func (s *Stage) isRestored() bool {
	return s.Poll(failoverBound, func() error {
		if !strings.Contains(s.Run("events", undoneService).Stdout, "restore-finished") {
			return errors.New("no restore has finished")
		}
		return nil
	}) == nil
}

// undo cuts the primary's power once interruptAfter returns, unless that is nil. The service must then come back by
// itself, restored or as it was. undo reports whether the restore had to be repeated.
func undo(s *Stage, interruptAfter func(primary string)) (repeated bool) {
	interrupt := interruptAfter != nil
	s.Must(s.Run("deploy", s.specFile(map[string]any{"name": undoneService}), "--primary", "a").Err())
	u := &undoing{stage: s, recorder: s.recorder.Beside()}
	u.Crowd = load.NewCrowd(undoneService, s.gateways(), u.recorder)
	defer u.Stop()
	s.Murmur()
	u.Play(6, 100*ms, u.write)
	u.Play(6, 50*ms, load.Reader(record.Linearizable, record.Session, record.Bounded, record.Eventual))
	s.Wait(6 * time.Second)
	first := s.redundantPrimary(undoneService)
	u.choosing = u.recorder.Now()
	restore := []string{"restore", undoneService, "--yes", "--at", time.Now().UTC().Format(time.RFC3339Nano)}
	u.chosen = u.recorder.Now()
	s.Wait(s.Between(0, 500*ms)) // It seldom has the time to archive its last writes.
	u.failOver(first)
	s.redundantPrimary(undoneService)
	later := s.Service.spec(s.release+1, false)
	later["name"] = undoneService
	s.Must(s.Run("deploy", s.specFile(later)).Err())

	primary, done := s.redundantPrimary(undoneService), make(chan error, 1)
	u.began = u.recorder.Now()
	go func() { done <- s.Operate(restore...) }()
	outlasted := false
	if interrupt {
		interruptAfter(primary)
		s.Strike("power-off", primary)
		outlasted = len(done) == 0
		s.Heal()
	}
	err := <-done
	if interrupt {
		s.Meets(outlasted || err != nil, "a power loss during the restore")
	}
	if err != nil && interrupt {
		if !u.awaitWrite() {
			return false
		}
		if err, repeated = nil, !s.isRestored(); repeated {
			err = s.Poll(recoveryBound, func() error { return s.Operate(restore...) })
		}
	}
	s.Claim(restoreSucceeds, err == nil, "%v", err)
	if err != nil {
		return repeated
	}
	u.ended = u.recorder.Now()
	said := s.lastOperation().Said
	s.Wait(2 * time.Second)
	u.failOver(s.redundantPrimary(undoneService))
	u.Stop()
	retries, log := u.retryAll(), u.readLog()
	u.judge(retries, log)
	u.submit(log)
	if !interrupt {
		u.undoRestore(said)
	}
	return repeated
}

// submit gives the rules all of the record but what the restore may have undone.
func (u *undoing) submit(log []chain.Entry) {
	kept := &record.Record{Staleness: staleness, KeyLife: u.stage.Service.keyLife(), Log: log, HasLog: true}
	ran := map[string]bool{}
	for _, e := range log {
		ran[e.Write] = true
	}
	u.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			if a.End < u.choosing || ran[a.Write] || a.Kind == record.Read && a.Start > u.ended {
				kept.Attempts = append(kept.Attempts, a)
			}
		}
	})
	u.stage.recorder.With(func(r *record.Record) { r.Instances[undoneService] = kept })
}

var undoingTime = regexp.MustCompile("--at (\\S+)` undoes this")

// undoRestore goes to the time that the restore has printed.
func (u *undoing) undoRestore(said string) {
	s, at := u.stage, undoingTime.FindStringSubmatch(said)
	s.Claim(restoreIsUndone, at != nil, "it said %s", said)
	if at == nil {
		return
	}
	s.redundantPrimary(undoneService)
	err := s.Operate("restore", undoneService, "--yes", "--at", at[1])
	s.Claim(restoreIsUndone, err == nil, "%v", err)
	if err != nil {
		return
	}
	log := u.readLog()
	u.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			if !a.Saved() {
				continue
			}
			isThere := a.View.Length <= len(log) && log[a.View.Length-1].Hash == a.View.Hash
			if a.End < u.began {
				s.Claim(restoreIsUndone, isThere, "(%v) is still missing", a)
			} else if a.Start > u.ended && !a.Replayed {
				s.Claim(restoreIsUndone, !isThere, "(%v) is still there", a)
			}
		}
	})
}

// retryAll sends every write again until it has a final response, and returns those by write.
func (u *undoing) retryAll() map[string]*record.Attempt {
	retries, c := map[string]*record.Attempt{}, u.NewClient()
	u.stage.Await(everythingEnds, recoveryBound, func() error {
		for _, r := range u.requests[len(retries):] {
			a := c.Send(r)
			if a.Failure != "" || a.Status >= 500 {
				return fmt.Errorf("(%v)", a)
			}
			retries[r.Write] = a
		}
		return nil
	})
	return retries
}

func (u *undoing) readLog() (log []chain.Entry) {
	u.stage.Must(u.stage.Poll(recoveryBound, func() (err error) {
		a := u.stage.askOf(undoneService, "GET", "/log", "")
		if !a.FromApp() {
			return fmt.Errorf("reading the log: %v", a)
		}
		log, err = chain.Decode([]byte(a.Body))
		return err
	}))
	return log
}

func (u *undoing) judge(retries map[string]*record.Attempt, log []chain.Entry) {
	s, ranAs, attempts := u.stage, map[string]string{}, map[string][]*record.Attempt{}
	for _, e := range log {
		s.Claim(undoneRunsOnce, ranAs[e.Write] == "", "%s is in the log twice", e.Write)
		s.Claim(releaseGoesBack, e.Release == s.release, "the log has %+v", e)
		ranAs[e.Write] = e.Attempt
	}
	u.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			attempts[a.Write] = append(attempts[a.Write], a)
		}
	})
	for write, retry := range retries {
		for _, a := range attempts[write] {
			if a.Code == "rolled-back" {
				s.Claim(undoneIsTrue, ranAs[write] == "", "(%v) ran as %s", a, ranAs[write])
			}
		}
		i := slices.IndexFunc(attempts[write], (*record.Attempt).Saved)
		if i < 0 {
			continue
		}
		saved := attempts[write][i]
		stays := ranAs[write] == saved.RanAs && (retry.Replayed || retry == saved) && retry.Body == saved.Body
		isUndone := ranAs[write] == "" && retry.Code == "rolled-back"
		promise, held := undoneRunsOnce, stays || isUndone
		switch {
		case saved.End < u.choosing, attempts[write][0].Start > u.ended:
			promise, held = earlierStay, stays
		case attempts[write][0].Start > u.chosen && saved.End < u.began:
			promise, held = laterAreUndone, isUndone
		}
		s.Claim(promise, held, "(%v), then (%v), and the log has %q", saved, retry, ranAs[write])
	}
}

func privateFork(s *Stage) {
	const fork = "forked"
	s.Murmur()
	secrets := s.path("secrets.env")
	s.Must(os.WriteFile(secrets, []byte("SECRET=of-the-original\n"), 0o600))
	s.Service.More = map[string]any{"schedule": []any{markingJob}}
	s.Must(s.deploy(false, "--secrets", secrets))
	s.awaitRun()
	copied := s.NewClient().Begin(record.Backup)
	err := s.Operate("fork", serviceName, fork)
	s.Claim(restoreSucceeds, err == nil, "%v", err)
	if err != nil {
		return
	}
	s.Play(2, 100*ms, func(context.Context, *load.Client) {
		for method, path := range map[string]string{"GET": "/read/eventual", "POST": "/write"} {
			a := s.askOf(fork, method, path, `{"Write":"intruder"}`)
			s.Claim(forkIsPrivate, a.Status == 0 || a.Code != "", "(%v)", a)
		}
	})
	for _, node := range s.Names() {
		s.Bounce("power-off", node)
		s.Recover()
		s.Await(forkIsPrivate, recoveryBound, func() error {
			return s.expect([]string{node}, "GET", "/read/eventual", 404, "unknown-service",
				func(r *http.Request) { r.Host = fork })
		})
	}
	for _, sign := range []string{"the secret is ", `{"Due"`} {
		s.Meets(strings.Contains(s.Run("logs", serviceName).Stdout, sign), "an original that printed "+sign)
		logs := s.Run("logs", fork)
		s.Claim(forkIsIdle, logs.Exit == 0 && !strings.Contains(logs.Stdout, sign), "%+v", logs)
	}
	s.Await(stateCanBeTaken, recoveryBound, func() error { return s.export(fork, copied) })
}
