package inprocess

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// sleepToDoze is the shortest sleep after which an app dozes.
const sleepToDoze = "10s"

const dozersStart = 20 * time.Second

// newSleepy returns once an app has fallen asleep that saves as it stops, and consumes that save in a slow start.
func newSleepy(t *testing.T, tenant id.Tenant, more string, env ...string) *polled {
	c := &polled{cluster: newCluster(t, 1, 4), spec: specWith(sleepToDoze, "stop_grace: 2s\n"+more)}
	c.tenant, c.spec.Env = tenant, map[string]string{startEnv: dozersStart.String(), consumeEnv: "y"}
	for _, name := range env {
		c.spec.Env[name] = "y"
	}
	c.create(c.spec)
	c.findRoles()
	c.await("sleep", func(s status.Service) bool { return s.Asleep })
	return c
}

func (c *cluster) awaitDoze() status.Service {
	return c.await("the app to doze", func(s status.Service) bool { return s.Dozing && s.Asleep })
}

// timeBooking fails if any start has found its save consumed.
func (c *polled) timeBooking() time.Duration {
	began := time.Now()
	testkit.Polling{Every: time.Second, For: 5 * time.Minute}.Await(c.t, "a booking", func() bool {
		return c.tryToBook(c.witness, "waking")
	})
	for _, m := range c.machines {
		if m.platform.lostSaves.Load() > 0 {
			c.t.Errorf("a start at %s has found its save consumed", m.Name)
		}
	}
	return time.Since(began)
}

func TestAFaultKeepsEveryPromiseThoughTheAppDozes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		counts := runStormOn(t, seed, specWith(sleepToDoze, ""))
		t.Log(counts)
		if counts["dozing"] == 0 {
			t.Error("the app never dozed")
		}
	})
}

func TestADozingAppAnswersWithoutAStartUntilTheNodeNeedsTheRoom(t *testing.T) {
	t.Parallel()
	for name, tenant := range map[string]id.Tenant{"the operator's": "", "a tenant's": "alice"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newSleepy(t, tenant, "")
				for range 2 {
					version := c.awaitDoze().Version
					time.Sleep(10 * time.Minute)
					if open := openCopies(c.machines); len(open) != 1 || c.awaitDoze().Version != version {
						t.Errorf("it has committed as it dozed, or more than one of the copies at %v is open", open)
					}
					if took := c.timeBooking(); took > dozersStart/4 {
						t.Errorf("the request waited %v", took)
					}
				}
				c.awaitDoze()
				c.primary.memoryBytes.Store(2 * dozerBytes)
				time.Sleep(time.Minute)
				if open := openCopies(c.machines); len(open) != 0 || c.timeBooking() < dozersStart {
					t.Errorf("the node needs the room, and the app is there, or the copies at %v are open", open)
				}
				dozes := c.count("dozing")
				time.Sleep(5 * time.Minute)
				if c.count("dozing") != dozes {
					t.Error("it has been started again, though there is no room")
				}
			})
		})
	}
}

func TestARequestTakesOverADozersStart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newSleepy(t, "", "")
		time.Sleep(dozersStart / 2)
		if took := c.timeBooking(); took > dozersStart*3/4 {
			t.Errorf("the request waited %v", took)
		}
	})
}

func TestASaveOutlivesWhateverEndsADoze(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*polled){
		"a power cut":    func(c *polled) { c.powerOff(c.primary) },
		"a move":         (*polled).moveToBackup,
		"a deploy":       func(c *polled) { c.deploy("again") },
		"a shutdown":     func(c *polled) { c.shutDown() },
		"the app's exit": func(c *polled) { c.primary.platform.killApp() },
	} {
		for when, wait := range map[string]time.Duration{"starting": dozersStart / 2, "ready": 2 * dozersStart} {
			t.Run(name+"/"+when, func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					c := newSleepy(t, "", "")
					time.Sleep(wait)
					end(c)
					c.timeBooking()
				})
			})
		}
	}
}

func TestNoPrimaryTakesOverADozerThatHasComeToHarm(t *testing.T) {
	t.Parallel()
	write, loseWorker := func(p *process) { p.mount.cachedChanges.Add(1) }, func(p *process) { p.exits.Add(1) }
	for name, test := range map[string]struct {
		befall   func(*process)
		isHarmed bool
	}{
		"it writes":              {write, false},
		"a process ends":         {loseWorker, false},
		"a process ends at work": {func(p *process) { write(p); loseWorker(p) }, true},
		"its mount fails": {func(p *process) {
			p.mount.mu.Lock()
			defer p.mount.mu.Unlock()
			p.mount.err = syscall.ENOSPC
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := &polled{cluster: newCluster(t, 1, 3), spec: specWith(sleepToDoze, "")}
				c.spec.Readers, c.spec.Health = spec.ReadersLive, ""
				c.create(c.spec)
				c.findRoles()
				c.awaitDoze()
				here := c.primary.platform
				here.mu.Lock()
				dozing := here.lastPrimary
				here.mu.Unlock()
				test.befall(dozing)
				c.timeBooking()
				if wasRoused := !dozing.dozes.Load(); wasRoused == test.isHarmed {
					t.Errorf("it was roused: %t", wasRoused)
				}
			})
		})
	}
}

func TestAnAppThatCallsOutAsItStartsMerelySleeps(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newSleepy(t, "", "", callEnv)
		for range 2 {
			time.Sleep(time.Minute)
			if open := openCopies(c.machines); len(open) != 0 || c.count("dozing") != 0 {
				t.Errorf("it has dozed, or the copies at %v are open", open)
			}
			c.timeBooking()
		}
		if tries := c.primary.platform.cutShort.Load(); tries > 1 {
			t.Errorf("it was started in vain %d times", tries)
		}
	})
}

func TestAScheduleRousesADozingApp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newSleepy(t, "", "schedule: [{cron: '*/3 * * * *', command: [tidy]}]\n")
		due := time.Now().Add(time.Minute).Truncate(3 * time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(due) + dozersStart/2)
		record, _ := c.registry.Service(serviceName)
		last := testkit.Must(c.backup.operator.Jobs(t.Context(), record.ID)).Jobs[0].Last
		if last == nil || !last.Time.Equal(due) {
			t.Errorf("the last run is %+v, and one was due at %v", last, due)
		}
		c.awaitDoze()
	})
}

func TestADozerMayWarmUpButNotKeepBusy(t *testing.T) {
	t.Parallel()
	for busyFor, dozesOn := range map[string]bool{"20s": true, "1h": false} {
		t.Run(busyFor, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, declared := newCluster(t, 1, 3), specWith(sleepToDoze, "")
				declared.Env = map[string]string{busyEnv: busyFor}
				c.create(declared)
				c.awaitDoze()
				time.Sleep(2 * time.Minute)
				if s := testkit.Must(c.machines[0].operator.Status(t.Context(), serviceName)); s.Dozing != dozesOn {
					t.Errorf("it dozes: %t", s.Dozing)
				}
			})
		})
	}
}

func TestADozingServiceFleesFromALimpingNodeOnlyOnceItWakes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := &polled{cluster: newCluster(t, 1, 4), spec: specWith(sleepToDoze, "")}
		c.spec.Placement = spec.PlacementAuto // Its planner has the group looked at each minute.
		c.create(c.spec)
		c.findRoles()
		c.awaitDoze()
		time.Sleep(time.Minute)
		changes := func() int { return c.count("witness-added") + c.count("copy-started") }
		before := changes()
		c.witness.host.Health.Set(limping)
		time.Sleep(10 * time.Minute)
		if changes() != before {
			t.Errorf("it has added %d members as it dozed", changes()-before)
		}
		c.timeBooking()
		limps := func(m status.MemberStatus) bool { return m.Node == c.witness.Name }
		c.await("another witness", func(s status.Service) bool {
			return s.Redundant && !slices.ContainsFunc(s.Members, limps)
		})
	})
}
