package primary

import (
	"io"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInheritedUnquietVersionIsReportedQuietOnce(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.primary.Stop()
		cfg := r.primary.cfg
		cfg.Last.Quiet = false
		p, err := Start(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer p.Stop()
		r.primary = p
		r.holdCommits()
		r.get().outcome()
		r.get().outcome()
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.proposed) != 1 {
			t.Fatalf("two reads made %d entries", len(r.proposed))
		}
		if e, err := entry.Decode(r.proposed[0]); err != nil || e.Kind != entry.Report || !e.Moment.Quiet {
			t.Errorf("got %+v, %v", e, err)
		}
	})
}

func TestLiveReadersAreShownNoHalfWriteUntilTheAppHasRecovered(t *testing.T) {
	const startTime, moment = time.Second, 10 * time.Millisecond
	for name, cutShort := range map[string]func(*rig){
		"by a crash": func(r *rig) {
			r.post("a", "/slow")
			<-time.After(moment)
			testkit.Check(r.t, r.primary.app.current().Close())
		},
		"by a crash that first breaks its stream": func(r *rig) {
			r.post("a", "/breaking")
			testkit.Check(r.t, (<-r.appEnds).Close())
			<-time.After(moment)
			testkit.Check(r.t, r.primary.app.current().Close())
		},
		"by the crash of a sidecar, for which the app answers": func(r *rig) {
			dying := r.primary.app.current()
			dying.App.(*counter).lostSidecar.Store(true)
			r.post("a", "/")
			<-time.After(moment)
			testkit.Check(r.t, dying.Close())
		},
		"by a failover": func(r *rig) {
			r.unquiet = true
			r.failOver()
			r.holdCommits()
			r.primary.commits.wantCut(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.readers, r.startTime = spec.ReadersLive, startTime
				r.failOver()
				<-time.After(2 * startTime)
				r.holdCommits()
				cutShort(r)
				<-time.After(startTime / 2)
				if r.proposedQuietCut() {
					r.t.Error("a cut was quiet before the app had recovered")
				}
				r.releaseCommits()
				r.holdCommits()
				<-time.After(startTime)
				if !r.proposedQuietCut() {
					r.t.Error("no cut was quiet after the app had recovered")
				}
			})
		})
	}
}

// breakingStream ends as a chunked answer does whose app has died.
type breakingStream struct{ appStream }

func (s breakingStream) Read(p []byte) (int, error) {
	n, err := s.appStream.Read(p)
	if err != nil {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (r *rig) proposedQuietCut() (quiet bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, data := range r.proposed {
		quiet = quiet || testkit.Must(entry.Decode(data)).Moment.Quiet
	}
	return quiet
}
