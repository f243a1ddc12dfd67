package appcheck

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// rounds is how often the writes are sent. A cache may fill only after the first.
	rounds = 3
	// An app that saves on a timer is given about latePatience to do so.
	latePatience = 6 * time.Second
	latePoll     = 500 * time.Millisecond

	afterAnswer    = "between requests"
	needWholeFiles = "This needs an app whose files hold all that it has answered."
	needSamples    = "No sample read showed what a sample write had changed. List some that do in the requests file."
)

// harmless reports whether a file's path shows it to be one that any app may lose, such as a log.
func harmless(path string) bool { return layers.Litter{BesideState: true}.SeemsNoData(path) }

// tryWrites follows each write from its answer to the files, and on to a reader.
func (t *trial) tryWrites(ctx context.Context) error {
	started, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer started.Close()
	inLayers, err := listLayers(started)
	if err != nil {
		return err
	}
	t.disposablesAtStart, err = t.disposables(started)
	if err != nil {
		return err
	}
	changedOnce, err := t.sendOnce(ctx)
	if err != nil {
		return err
	}
	if err := t.watchAhead(ctx, t.reads); err != nil {
		return err
	}
	for i, got := range t.readAll(t.primary) { // an app may open its store only when it is first asked
		t.covered[i].noteStatus(got)
	}
	before, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer before.Close()
	t.first, err = t.readFresh(ctx, before, afterAnswer)
	if err != nil {
		return err
	}
	if _, err := t.readLive(ctx); err != nil {
		return err
	}
	outside, err := t.primary.Written(harmless)
	if err != nil {
		return err
	}
	for path := range changedOnce {
		delete(outside, path)
	}
	for t.round < t.lastRound && !t.failed(StateInside) && !t.failed(WritesFirst) {
		t.round++
		for w := range t.writes {
			if err := t.tryWrite(ctx, w); err != nil {
				return err
			}
		}
	}
	return t.concludeWrites(ctx, outside, inLayers)
}

// sendOnce sends the samples that have `once`, and returns the files that they changed in roots that have no layer.
func (t *trial) sendOnce(ctx context.Context) (map[string]container.Stamp, error) {
	before, err := t.primary.Written(harmless)
	if err != nil {
		return nil, err
	}
	for _, sample := range t.cfg.Samples {
		if !sample.Once {
			continue
		}
		if slices.ContainsFunc(t.onceGets, func(get Sample) bool { return get.Request == sample.Request }) {
			if err := t.watchAhead(ctx, []Sample{sample}); err != nil {
				return nil, err
			}
		}
		reply, err := t.submitFirst(ctx, sample)
		if err != nil {
			return nil, err
		}
		if err := t.noteReply(sample, reply); err != nil {
			return nil, err
		}
	}
	changed, err := t.primary.Written(harmless)
	maps.DeleteFunc(changed, func(path string, stamp container.Stamp) bool { return stamp == before[path] })
	return changed, err
}

func (t *trial) tryWrite(ctx context.Context, w int) error {
	write, suspect := t.writes[w], t.suspect[w]
	if suspect { // so that a job does not end at just that moment again
		notify.Sleep(ctx, clockPatience) // the cut sees the end of ctx
	}
	// What an earlier write has done since its answer must not count for this one.
	before, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer before.Close()
	clientBefore := t.client.clone()
	var reply *answer
	if t.round > 1 {
		reply = t.client.submit(t.primary, write, t.round)
	} else if reply, err = t.submitFirst(ctx, write); err != nil {
		return err
	}
	after, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer after.Close()
	if err := t.noteReply(write, reply); err != nil {
		return err
	}
	earlier := func() ([]*answer, error) { return t.readFresh(ctx, before, afterAnswer) }
	seen, err := t.compare(ctx, after, earlier, func() ([]*answer, error) { return t.readLive(ctx) })
	if err != nil {
		return err
	}
	for i, read := range t.reads {
		r := seen[i]
		t.covered[i].noteStatus(r.primary)
		if r.isSpent() {
			t.reportSpent(read, r)
		}
		// A job that ends just after the answer looks like a write that is late. Only the second happens again.
		if r.overtaken && !suspect && after.Version() != before.Version() {
			t.suspect[w], t.lastRound = true, t.round+rounds
			t.note(fmt.Sprintf("Once, what %s shows reached the files just after the answer to %s. A background job may have ended then.", read.Request, write.Request))
			continue
		}
		if t.excused[i] || t.excuse(i, write, r) {
			continue
		}
		if t.covered[i].add(r, write.marks(t.round)) {
			t.writeShown[w] = true
		}
		if d := r.lost(); d != nil {
			return t.explainLoss(ctx, i, fmt.Sprintf("Straight after %s, %s",
				write.Request, d.describe(read, "the app", "a fresh process on its files")))
		}
		t.compareLive(write, read, r.contradicts(r.others[1]))
	}
	t.writeShown[w] = t.writeShown[w] || t.readsRelyOn(clientBefore, seen)
	return nil
}

// noteReply returns an error if a write got no answer.
func (t *trial) noteReply(write Sample, reply *answer) error {
	if reply.status == 0 {
		return fmt.Errorf("the app answered %s with %s", write.Request, reply.quote(0))
	} else if write.isCommand() && reply.broken() {
		t.note(fmt.Sprintf("The sample write %s ended with %s.", write.Request, reply.quote(0)))
	} else if reply.status >= http.StatusBadRequest {
		t.note(fmt.Sprintf("The app turned down the sample write %s, with status %d.", write.Request, reply.status))
	}
	return nil
}

// explainLoss tells data that reaches the files late from data that never does.
func (t *trial) explainLoss(ctx context.Context, read int, seen string) error {
	for _, readers := range []Question{SnapshotReaders, LiveReaders} {
		t.find(readers, Untested, needWholeFiles)
	}
	t.filesLackData = true
	for deadline := time.Now().Add(latePatience); time.Now().Before(deadline); {
		if !notify.Sleep(ctx, latePoll) {
			return ctx.Err()
		}
		now, err := t.cut(ctx, true)
		if err != nil {
			return err
		}
		again, err := t.compare(ctx, now)
		now.Close()
		if err != nil {
			return err
		}
		if again[read].lost() == nil {
			t.find(WritesFirst, Failed, seen+". The files caught up later, so a failover would lose writes that were answered. "+
				"Have the app write, with or without fsync, before it answers.")
			t.find(StateInside, Passed, "The data reached its files in the end.")
			return nil
		}
	}
	where := "only in memory, in /run or under `scratch`"
	if len(t.cfg.Spec.Disposable) > 0 {
		where = "only in memory, in /run, under `scratch` or in a file that is listed under `disposable`"
	}
	if files, err := t.primary.Written(func(string) bool { return false }); err != nil {
		return err
	} else if len(files) > 0 {
		where += ", or in " + listPaths(slices.Collect(maps.Keys(files)))
	}
	t.find(StateInside, Failed, fmt.Sprintf(
		"%s, and they still differed %v later. The data may be %s, so a failover would lose it.", seen, latePatience, where))
	t.find(WritesFirst, Untested, "This needs an app whose data reaches replicated files.")
	return nil
}

// concludeWrites also looks for data that no sample read shows.
func (t *trial) concludeWrites(
	ctx context.Context, outsideAtStart map[string]container.Stamp, inLayersAtStart layerFiles,
) error {
	state, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer state.Close()
	outside, err := t.primary.Written(harmless)
	if err != nil {
		return err
	}
	if err := t.concludeLayers(state, inLayersAtStart); err != nil {
		return err
	}
	all := slices.Collect(maps.Keys(outside))
	changed := slices.DeleteFunc(slices.Clone(all), func(path string) bool { return outside[path] == outsideAtStart[path] })
	switch dir := t.cfg.Spec.Replicated(); {
	case len(changed) > 0:
		t.find(StateInside, Failed, fmt.Sprintf("The sample requests changed %s. With `scratch: /`, a failover keeps only "+
			"what is under %s.", listPaths(changed), dir))
	case len(all) > 0 && !layout.HasData(state):
		t.find(StateInside, Failed, fmt.Sprintf("The app wrote %s, and nothing under %s. Is `state` the right directory?", listPaths(all), dir))
	case len(all) > 0:
		t.find(StateInside, Warned, fmt.Sprintf("At start-up the app wrote %s, which every new container must make again.", listPaths(all)))
	}
	if !t.filesLackData {
		t.pass(StateInside, "A fresh process on its files answered as the app did.")
		t.pass(WritesFirst,
			fmt.Sprintf("The files held each of %d writes at the moment of its answer.", t.round*len(t.writes)))
	}
	return nil
}

func listPaths(paths []string) string {
	const most = 3
	slices.Sort(paths)
	if len(paths) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(paths[:most], ", "), len(paths)-most)
	}
	return strings.Join(paths, ", ")
}

// readAll sends every sample read. In a read the counter is always 1, so it asks for what the first round of writes made.
func (t *trial) readAll(a *app.App) (answers []*answer) {
	for _, read := range t.reads {
		answers = append(answers, t.client.send(a, read, 1))
	}
	return answers
}

func (t *trial) readFresh(ctx context.Context, at *volume.View, when string) (answers []*answer, err error) {
	err = t.withSuccessor(ctx, at, when, func(next *successor) error {
		answers = t.readAll(next.App)
		return nil
	})
	return answers, err
}
