package primary

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// rigPort is in the spec of every rig.
var rigPort = spec.Port{Name: "db", Port: 5432, Expose: spec.ExposePrivate, Hold: spec.HoldOutput}

func (c *counter) Connect(context.Context, int, string) (stream.Conn, error) {
	ours, apps := net.Pipe()
	c.appEnds <- apps
	return appStream{ours}, nil
}

func (r *rig) connect() (*subscriber, stream.Conn) {
	conn := testkit.Must(r.primary.Connect(r.t.Context(), tunnel.Request{Port: rigPort, MaxWait: time.Second}))
	return r.listenTo(conn, <-r.appEnds, func() { _ = conn.Close() }), conn
}

func TestAConnectionShowsOnlyWhatHasCommitted(t *testing.T) {
	withRig(t, func(r *rig) {
		s, _ := r.connect()
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		s.say("saved")
		s.expect("held")
		r.releaseCommits()
		s.expect("saved")

		r.holdCommits()
		r.expect(r.post("b", "/"), "held")
		s.say("lost")
		testkit.Check(r.t, s.app.Close())
		s.expect("held")
		r.failOver()
		s.expect("interrupted")
	})
}

func TestADeposedPrimarySendsNothingOnAConnection(t *testing.T) {
	withRig(t, func(r *rig) {
		s, _ := r.connect()
		r.deposed.Store(true)
		s.say("stale")
		s.expect("interrupted")
	})
}

func TestADrainedPrimaryGivesItsAppNoMoreBytesOrConnections(t *testing.T) {
	withRig(t, func(r *rig) {
		s, conn := r.connect()
		heard := r.listenTo(s.app, nil, func() {})
		resume := testkit.Must(r.primary.drains.hold(r.t.Context()))
		go func() { _, _ = io.WriteString(conn, "query") }()
		heard.expect("held")
		if _, err := r.primary.Connect(r.t.Context(), tunnel.Request{Port: rigPort}); err == nil {
			r.t.Error("a drained primary took a connection")
		}
		resume()
		heard.expect("query")
		if streams, connections := r.primary.Streams(), r.primary.Connections(); streams != 0 || connections != 1 {
			r.t.Errorf("the primary counts %d streams and %d connections", streams, connections)
		}
	})
}

func (*counter) CheckHTTP2(context.Context, int) error { return nil }

func TestACallToAnotherServiceWaitsForItsRequestsIDToCommit(t *testing.T) {
	withRig(t, func(r *rig) {
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		callee := r.listenTo(conn, apps, func() { _ = conn.Close() })
		r.holdCommits()
		r.expect(r.post("a", "/slow"), "held")
		callee.say("charge")
		callee.expect("held")
		r.releaseCommits()
		callee.expect("charge")

		r.holdCommits()
		r.expect(r.post("b", "/"), "held")
		callee.say("undone")
		r.failOver()
		callee.expect("interrupted")
		r.expect(r.post("a", "/slow"), "in-doubt")
	})
}

func TestACallsCutDoesNotWaitForTheWriteThatMakesIt(t *testing.T) {
	withRig(t, func(r *rig) {
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		defer func() { _ = conn.Close() }()
		r.expect(r.post("a", "/"), "1")
		write, began := r.post("b", "/slow"), time.Now() // on the bubble's clock
		synctest.Wait()
		testkit.Must(io.WriteString(apps, "?"))
		testkit.Must(conn.Read(make([]byte, 1)))
		if time.Since(began) >= patience {
			r.t.Errorf("the call was held for %v", time.Since(began))
		}
		close(r.finishSlow)
		r.expect(write, "2")
	})
}

func TestAnEmptyCutIsConfirmedWhileEarlierOnesCommit(t *testing.T) {
	withRig(t, func(r *rig) {
		s, _ := r.connect()
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		before := r.confirms.Load()
		s.say("saved")
		s.expect("held")
		meanwhile := r.confirms.Load() - before
		r.releaseCommits()
		s.expect("saved")
		if all := r.confirms.Load() - before; meanwhile != 1 || all != 1 {
			r.t.Errorf("the quorum was asked %d times, %d of them before the commit", all, meanwhile)
		}
	})
}
