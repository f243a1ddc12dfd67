package inprocess

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// polled is a service at a, where a poll on a write route may take an hour.
type polled struct {
	*cluster
	spec                     spec.Spec
	primary, backup, witness *machine
}

func newPolled(t *testing.T, more string) *polled {
	return newPolledWith(t, "limits: {request_timeout: 1h}\n"+more)
}

func newPolledWith(t *testing.T, more string, edits ...func(*spec.Spec)) *polled {
	text := strings.NewReplacer("sleep: 3s", "sleep: never", `"GET /"`, `"GET /stalls"`).Replace(marketSpec) + more
	c := &polled{cluster: newCluster(t, 1, 4), spec: testkit.Must(spec.Parse("market.yaml", []byte(text)))}
	for _, edit := range edits {
		edit(&c.spec)
	}
	c.create(c.spec)
	c.findRoles()
	return c
}

func (c *polled) findRoles() {
	c.primary = c.awaitRedundant()
	for _, m := range c.awaitRedundantAt(c.primary).Members {
		if m.Role == status.RoleBackup {
			c.backup = c.machines[m.Node[0]-'a']
		}
		if m.Role == status.RoleWitness {
			c.witness = c.machines[m.Node[0]-'a']
		}
	}
}

// poll returns once the primary has taken it for a long write.
func (c *polled) poll(length time.Duration) { c.beginWrite(http.MethodGet, length) }

func (c *polled) beginWrite(method string, length time.Duration) {
	c.begin(method, pollPath, length)
}

// begin returns a channel that tells whether the response has arrived whole.
func (c *polled) begin(method, path string, length time.Duration) <-chan bool {
	url, whole := fmt.Sprintf("http://%s%s?%v", c.backup.Gateway, path, length), make(chan bool, 1)
	request := testkit.Must(http.NewRequestWithContext(c.t.Context(), method, url, nil))
	request.Host = serviceName
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		return port{c.net, "", c.t.Context()}.Dial(ctx, addr)
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	c.processes.Go(func() {
		answer, err := client.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, answer.Body)
			_ = answer.Body.Close()
		}
		whole <- err == nil && answer.StatusCode == http.StatusOK
	})
	time.Sleep(3 * time.Second)
	return whole
}

func (c *polled) beginMove() {
	from := c.backup.operator
	c.processes.Go(func() {
		_ = from.Change(c.t.Context(), serviceName, mover.Request{Verb: mover.MovePrimary, Site: c.backup.Site}, func(operator.Progress) {})
	})
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "the handover", func() bool { return c.count("handover-started") > 0 })
}

// shutDown does to the primary what package node does, and returns how long that took.
func (c *polled) shutDown() time.Duration {
	began := time.Now()
	c.primary.host.StepDown()
	time.Sleep(10 * time.Second) // for requests in flight
	c.primary.host.StepDown()
	c.primary.stop()
	<-c.primary.stopped
	return time.Since(began)
}

func TestARepairDoesNotWaitBehindAMoveThatALongWriteDelays(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "")
		c.poll(time.Minute)
		c.beginMove()
		c.powerOff(c.witness)
		time.Sleep(20 * time.Second)
		if s := testkit.Must(c.primary.operator.Status(t.Context(), serviceName)); !s.Redundant || s.Primary.Node != c.primary.Name {
			t.Errorf("20 s after the witness was lost, and before the write has ended: %+v", s)
		}
		c.await("the move", func(s status.Service) bool { return s.Primary.Node == c.backup.Name })
	})
}

func TestAMoveThatALongWriteDelaysCanBeCalledOff(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "")
		c.poll(30 * time.Second)
		c.beginMove()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := c.primary.operator.Placement(ctx, serviceName, placement.Order{}); err != nil {
			t.Fatalf("the plan cannot be seen meanwhile: %v", err)
		}
		testkit.Check(t, c.primary.operator.Change(ctx, serviceName, mover.Request{Verb: mover.MovePrimary, Site: c.primary.Site}, func(operator.Progress) {}))
		time.Sleep(35 * time.Second)
		if c.awaitRedundant() != c.primary {
			t.Error("the primary has moved all the same")
		}
	})
}

func TestADeployThatWaitsForASlowWriteRefusesNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "")
		c.beginWrite(http.MethodPost, time.Minute)
		c.spec.Env = map[string]string{"NUMBER": "2"}
		deployed := make(chan struct{})
		c.processes.Go(func() { c.deploy("second"); close(deployed) })
		for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(time.Second) {
			if !c.tryToBook(c.backup, time.Since(began).String()) {
				t.Errorf("a write failed %v into the deploy", time.Since(began))
			}
		}
		if c.count("released") > 0 {
			t.Error("the deploy has not waited for the slow write")
		}
		<-deployed
	})
}

func TestAShutdownGivesAnAppItsGraceThoughALongWriteGoesOn(t *testing.T) {
	t.Parallel()
	for _, during := range []string{"nothing", "a move", "a deploy"} {
		t.Run(during, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newPolled(t, "stop_grace: 5s\n")
				c.poll(3 * time.Minute)
				switch next := c.spec; during {
				case "a move":
					c.beginMove()
				case "a deploy":
					next.Env = map[string]string{"NUMBER": "2"}
					request := release.Request{ID: "second", Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}, Unrehearsed: true}
					c.processes.Go(func() { _, _ = c.backup.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {}) })
					time.Sleep(5 * time.Second)
				}
				if took, graces := c.shutDown(), c.primary.platform.graces.Load(); took > 2*time.Minute || graces != 1 {
					t.Errorf("the shutdown took %v, and the app was given %d graces", took, graces)
				}
				c.boot(c.primary)
				c.await("the service", func(s status.Service) bool {
					return s.Redundant && s.Problem == "" && (s.Release == 2 || during != "a deploy")
				})
			})
		})
	}
}

// Each handover fails once the app has stopped, because the backup is then cut off for a moment.
func TestAShutdownEndsBeforeItsUnitKillsIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, fmt.Sprintf("stop_grace: %v\n", spec.MaxStopGrace))
		c.poll(50 * time.Second)
		graces := &c.primary.platform.graces
		c.processes.Go(func() {
			for seen := int32(0); t.Context().Err() == nil; time.Sleep(time.Second) {
				if graces.Load() > seen {
					seen++
					time.Sleep(spec.MaxStopGrace - 2*time.Second)
					c.isolate(c.backup, true)
					time.Sleep(2500 * time.Millisecond)
					c.isolate(c.backup, false)
				}
			}
		})
		took := c.shutDown()
		took += time.Duration(graces.Load()) * spec.MaxStopGrace // which sidecars could have added
		unit := regexp.MustCompile(`TimeoutStopSec=(\d+)`).FindSubmatch(testkit.Must(os.ReadFile("../../packaging/systemd/driftwell-node.service")))
		if allowed := time.Duration(testkit.Must(strconv.Atoi(string(unit[1])))) * time.Second; took > allowed || graces.Load() > 2 {
			t.Errorf("the shutdown could take %v with its %d graces, and the unit allows %v", took, graces.Load(), allowed)
		}
	})
}

// The handover fails once the app has stopped, and the node stays for a long --drain.
func TestAShutdownDoesNotStartAnAppAgainAfterItsGrace(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 10s\n")
		graces := &c.primary.platform.graces
		c.processes.Go(c.primary.host.StepDown)
		testkit.Polling{Every: time.Second, For: patience}.Await(t, "the grace", func() bool { return graces.Load() > 0 })
		c.isolate(c.backup, true)
		time.Sleep(15 * time.Second)
		c.isolate(c.backup, false)
		c.await("another primary", func(s status.Service) bool { return s.Primary.Node == c.backup.Name })
		c.shutDown()
		if graces.Load() != 1 {
			t.Errorf("the app was given %d graces", graces.Load())
		}
		c.boot(c.primary)
		c.awaitRedundant()
	})
}

// The move waits for the first write with the gate open, and the import begins meanwhile.
func TestAMoveWaitsForAStreamedWriteThatFallsOverdueInItsDrain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolledWith(t, "")
		c.poll(20 * time.Second)
		c.beginMove()
		if !<-c.begin(http.MethodPost, importPath, 45*time.Second) {
			t.Error("the import was stopped half way")
		}
		c.await("the move", func(s status.Service) bool { return s.Primary.Node == c.backup.Name })
	})
}

func TestAMoveThatOverlappingWritesDelayRefusesNoOther(t *testing.T) {
	if testkit.KnownBug(t, "a write was refused") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c := newPolledWith(t, "")
		c.poll(25 * time.Second)
		c.beginMove()
		time.Sleep(15 * time.Second)
		c.begin(http.MethodPost, importPath, 45*time.Second)
		time.Sleep(5 * time.Second)
		if !c.tryToBook(c.backup, "meanwhile") {
			t.Error("a write was refused")
		}
	})
}

func TestNoClientBlocksAnOrderWithEndlessWritesAndNoneIsStoppedEarlyOrInSilence(t *testing.T) {
	t.Parallel()
	awaitMove := func(c *polled) {
		testkit.Polling{Every: time.Second, For: 3 * app.LongestWrite}.Await(c.t, "the move", func() bool {
			return c.count("write-interrupted") > 0
		})
		c.await("the next primary", func(s status.Service) bool { return s.Primary.Node == c.backup.Name })
	}
	orders := map[string]func(c *polled) error{
		"move": func(c *polled) error {
			request := mover.Request{Verb: mover.MovePrimary, Site: c.backup.Site}
			return c.backup.operator.Change(c.t.Context(), serviceName, request, func(operator.Progress) {})
		},
		"deploy": func(c *polled) error {
			next := c.spec
			next.Env = map[string]string{"NUMBER": "2"}
			request := release.Request{ID: "2", Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}, Unrehearsed: true}
			_, err := c.backup.operator.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		},
		"drain": func(c *polled) error {
			c.registry.editNode(int(c.primary.Name[0]-'a'), func(n *catalog.Node) { n.Draining = true })
			awaitMove(c)
			return nil
		},
		"pin": func(c *polled) error {
			pin := placement.Order{Verb: placement.Pin, Site: c.backup.Site}
			_, err := c.backup.operator.Placement(c.t.Context(), serviceName, pin)
			awaitMove(c)
			return err
		},
	}
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newPolledWith(t, "", func(s *spec.Spec) {
					if name == "pin" {
						s.Placement = spec.PlacementAuto
					}
				})
				endless := c.begin(http.MethodPost, importPath, time.Hour)
				finite := c.begin(http.MethodPost, importPath, 4*time.Minute)
				time.Sleep(time.Minute)
				opening, stop := context.WithCancel(t.Context())
				defer stop()
				c.processes.Go(func() {
					for notify.Sleep(opening, 100*time.Second) {
						c.begin(http.MethodPost, importPath, time.Hour)
					}
				})
				testkit.Check(t, order(c))
				if !<-finite || <-endless {
					t.Error("the import that would have ended was stopped, or the other looks whole")
				}
				if c.count("write-interrupted") == 0 {
					t.Error("no event tells of the stopped imports")
				}
			})
		})
	}
}
