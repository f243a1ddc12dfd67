package reader

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

var drawer = images.App{Name: "drawer", Package: "./test/apps/drawer"}

// eachKindWithLayers runs a test of an app whose root is replicated, with or without a `state`.
func eachKindWithLayers(t *testing.T, state spec.Paths, env []string, test func(*rig, spec.Readers)) {
	for _, kind := range []spec.Readers{spec.ReadersSnapshot, spec.ReadersLive} {
		t.Run(string(kind), func(t *testing.T) {
			layered := func(s *spec.Spec) { s.Layered, s.State = true, state }
			test(newRigWith(t, imageOf(t, drawer), kind, layered, env...), kind)
		})
	}
}

func (g *rig) change(method, name, text string) id.Version {
	g.t.Helper()
	_, err := g.ask(method, "/file"+name, text)
	check(g.t, err)
	return g.commit(true)
}

// wantInTheEnd allows for refusals while a container is replaced, and for no wrong answer.
func (g *rig) wantInTheEnd(uri string, atLeast id.Version, want string) {
	g.t.Helper()
	eventually(g.t, "an answer to "+uri, func() bool {
		got, _, err := g.read(uri, atLeast, patience)
		if err == nil && got != want {
			g.t.Fatalf("GET %s at version %d: got %q, want %q", uri, atLeast, got, want)
		}
		return err == nil
	})
}

func TestAReaderShowsNothingThatItsOverlayHasCached(t *testing.T) {
	eachKindWithLayers(t, spec.Paths{"/data"}, nil, func(g *rig, _ spec.Readers) {
		g.wantInTheEnd("/file/uploads/a", 0, "none\n")
		g.wantInTheEnd("/file/uploads/a", g.change(http.MethodPut, "/uploads/a", "1"), "1")
		g.wantInTheEnd("/file/uploads", 0, "a ")
		g.wantInTheEnd("/file/uploads", g.change(http.MethodPut, "/uploads/b", "2"), "a b ")
		g.wantInTheEnd("/file/uploads/a", 0, "1")
		g.wantInTheEnd("/file/uploads/a", g.change(http.MethodPut, "/uploads/a", "longer"), "longer")
		g.wantInTheEnd("/file/uploads/a", g.change(http.MethodDelete, "/uploads/a", ""), "none\n")
	})
}

func TestLitterNeitherStopsAReaderNorReplacesALiveOne(t *testing.T) {
	env := []string{"SETTINGS=/etc/app.conf", "STAMP=/tmp/started"}
	eachKindWithLayers(t, spec.Paths{"/data"}, env, func(g *rig, kind spec.Readers) {
		g.change(http.MethodPut, "/uploads/first", "")
		g.change(http.MethodPut, "/var/log/first", "")
		g.wantInTheEnd("/file/data/n", g.change(http.MethodPut, "/data/n", "0"), "0")
		for n := range 3 {
			g.change(http.MethodPut, fmt.Sprint("/tmp/upload-", n), "x")
			g.change(http.MethodPut, fmt.Sprint("/uploads/unseen-", n), "x")
			g.wantRead("/file/data/n", g.change(http.MethodPut, "/data/n", fmt.Sprint(n)), fmt.Sprint(n))
			g.wantRead("/mark/app.pyc", 0, "")
			g.wantRead("/spool/tmp/part", 0, "")
			g.wantRead("/spool/tmp/held.lock", 0, "")
			g.wantRead("/touch/tmp/app.lock", 0, "")
		}
		stats := g.Stats()
		if stats.Demotions+stats.Restarts+stats.Failed > 0 || kind == spec.ReadersLive && stats.Starts > 1 {
			g.t.Errorf("the figures are %+v", stats)
		}
	})
}

func TestAReaderDoesNotAnswerOnceItHasChangedAFileOfItsRoot(t *testing.T) {
	data := spec.Paths{"/data"}
	for name, state := range map[string]spec.Paths{
		"/count": data, "/srv/old": data, "/tmp/count": nil, "/tmp/session": data, "/srv/cache": data, "/srv/a.lock": nil,
		"/srv/access.log": data,
	} {
		eachKindWithLayers(t, state, nil, func(g *rig, _ spec.Readers) {
			g.wantInTheEnd("/file/srv/old", g.change(http.MethodPut, "/srv/old", "1"), "1")
			g.wantRefusal("/mark"+name, 0, patience)
			g.wantEvent("reader-", name)
		})
	}
}

func TestAReaderWhoseStartWritesOtherBytesThanThePrimarysDoesNotAnswer(t *testing.T) {
	eachKindWithLayers(t, spec.Paths{"/data"}, []string{"STAMP=/etc/secret"}, func(g *rig, _ spec.Readers) {
		g.wantRefusal("/file/etc/secret", 0, 0)
		g.wantEvent("reader-", "/etc/secret")
		g.wantRefusal("/file/etc/secret", 0, 0)
	})
}

func TestAReadersOwnCopyOfALogDoesNotHideThePrimarys(t *testing.T) {
	eachKindWithLayers(t, spec.Paths{"/data"}, nil, func(g *rig, _ spec.Readers) {
		g.wantInTheEnd("/touch/events.log", g.change(http.MethodPut, "/events.log", "old"), "")
		g.wantInTheEnd("/file/events.log", g.change(http.MethodPut, "/events.log", "new"), "new")
	})
}

func TestAReaderDoesNotAnswerOnceItHasStoredIntoAFileThatItsStartRewrote(t *testing.T) {
	eachKindWithLayers(t, spec.Paths{"/data"}, []string{"SETTINGS=/etc/app.conf"}, func(g *rig, _ spec.Readers) {
		g.wantInTheEnd("/file/etc/app.conf", 0, "settings")
		g.wantRefusal("/store/etc/app.conf", 0, patience)
	})
}

func TestAFileWithoutANameIsNoChange(t *testing.T) {
	eachKindWithLayers(t, nil, []string{"NAMELESS=/tmp/heartbeat"}, func(g *rig, _ spec.Readers) {
		before := testkit.Must(g.mount.ChangesSoFar())
		_, err := g.ask(http.MethodGet, "/pid", "")
		check(g.t, err)
		if after := testkit.Must(g.mount.ChangesSoFar()); after != before {
			g.t.Errorf("the primary's count of changes went from %d to %d", before, after)
		}
	})
}

func TestThePrimaryCountsItsChangesToLitterApart(t *testing.T) {
	layered := func(s *spec.Spec) { s.Layered = true }
	g := newRigWith(t, imageOf(t, drawer), spec.ReadersSnapshot, layered, "NAMELESS=/tmp/heartbeat")
	for uri, counts := range map[string]bool{
		"/mark/tmp/orders": true, "/mark/orders.log": true, "/touch/order.lock": true, "/mark/a.pyc": false, "/pid": false,
	} {
		testkit.Must(g.mount.ChangesSoFar())
		before, forReaders := g.mount.Changes(), g.mount.ChangesForReaders()
		testkit.Must(g.ask(http.MethodGet, uri, ""))
		testkit.Must(g.mount.ChangesSoFar())
		hasCounted := g.mount.Changes() != before
		if hasCounted != counts || g.mount.ChangesForReaders() != forReaders {
			t.Errorf("%s has counted: %t", uri, hasCounted)
		}
	}
}

func TestAReaderDoesNotAnswerOnceItHasAddedToALog(t *testing.T) {
	eachKindWithLayers(t, spec.Paths{"/data"}, nil, func(g *rig, _ spec.Readers) {
		g.wantInTheEnd("/file/audit.log", g.change(http.MethodPut, "/audit.log", "1"), "1")
		g.wantRefusal("/mark/audit.log", 0, patience)
	})
}

func TestALiveReaderDoesNotAnswerOnceItHasStoredIntoLitterOfItsStart(t *testing.T) {
	layered := func(s *spec.Spec) { s.Layered = true }
	g := newRigWith(t, imageOf(t, drawer), spec.ReadersLive, layered, "SETTINGS=/tmp/counters")
	g.wantInTheEnd("/file/tmp/counters", 0, "settings")
	g.wantRefusal("/store/tmp/counters", 0, patience)
}
