package appcheck

// That no sample misses a file shows only that no sample reads it. So a file is recommended as disposable only if the
// samples have changed it, and a start then makes the same bytes of it whether or not it was emptied.

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// disposables returns the content of each disposable file of a view, by path.
func (t *trial) disposables(view *volume.View) (map[string]layers.Content, error) {
	if len(t.cfg.Spec.Disposable) == 0 {
		return nil, nil
	}
	contents := map[string]layers.Content{}
	files, err := listFiles(view)
	for name := range files {
		if t.cfg.Spec.IsDisposable(name) {
			contents[name], _ = layers.ContentIn(view, name) // One that cannot be compared seems never to change.
		}
	}
	return contents, err
}

// findGuesses notes the disposable files that may hold data all the same. One that the app has removed holds none.
func (t *trial) findGuesses(ctx context.Context) error {
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	sampled, err := t.disposables(now)
	if err != nil {
		return err
	}
	started := map[string]map[string]layers.Content{}
	for _, when := range []string{asReader, afterAnswer} { // The second finds them empty.
		err := t.withSuccessor(ctx, now, when, func(next *successor) (err error) {
			t.readAll(next.App) // An app may open its store only when it is first asked.
			if err = next.stop(); err == nil {
				next.App = nil
				started[when], err = t.disposables(next.view)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for name, content := range sampled {
		if content == t.disposablesAtStart[name] || started[asReader][name] != started[afterAnswer][name] {
			t.guesses = append(t.guesses, path.Base(name))
		}
	}
	return nil
}

// noteGuesses reports whether a second trial has left any of the names in doubt.
func (t *trial) noteGuesses(names []string, again *trial) bool {
	isShown := func(name string) bool { return !slices.Contains(again.guesses, name) }
	if doubted := slices.DeleteFunc(slices.Clone(names), isShown); len(doubted) > 0 {
		t.note(fmt.Sprintf("A reader would change %s, which may hold data that no sample shows. If you know that the "+
			"app keeps none in it, list %s under `disposable`, and check again.", listPaths(doubted), listPaths(names)))
		return true
	}
	return false
}
