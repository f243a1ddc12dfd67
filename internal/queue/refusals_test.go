package queue

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWritesThatThePrimaryHasNoRoomForHoldUpNoOthers(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		const writes = 1000 // which take longer than settle to try once
		for i := range writes {
			c.expect(202, "a", fmt.Sprint(i), "large")
		}
		c.expect(202, "a", "own", "x")
		c.sendFrom("192.0.2.2", "a", "another's", "x")
		refusals := 0
		c.change(func() {
			c.lacksRoomFor = func(req *exchange.Request) bool { refusals++; return req.Body.Len() > 1 }
		})
		c.heal()
		c.expectRuns("another's", 1)
		c.settle()
		c.expectRuns("own", 1)

		c.change(func() { refusals = 0 })
		c.settle()
		c.change(func() {
			c.lacksRoomFor = nil
			if refusals == 0 || refusals > 100 {
				c.t.Errorf("the refused writes were tried %d more times", refusals)
			}
		})
		c.settle()
		for i := range writes {
			c.expectRuns(fmt.Sprint(i), 1)
		}
		c.expectHolders("")
	})
}

func TestAnotherCallersWriteIsNotTakenForARetryOfOneThatWaits(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		accept := func(user string) ID {
			req := &exchange.Request{Service: c.service.ID, Write: true, Key: "1", Header: http.Header{"X-Who": {user}}}
			return testkit.Must(c.machines["a"].queue.Accept(c.service, req, exchange.Stamp{}))
		}
		if ada := accept("ada"); ada != accept("ada") || ada == accept("bob") {
			c.t.Error("the writes' IDs do not go by their callers")
		}
	})
}

func TestAHolderTakesNoNewWriteForAServiceThatItKnowsToBePrivate(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "before", "x")
		private := *c.service.Spec
		private.Private = true
		c.change(func() { c.service.Spec = &private })
		c.expect(503, "a", "after", "x")
		c.heal()
		c.expectRuns("before", 1)
		c.expectRuns("after", 0)
	})
}
