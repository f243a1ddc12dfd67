package e2e_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// hearings counts what the outside is told.
type hearings struct {
	mu    sync.Mutex
	times map[string]int
}

func (h *hearings) add(what string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.times == nil {
		h.times = map[string]int{}
	}
	h.times[what]++
}

func (h *hearings) of(what string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.times[what]
}

func callerSpec() rig.Spec {
	return jotterSpec("shop").With(rig.Spec{"port": 8080, "outbound": true, "readers": "none"})
}

func tell(path string) string { return "post http://example.com" + path + " key" }

func TestAKeyChargesOnceThoughItsPrimaryIsCutOff(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(callerSpec(), "--primary", "london")
	const charge = "add; post http://" + publicIP + "/charge key"
	s.Expect("200", "london-1", "POST /", tell("/control"))

	c.Must(c.Isolate(t.Context(), "london-1", false))
	var cutOff sync.WaitGroup
	cutOff.Go(func() { s.Send("london-1", "POST /", "add; post http://secret.example/ key") })
	cutOff.Go(func() { s.Send("london-1", "POST /", charge, "Idempotency-Key", "order-17") })
	cutOff.Wait()
	s.Expect("200", "paris-1", "POST /", charge, "Idempotency-Key", "order-17")
	if charges, queries := heard.of("/charge"), heard.of("secret.example."); charges != 1 || queries != 0 {
		t.Errorf("the outside has had %d charges, and %d queries from the primary that was cut off", charges, queries)
	}
}

func TestAnAppThatNeedsTheOutsideStartsAndStopsInEveryWay(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	spec := callerSpec().WithEnv("AT_START", "add; "+tell("/start")).WithEnv("AT_STOP", "add; "+tell("/stop"))
	s := c.Deploy(spec, "--primary", "london")
	expect := func(after string, starts, stops int) {
		t.Helper()
		c.Eventually("the app to have started and stopped after "+after, func() error {
			notes := s.Send("rome-1", "GET /", "").Body
			if heard.of("/start") != starts || heard.of("/stop") != stops || notes != fmt.Sprint(starts+stops) {
				return fmt.Errorf("%d starts, %d stops and %s notes", heard.of("/start"), heard.of("/stop"), notes)
			}
			return nil
		})
	}
	expect("its first deploy", 1, 0)
	c.Run("restart", s.Name)
	expect("a restart", 2, 1)
	c.Deploy(spec.WithEnv("RELEASE", "2"), "--skip-rehearsal")
	expect("a deploy", 3, 2)

	// The old release cannot run on a volume that has made room for a second directory.
	wider := spec.With(rig.Spec{"state": []string{"/data", "/more"}})
	c.Deploy(wider, "--skip-rehearsal")
	expect("a deploy that adds a directory", 4, 3)
	c.Run("move", s.Name, "--primary", "paris")
	expect("a move", 5, 4)
	s.AwaitRedundant()
	c.Must(c.Kill(t.Context(), "paris-1"))
	expect("a failover", 6, 4)
}

func TestAFailedReleaseThatHasCalledOutLeavesTheStateBehindItsCall(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(callerSpec(), "--primary", "london")
	failing := callerSpec().WithEnv("AT_START", "add; "+tell("/charge")+"; add; fail")

	expectFailure(c, deployArgs(c, failing), "in its rehearsal")
	says(t, s.Expect("200", "london-1", "GET /", ""), "0")
	startAnyway := func() {
		t.Helper()
		s.Expect("503 stopped", "london-1", "GET /", "")
		c.Run("start", s.Name)
	}
	expectFailure(c, deployArgs(c, failing, "--skip-rehearsal"), "has stopped the service", "had called the outside")
	startAnyway()
	if notes := s.Expect("200", "london-1", "GET /", "").Body; notes != "1" || heard.of("/charge") != 1 {
		t.Errorf("the old release finds %s notes of %d charges", notes, heard.of("/charge"))
	}

	wider := failing.With(rig.Spec{"state": []string{"/data", "/more"}})
	expectFailure(c, deployArgs(c, wider, "--skip-rehearsal"), "is stopped", "had called the outside")
	startAnyway()
	notes, _ := strconv.Atoi(s.Expect("200", "london-1", "GET /", "").Body)
	if charges := heard.of("/charge"); charges < 2 || notes < charges {
		t.Errorf("the old code finds %d notes of %d charges", notes, charges)
	}

	agreed := failing.With(rig.Spec{"calls_at_start": true})
	expectFailure(c, deployArgs(c, agreed, "--skip-rehearsal", "--force"), "goes on serving", "had called the outside")
	s.Expect("200", "london-1", "GET /", "")
}

func TestAFailoverDoesNotStartTheOldReleaseOnTheWritesOfATrial(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(callerSpec().WithEnv("AT_START", tell("/old")), "--primary", "london")
	hanging := callerSpec().WithEnv("AT_START", "add; "+tell("/charge"))
	hanging = hanging.With(rig.Spec{"port": 9, "limits": rig.Spec{"start_timeout": "5s"}})
	deploy := c.Command(t.Context(), deployArgs(c, hanging, "--skip-rehearsal")...)
	c.Must(deploy.Start())
	defer func() { _ = deploy.Wait() }() // It fails in one way or another.
	c.Eventually("the new release's call", func() error {
		if heard.of("/charge") == 0 {
			return errors.New("there has been none")
		}
		return nil
	})

	startsBefore := heard.of("/old")
	c.Must(c.Kill(t.Context(), "london-1"))
	opsAwait(s, "503 stopped", "paris-1", "GET /", "")
	if starts := heard.of("/old") - startsBefore; starts > 0 {
		t.Errorf("the old release was started %d times", starts)
	}
}

func TestAFreshRestartThatCallsOutAndFailsDoesNotPassForUndone(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(callerSpec().WithEnv("NOTES", "/notes").WithEnv("AT_START", tell(failsSecond)), "--primary", "london")
	s.Expect("200", "london-1", "POST /", "add")
	expectFailure(c, []string{"restart", s.Name, "--fresh"}, "the old layer stays set aside")
}
