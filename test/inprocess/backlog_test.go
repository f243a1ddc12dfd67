package inprocess

// In these tests the primary's links are so narrow that one cut takes longer to commit than a drain may.

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newBacklogged returns a service whose primary sends so many KiB a second, and whose app saves dumpKiB in any stop_grace.
func newBacklogged(t *testing.T, sleep, more string, kibPerSecond, dumpKiB int) *polled {
	c := &polled{cluster: newCluster(t, 1, 3), spec: specWith(sleep, more)}
	c.spec.Env = map[string]string{steadyEnv: "1", dumpEnv: strconv.Itoa(dumpKiB)}
	c.create(c.spec)
	c.findRoles()
	for _, m := range c.machines {
		c.net.update(func() {
			c.net.bulkBytesPerSecond[[2]string{string(c.primary.Name), string(m.Name)}] = kibPerSecond << 10
		})
	}
	return c
}

// store returns once the app has answered, with a channel for what its client gets.
func (c *polled) store(kib int) <-chan int {
	got := make(chan int, 1)
	c.processes.Go(func() {
		code, _ := c.send(c.backup, http.MethodPost, fmt.Sprint(storePath, "?", kib), "")
		got <- code
	})
	time.Sleep(100 * time.Millisecond)
	c.book(c.backup, "meanwhile") // Its cut lists the other write as running, so that one cannot be run again.
	time.Sleep(time.Second)
	return got
}

// stopAtOnce is [polled.shutDown] for a node that has no clients of its own.
func (c *polled) stopAtOnce() time.Duration {
	began := time.Now()
	c.primary.host.StepDown()
	c.primary.host.StepDown()
	c.primary.stop()
	<-c.primary.stopped
	return time.Since(began)
}

func (c *polled) expectFile(name string, kib int) {
	c.t.Helper()
	var size []byte
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "the size of "+name, func() bool {
		var code int
		code, size = c.send(c.backup, http.MethodPost, sizePath+"?"+name, "")
		return code == http.StatusOK
	})
	if string(size) != strconv.Itoa(kib) {
		c.t.Errorf("%s has %s KiB, and not %d", name, size, kib)
	}
}

func (c *polled) beginDeploy() {
	next := c.spec
	next.Env = map[string]string{"NUMBER": "2"}
	request := release.Request{ID: "second", Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}, Unrehearsed: true}
	from := c.backup.operator
	c.processes.Go(func() { _, _ = from.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {}) })
}

func TestAShutdownWaitsForAnAnsweredWriteWhileEntriesCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		spec         string
		kib, dumpKiB int
	}{
		"all proposed":  {"", 20 << 10, 0},
		"part proposed": {"", 40 << 10, 0},
		"with a grace":  {"stop_grace: 2s\n", 40 << 10, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newBacklogged(t, "never", test.spec, test.kib/22, test.dumpKiB)
				got := c.store(test.kib)
				c.stopAtOnce()
				if code := <-got; code != http.StatusOK {
					t.Errorf("the client got %d", code)
				}
				c.expectFile("stored", test.kib)
				c.expectFile("dump", test.dumpKiB)
			})
		})
	}
}

func TestAShutdownEndsIfEntriesStopCommitting(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newBacklogged(t, "never", "stop_grace: 2s\n", 1<<10, 1)
		c.store(20 << 10)
		time.AfterFunc(5*time.Second, func() { c.isolate(c.primary, true) })
		if took := c.stopAtOnce(); took > time.Minute {
			t.Errorf("the shutdown took %v", took)
		}
	})
}

func TestAShutdownWaitsForWhatAnAppSavedInAnEarlierGrace(t *testing.T) {
	t.Parallel()
	const dumpKiB = 10 << 10
	for _, cause := range []string{"sleep", "a move", "a deploy"} {
		t.Run(cause, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				sleep := "never"
				if cause == "sleep" {
					sleep = "30s"
				}
				c := newBacklogged(t, sleep, "stop_grace: 2s\n", dumpKiB/40, dumpKiB)
				switch cause {
				case "a move":
					c.beginMove()
				case "a deploy":
					c.beginDeploy()
				}
				testkit.Polling{Every: time.Second, For: patience}.Await(t, "the grace", func() bool { return c.primary.platform.graces.Load() > 0 })
				c.stopAtOnce()
				c.expectFile("dump", dumpKiB)
			})
		})
	}
}
