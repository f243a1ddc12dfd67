package appcheck

// After a crash in mid-write, a read may show the data as before that write, as after it, or a mixture of the two.
// Anything less is a loss. So is what the app shows with no data. Anything new is taken for work that was half done.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// allEmptied is the moment of a successor that finds nothing in its files.
const allEmptied = "with its files emptied"

// landmarks are further answers to the reads. Each is got only if it is needed.
type landmarks struct {
	// settled are the primary's, once its background work has had time to end.
	settled func() []*answer
	// emptied are those of a process with no data, or nil if that does not start.
	emptied func() []*answer
	// past are the primary's before each moment that has been tried.
	past [][]*answer
}

func (t *trial) newLandmarks(ctx context.Context, writesEnded time.Time) *landmarks {
	return &landmarks{
		settled: sync.OnceValue(func() []*answer {
			notify.Sleep(ctx, idleWatch-time.Since(writesEnded)) // Run sees the end of ctx
			return t.readAll(t.primary)
		}),
		emptied: sync.OnceValue(func() []*answer {
			now := t.volume.View()
			defer now.Close()
			answers, _ := t.readFresh(ctx, now, allEmptied) // an app may well refuse such files
			return answers
		}),
	}
}

// answersTo picks those to one read.
func answersTo(read int, all ...[]*answer) (picked []*answer) {
	for _, answers := range all {
		if answers != nil {
			picked = append(picked, answers[read])
		}
	}
	return picked
}

// fit is how an answer after a crash stands to those that the app gave with none.
type fit int

const (
	fits fit = iota
	// showsOther has something that none of those has.
	showsOther
	// showsLess is shorter than all of those, or a refusal that none of them is.
	showsLess
)

func (n noise) fit(got *answer, sound []*answer) fit {
	alike := slices.DeleteFunc(slices.Clone(sound), func(a *answer) bool { return a.status != got.status })
	if len(alike) == 0 && got.turnedDown() {
		return showsLess
	} else if len(alike) == 0 {
		return showsOther
	}
	length, isShortest, allowed := len(got.parts(n.grain)), true, map[string]int{}
	newHeaders := n.differingHeaders(got, alike[0])
	for _, a := range alike {
		parts, counts := a.parts(n.grain), map[string]int{}
		for _, part := range parts {
			counts[part]++
			allowed[part] = max(allowed[part], counts[part])
		}
		isShortest = isShortest && length < len(parts)
		newHeaders = slices.DeleteFunc(newHeaders, func(name string) bool {
			return slices.Equal(got.header[name], a.header[name])
		})
	}
	if isShortest {
		return showsLess
	}
	for _, part := range n.steadyParts(got) {
		allowed[part]--
		if allowed[part] < 0 {
			return showsOther
		}
	}
	// A mixture has a checksum of its own.
	isMixture := !slices.ContainsFunc(alike, func(a *answer) bool { return n.differInContent(got, a) == nil })
	if len(newHeaders) > 0 && !isMixture {
		return showsOther
	}
	return fits
}

// judgeMoment holds the answers of next, which has started on a moment's files, against what was acknowledged by then.
func (t *trial) judgeMoment(ctx context.Context, next *successor, m moment, got []*answer, marks *landmarks) error {
	marks.past = append(marks.past, m.before)
	sound := [][]*answer{m.before, m.after}
	worst := func() (read int, found fit) {
		for i := range t.reads {
			known := t.covered[i].noise
			known.fromEitherEnd = true
			if f := known.fit(got[i], answersTo(i, sound...)); f > found && (!t.excused[i] || got[i].broken()) {
				read, found = i, f
			}
		}
		return read, found
	}
	// Each explanation takes longer to try than the one before.
	learnt := make([]noise, len(t.reads))
	learn := func() error { t.relearnNoise(learnt, got, t.readAll(next.App)); return nil }
	for _, explain := range []func() error{
		learn,
		func() error { notify.Sleep(ctx, clockPatience); return learn() },
		func() error { return t.restart(ctx, next, midWrite) },
		learn,
		func() error { sound = append(sound, marks.settled()); return nil },
	} {
		if _, found := worst(); found == fits {
			return nil
		} else if err := explain(); err != nil {
			return err
		}
	}
	i, found := worst()
	if found == fits {
		return nil
	}
	return t.reportMisfit(i, found, got[i], answersTo(i, sound...), marks)
}

// relearnNoise replaces what is known of each read's noise. The grain stays, since a coarser one could cover a loss.
func (t *trial) relearnNoise(learnt []noise, got, again []*answer) {
	for i := range t.reads {
		if g := t.covered[i].noise.grain; len(got[i].parts(g)) == len(again[i].parts(g)) {
			learnt[i].grain = g
			learnt[i].learn(got[i], again[i])
			t.covered[i].noise = learnt[i]
		}
	}
}

// reportMisfit returns an error for a loss.
func (t *trial) reportMisfit(i int, found fit, got *answer, sound []*answer, marks *landmarks) error {
	read, known := t.reads[i], t.covered[i].noise
	seen := fmt.Sprintf("%s gave %s", read.Request, got.quote(excerptWords))
	if d := known.differ(got, sound[0]); d != nil {
		seen = d.describe(read, "the next process", "the app before that write")
	}
	isShown := func(a *answer) bool { return known.differInContent(got, a) == nil }
	switch {
	case t.covered[i].mayHideData() && !got.turnedDown():
		t.find(Recovers, Untested, t.gap())
	case t.covered[i].shown() && isShown(t.first[i]):
		return &recoveryError{midWrite, fmt.Errorf("%s. So it answered as it did before any write", seen)}
	case found == showsLess || slices.ContainsFunc(answersTo(i, marks.emptied()), isShown):
		return &recoveryError{midWrite, fmt.Errorf("%s. So it had lost what it had acknowledged", seen)}
	case known.fit(got, slices.Concat(sound, answersTo(i, t.first, marks.emptied()), answersTo(i, marks.past...))) == fits:
		t.find(Recovers, Untested, fmt.Sprintf("After kill -9 %s, %s. A part of that is as it was earlier, or with no "+
			"data. It may be harmless work that was half done, but lost data would look the same.", midWrite, seen))
	case t.Finding(Recovers).Outcome == "":
		t.find(Recovers, Warned, fmt.Sprintf("After kill -9 %s, %s. The finished write did not show that either, "+
			"so a failover can leave work that is half done.", midWrite, seen))
	}
	return nil
}
