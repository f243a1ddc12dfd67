package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// ledgerSpeed ages the ledger faster than time passes, so that a run sees it forget.
const ledgerSpeed = 60

// service is a run's clients, and the one true history that judges their answers.
type service struct {
	w             *world
	volumeOptions volume.Options
	patchOptions  patch.Options
	ledgerOptions ledger.Options

	requests  []*request // by number
	unsettled int
	version   id.Version // the newest that any copy has applied
	history   []effect   // at that version
	shown     int        // how much of it any client has seen
	uploads   int        // large writes left to send
}

// request is what one client wants, however often it has to ask.
type request struct {
	number       uint64
	write, large bool
	key          ledger.Key
	takes        time.Duration // at most, in the app
	// expires is when the ledger may forget the key, so that no retry is safe.
	expires time.Duration
	settled bool
	effect  effect // the committed one, if there is one
}

func (r *request) fingerprint() (f ledger.Fingerprint) {
	binary.LittleEndian.PutUint64(f[:], r.number)
	return f
}

func newService(w *world) *service {
	return &service{
		w: w, uploads: pick(w, 0, 0, 1, 3),
		volumeOptions: volume.Options{MemoryBytes: pick[int64](w, 16<<10, 256<<10, 64<<20)},
		patchOptions:  patch.Options{Workers: pick(w, 3, 3, 1)},
		ledgerOptions: ledger.Options{
			KeepKeys: pick(w, 10*time.Minute, 24*time.Hour), KeepAnswers: 2 * time.Minute,
			BudgetBytes: pick[int64](w, 1<<30, 1<<30, 1<<30, 128<<10),
		},
	}
}

// arrive sends a few new requests at once, so that they share cuts.
func (s *service) arrive() {
	w := s.w
	if !w.clients || !w.formed {
		return
	}
	for range 1 + w.rng.IntN(3) {
		r := &request{number: uint64(len(s.requests)), write: w.oneIn(2), takes: 2 * time.Millisecond, expires: group.Never}
		r.key = ledger.Key{Text: fmt.Sprint(r.number), Own: w.oneIn(2), Born: s.version}
		if w.oneIn(8) {
			r.takes = time.Second
		}
		r.large = r.write && w.storm && s.uploads > 0 && w.oneIn(15)
		if r.large {
			s.uploads--
		}
		if !r.write {
			r.expires = w.now + 3*time.Second
		} else if !r.key.Own {
			r.expires = w.now + s.ledgerOptions.KeepKeys/ledgerSpeed*9/10 // less the clocks' drift
		}
		s.requests = append(s.requests, r)
		s.unsettled++
		s.pursue(r)
	}
}

// pursue tries until there is an outcome, without waiting for the last try to end.
func (s *service) pursue(r *request) {
	if s.w.now >= r.expires {
		s.settle(r)
	}
	if !r.settled {
		s.send(r)
		s.w.after(s.w.upTo(1500*time.Millisecond), func() { s.pursue(r) })
	}
}

// send makes an attempt at any node that believes that it is the primary.
func (s *service) send(r *request) {
	var believers []*node
	for _, n := range s.w.nodes {
		if n.leading != 0 {
			believers = append(believers, n)
		}
	}
	if len(believers) == 0 {
		return
	}
	n, a := pick(s.w, believers...), &attempt{request: r, floor: s.shown}
	n.later(s.w.upTo(5*time.Millisecond), func() { n.member.serve(a) })
}

func (s *service) settle(r *request) {
	if r.settled {
		return
	}
	r.settled = true
	s.unsettled--
	// The answer may be lost on its way, and the client may be slow to ask again.
	if r.write && s.w.storm && s.w.oneIn(2) {
		s.w.after(s.w.upTo(pick(s.w, time.Second, 15*time.Second)), func() {
			if s.w.clients {
				s.send(r)
			}
		})
	}
}

// witness extends the history, if a copy is the first to reach its version. It
// holds that each write takes effect at most once, and never without its ID (I3).
func (s *service) witness(v *volume.Volume) error {
	if version, _, _ := v.Committed(); version <= s.version {
		return nil
	}
	view := v.View()
	defer view.Close()
	effects, err := readJournal(view, len(s.history))
	if err != nil {
		return err
	}
	book, err := ledger.Open(view, ledger.Options{Random: noise{s.w.rng}})
	if err != nil {
		return err
	}
	for _, e := range effects {
		r := s.requests[e.request]
		record, err := book.Lookup(r.key)
		switch {
		case err != nil:
			return err
		case r.effect != effect{}:
			s.w.failf("at most once: request %d took effect as %+v and as %+v", r.number, r.effect, e)
		case record.State == ledger.Absent || record.State == ledger.Stale:
			s.w.failf("I3: version %d holds the effect of request %d without its ID", view.Version(), r.number)
		}
		r.effect, s.history = e, append(s.history, e)
	}
	s.version = view.Version()
	return nil
}

// answered judges the app's own answer, as it leaves for the client.
func (s *service) answered(a *attempt) {
	switch at := a.saw.position; {
	case at > len(s.history) || at > 0 && s.history[at-1] != a.saw:
		s.w.failf("I2: the answer to request %d shows %+v, which is not committed", a.number, a.saw)
	case at < a.floor:
		s.w.failf("linearizability: request %d saw %d effects, and began after %d had been shown", a.number, at, a.floor)
	}
	s.w.Counts[map[bool]string{true: "write answered", false: "read answered"}[a.write]]++
	s.shown = max(s.shown, a.saw.position)
	s.settle(a.request)
}

// replayed judges an answer from the ledger.
func (s *service) replayed(a *attempt) {
	ran, record := a.effect != effect{}, a.found
	switch {
	case !ran || record.Fingerprint != a.fingerprint():
		s.w.failf("I2: the ledger has %+v for request %d, whose committed effect is %+v", record, a.number, a.effect)
	case record.State == ledger.Running:
		s.w.Counts["in doubt"]++
	case record.State == ledger.AnswerGone:
		s.w.Counts["answer gone"]++
	case !bytes.Equal(record.Answer, a.effect.encode()):
		s.w.failf("at most once: the replay of request %d is not its answer", a.number)
	default:
		s.w.Counts["replayed"]++
		s.shown = max(s.shown, a.effect.position)
	}
	s.settle(a.request)
}

// refused judges a refusal. Only that of a stale key is final.
func (s *service) refused(a *attempt) {
	if (a.saw != effect{}) {
		s.w.failf("request %d was refused after it had reached the app", a.number)
	} else if errors.Is(a.state.Refusal, commit.ErrStaleKey) {
		s.w.Counts["stale key"]++
		s.settle(a.request)
	}
}

// audit reads every byte of every copy of a group that has converged.
func (s *service) audit() {
	var want [32]byte
	for _, m := range s.w.checker.configuration.Members {
		if m.Kind != group.Full {
			continue
		}
		holder := s.w.byName[m.Node].member
		holder.life.Hold(lifecycle.Inspection)
		holder.step()
		if !s.w.runUntil("open its copies", holder.life.Settled) {
			return
		}
		view := holder.volume.View()
		digest, err := view.Digest(context.Background())
		view.Close()
		if want == [32]byte{} {
			want = digest
		}
		if err != nil || digest != want || view.Version() != s.version {
			s.w.failf("I5: the copy at %s has version %d of %d and digest %x, not %x: %v", m.Node, view.Version(), s.version, digest, want, err)
		}
	}
}
