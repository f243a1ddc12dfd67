package inprocess

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newStarting returns a service with a stop_grace that has just moved, so that its app has most of its start before it.
// It has consumed its save, and if it calls out, that has committed.
func newStarting(t *testing.T, start time.Duration, callsOut bool) *polled {
	c := newPolled(t, "stop_grace: 5s\nreaders: none\n")
	c.spec.Env = map[string]string{startEnv: start.String(), consumeEnv: "y"}
	if callsOut {
		c.spec.Env[callEnv], c.spec.Outbound = "y", true
	}
	c.deploy("slow")
	c.moveToBackup()
	c.primary, c.backup = c.backup, c.primary
	time.Sleep(time.Second)
	return c
}

func (c *polled) deploy(name string) {
	request := release.Request{ID: name, Code: &release.Code{Spec: c.spec, ImageDigest: "sha256:0"}, Unrehearsed: true}
	testkit.Must(c.backup.operator.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {}))
}

func (c *polled) moveToBackup() {
	elections := c.count("elected")
	from, request := c.backup.operator, mover.Request{Verb: mover.MovePrimary, Site: c.backup.Site}
	watching, stop := context.WithCancel(c.t.Context())
	defer stop() // It would ask after a long start many times a second, which takes real time.
	c.processes.Go(func() { _ = from.Change(watching, serviceName, request, func(operator.Progress) {}) })
	testkit.Polling{Every: 100 * time.Millisecond, For: patience}.Await(c.t, "the move", func() bool { return c.count("elected") > elections })
}

func (m *machine) expectStop(t *testing.T, cutShort int32) {
	t.Helper()
	if graces, cut := m.platform.graces.Load(), m.platform.cutShort.Load(); graces != 1 || cut != cutShort {
		t.Errorf("the app was given %d graces, and %d of its starts were cut short", graces, cut)
	}
}

func TestAPlannedStopLetsAnAppThatHasCalledOutFinishStarting(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*polled){
		"a move":     (*polled).moveToBackup,
		"a deploy":   func(c *polled) { c.spec.Env = nil; c.deploy("quick") },
		"a shutdown": func(c *polled) { c.shutDown() },
		"a shutdown while moving": func(c *polled) {
			c.beginMove()
			time.Sleep(time.Second)
			c.shutDown()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newStarting(t, 50*time.Second, true)
				stop(c)
				c.primary.expectStop(t, 0)
			})
		})
	}
}

func TestAShutdownWaitsForAStartOnlyAsLongAsItsUnitAllows(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newStarting(t, 8*time.Minute, true)
		if took := c.shutDown(); took > 6*time.Minute {
			t.Errorf("the shutdown took %v", took)
		}
		c.primary.expectStop(t, 1)
		c.expectKept(c.primary, "before-start.tar", "save", 1)
	})
}

func TestAShutdownCutsNoStartShort(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newStarting(t, 3*time.Minute, true)
		c.shutDown()
		c.primary.expectStop(t, 0)
	})
}

func TestASaveOutlivesAStartThatIsCutShort(t *testing.T) {
	t.Parallel()
	const start = 3 * time.Minute
	deploy := func(c *polled) {
		c.spec.Env = map[string]string{startEnv: "1s", consumeEnv: "y"}
		c.deploy("quick")
	}
	for name, stop := range map[string]func(*polled){
		"a power cut": func(c *polled) { c.powerOff(c.primary) },
		"a move":      (*polled).moveToBackup,
		"a deploy":    deploy,
		"a shutdown":  func(c *polled) { c.shutDown() },
		"a power cut in a deploy": func(c *polled) {
			from, request := c.backup.operator, release.Request{ID: "again", Power: release.Restart}
			c.processes.Go(func() { _, _ = from.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {}) })
			time.Sleep(10 * time.Second)
			c.powerOff(c.primary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newStarting(t, start, false)
				stop(c)
				testkit.Polling{Every: time.Second, For: 3 * start}.Await(t, "a start to end", func() bool {
					code, _ := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"after"}`)
					return code == http.StatusCreated
				})
				for _, m := range c.machines {
					if m.platform.lostSaves.Load() > 0 {
						t.Errorf("a start at %s found no save", m.Name)
					}
				}
			})
		})
	}
}

// savesLostBy has that many starts in a row run out of time, each after it has consumed a save.
func savesLostBy(t *testing.T, hungStarts int32) int32 {
	c := newPolled(t, "stop_grace: 5s\nreaders: none\n")
	c.spec.Env = map[string]string{startEnv: "20s", consumeEnv: "y"}
	c.deploy("slow")
	c.backup.platform.hungStarts.Store(hungStarts)
	c.moveToBackup()
	c.awaitWrite()
	return c.backup.platform.lostSaves.Load()
}

func TestASaveOutlivesAStartThatIsKilledForItsTime(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		if savesLostBy(t, 1) > 0 {
			t.Error("a start found no save")
		}
	})
}

func TestASaveOutlivesManyStartsThatAreKilledForTheirTime(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		if savesLostBy(t, 3) > 0 {
			t.Error("a start found no save")
		}
	})
}

// newEndless returns a service that has moved to a start which has called out, and will never be healthy.
func newEndless(t *testing.T) *polled { return newEndlessFor(t, 5*time.Minute) }

func newEndlessFor(t *testing.T, age time.Duration) *polled {
	c := newPolled(t, "stop_grace: 5s\nreaders: none\n")
	c.spec.Env = map[string]string{startEnv: "20s", consumeEnv: "y", callEnv: "y"}
	c.deploy("slow")
	c.backup.platform.hungStarts.Store(1)
	c.moveToBackup()
	c.primary, c.backup = c.backup, c.primary
	time.Sleep(age)
	return c
}

func (c *polled) awaitWrite() {
	testkit.Polling{Every: time.Second, For: 10 * time.Minute}.Await(c.t, "a write to succeed", func() bool {
		code, _ := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"after"}`)
		return code == http.StatusCreated
	})
}

func TestACorrectionReplacesAStartThatHasCalledOutAndHangs(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newEndless(t)
		c.spec.Env = nil
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		request := release.Request{ID: "quick", Code: &release.Code{Spec: c.spec, ImageDigest: "sha256:0"}, Unrehearsed: true}
		testkit.Must(c.backup.operator.Deploy(ctx, serviceName, request, func(operator.Progress) {}))
		c.awaitWrite()
	})
}

func TestAStartThatHasCalledOutAndHangsIsTriedAgain(t *testing.T) {
	if testkit.KnownBug(t, "the service stays down") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c := newEndless(t)
		code, _ := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"after"}`)
		if code != http.StatusCreated {
			t.Errorf("the service stays down, with %d", code)
		}
	})
}

func TestARestartReplacesAStartThatHasCalledOutAndHangs(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newEndless(t)
		request := release.Request{ID: "again", Power: release.Restart}
		testkit.Must(c.backup.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {}))
		c.awaitWrite()
	})
}

// expectAfterASlowFailover loses the primary that has timed the app, and has that many starts of its successor hang.
func expectAfterASlowFailover(t *testing.T, hungStarts int32, want int) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "readers: none\n")
		c.spec.Env, c.morePatience = map[string]string{startEnv: "50s"}, time.Minute
		c.deploy("slow")
		c.backup.platform.hungStarts.Store(hungStarts)
		c.powerOff(c.primary)
		time.Sleep(3 * time.Second) // No attempt is left in doubt.
		var clients sync.WaitGroup
		for range 20 {
			clients.Go(func() {
				code, text := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"patient"}`)
				if code != want {
					t.Errorf("a client gets %d: %s", code, text)
				}
			})
		}
		clients.Wait()
	})
}

func TestRequestsWaitForAsLongAsTheAppIsKnownToTake(t *testing.T) {
	expectAfterASlowFailover(t, 0, http.StatusCreated)
}

func TestRequestsStopWaitingForASlowAppThatHangs(t *testing.T) {
	expectAfterASlowFailover(t, 1, http.StatusServiceUnavailable)
}

func TestSleepLetsAnAppWithAGraceFinishStarting(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := &polled{cluster: newCluster(t, 1, 3), spec: testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"stop_grace: 5s\nreaders: none\n")))}
		c.spec.Env = map[string]string{startEnv: "50s"}
		c.create(c.spec)
		asleep := func(s status.Service) bool { return s.Asleep }
		c.primary = c.machines[c.await("sleep", asleep).Primary.Node[0]-'a']
		c.backup = c.primary // whose gateway takes the request
		c.primary.platform.graces.Store(0)
		c.poll(0) // It wakes the app.
		c.await("sleep again", asleep)
		c.primary.expectStop(t, 0)
	})
}

// stopWithADump has a client of another site write while the primary's node stops. The app saves 4 MiB as it stops.
func stopWithADump(t *testing.T, narrow bool) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 5s\nreaders: none\nenv: {"+dumpEnv+": '4096'}\n")
		c.book(c.witness, "before")
		for _, m := range c.machines {
			if narrow {
				c.narrow(m, c.backup)
			}
		}
		c.processes.Go(func() { c.shutDown() })
		for began := time.Now(); time.Since(began) < 30*time.Second && !t.Failed(); time.Sleep(time.Second) {
			if code, answer := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"during"}`); code != http.StatusCreated {
				t.Errorf("a clean stop failed a client with %d: %s", code, answer)
			}
		}
		c.book(c.witness, "after")
		<-c.primary.stopped
		c.boot(c.primary)
		c.awaitRedundant()
	})
}

func TestACleanStopOfAnAppWithADumpFailsNoClient(t *testing.T) { stopWithADump(t, false) }

func TestACleanStopFailsNoClientThoughADumpCrossesNarrowLinks(t *testing.T) {
	if !testkit.KnownBug(t, "a clean stop failed a client with 50[34]") {
		stopWithADump(t, true)
	}
}

// Only the primary's own link to the backup is narrow, and its node stays for a long --drain.
func TestAStoppingNodeServesOnWhileItsDumpBlocksTheWayToTheBackup(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 5s\nreaders: none\nenv: {"+dumpEnv+": '8192'}\n")
		c.book(c.witness, "before")
		c.narrow(c.primary, c.backup)
		c.processes.Go(c.primary.host.StepDown)
		for began := time.Now(); time.Since(began) < 30*time.Second && !t.Failed(); time.Sleep(time.Second) {
			if code, answer := c.send(c.witness, http.MethodPost, "/stalls/1/bookings", `{"customer":"during"}`); code != http.StatusCreated {
				t.Errorf("a clean stop failed a client with %d: %s", code, answer)
			}
		}
		c.shutDown()
		c.book(c.witness, "after")
		c.boot(c.primary)
		c.awaitRedundant()
	})
}

// The handover fails, and the start that follows it runs past the stop's first minute.
func TestAStopWaitsForTheStartThatItBroughtAbout(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 30s\nreaders: none\n")
		c.spec.Env = map[string]string{startEnv: "40s", dumpEnv: "8192", consumeEnv: "y", callEnv: "y"}
		c.deploy("slow")
		c.book(c.witness, "before")
		c.narrow(c.primary, c.backup)
		c.primary.platform.graces.Store(0)
		c.shutDown()
		if graces, cut := c.primary.platform.graces.Load(), c.primary.platform.cutShort.Load(); graces != 2 || cut != 0 {
			t.Errorf("the app was given %d graces, and %d of its starts were cut short", graces, cut)
		}
	})
}

// The save is small enough for the offer to travel behind it, but the old primary stands again before it arrives.
func TestAMoveEndsThoughASmallSaveIsSlowToArrive(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 1s\nreaders: none\nenv: {"+dumpEnv+": '56', "+numberDumpsEnv+": y}\n")
		c.book(c.witness, "before")
		link := [2]string{string(c.primary.Name), string(c.backup.Name)}
		c.net.update(func() { c.net.bulkBytesPerSecond[link] = 16 << 10 })
		c.beginMove()
		c.await("the move", func(s status.Service) bool { return s.Primary.Node == c.backup.Name })
		if graces := c.primary.platform.graces.Load(); graces > 2 {
			t.Errorf("the app was stopped %d times", graces)
		}
		c.book(c.witness, "after")
	})
}
