package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// callerWith returns the spec of an app that calls the outside as it starts.
func callerWith(sleep, more string) spec.Spec {
	s := specWith(sleep, more+"outbound: true\n")
	s.Env = map[string]string{startEnv: "1s", callEnv: "y"}
	return s
}

func (c *cluster) callsMade() (calls int32) {
	for _, m := range c.machines {
		calls += m.platform.calls.Load()
	}
	return calls
}

func (k *keyed) release(name string, next spec.Spec) error {
	request := release.Request{ID: name, Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}}
	_, err := k.machines[0].operator.Deploy(k.t.Context(), serviceName, request, func(operator.Progress) {})
	return err
}

func TestANewInstanceCallsOutOnlyOnceItCannotBeGivenUp(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		testkit.Check(t, k.release("caller", callerWith("never", keyedSpec)))
		time.Sleep(5 * time.Second)
		before := k.callsMade()
		resume := k.holdFounding(k.machines[1], "ada", step{state: catalog.Ready})
		time.Sleep(2 * time.Second)
		if k.callsMade() != before {
			t.Error("a call has left an instance that any client could still have made afresh")
		}
		resume()
		k.mustWrite(k.machines[2], "ada")
		if calls := k.callsMade() - before; calls != 1 {
			t.Errorf("its start has made %d calls", calls)
		}
	})
}

func TestANewInstanceIsKeptIfItFailsAfterACall(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		testkit.Check(t, k.release("caller", callerWith("never", keyedSpec)))
		time.Sleep(5 * time.Second)
		founder := k.machines[1]
		founder.platform.hungStarts.Store(1)
		if !k.write(founder, "ada") {
			t.Error("the instance was given up with its first start, and with the state behind its call")
		}
		if _, isReady := founder.instances.Known(serviceName + "/ada"); !isReady {
			t.Error("the instance is not ready")
		}
	})
}

func TestARecoveredServiceCallsOutOnlyOnceItHasSpread(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		survivor, others := c.machines[0], c.machines[1:]
		c.create(callerWith("never", ""))
		for _, m := range others {
			c.powerOff(m)
		}
		time.Sleep(time.Minute)
		before := survivor.platform.calls.Load()
		testkit.Check(t, c.recoverNow(survivor))
		time.Sleep(30 * time.Second)
		if survivor.platform.calls.Load() != before {
			t.Error("a call has left while the state behind it was on one disk")
		}
		for _, m := range others {
			c.boot(m)
		}
		testkit.Polling{Every: time.Second, For: patience}.Await(t, "the call", func() bool {
			return survivor.platform.calls.Load() > before
		})
	})
}

func TestASleepingInstanceRehearsesAReleaseThatCanCallOut(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		k.mustWrite(k.machines[0], "ada")
		time.Sleep(time.Minute)
		before := k.count("release-rehearsing")
		testkit.Check(t, k.release("caller", callerWith("3s", keyedSpec)))
		time.Sleep(time.Minute)
		if k.count("release-rehearsing") != before+2 { // the service's and the instance's
			t.Error("a call could have committed half of a release that no rehearsal has tried")
		}
	})
}

func TestANewServiceIsKeptIfItFailsAfterACall(t *testing.T) {
	if testkit.KnownBug(t, "the deploy is undone after a call") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c, failing := newCluster(t, 1, 3), callerWith("never", "")
		failing.Env[startEnv], failing.Env[hangEnv] = "30s", "y"
		err := c.tryToCreate(failing) // After an error, the record is deleted, and the state with it.
		if c.callsMade() == 0 {
			t.Fatalf("no call has left, and the deploy gave %v", err)
		} else if err != nil {
			t.Errorf("the deploy is undone after a call: %v", err)
		}
	})
}
