package rollout

// Docker makes a new container for new settings. Here the layer stays, since it may hold data. So private starts on
// empty layers show which of its files depend on the settings. See journal/what-a-deploy-keeps.md.

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// minSoughtBytes keeps a search from finding a short value by chance.
	minSoughtBytes = 6
	// maxSearchedBytes is the size of the largest file that is searched for an old value, unless a start writes it.
	maxSearchedBytes = 1 << 20
	// maxRewrittenBytes bounds the memory for the new forms of files.
	maxRewrittenBytes = 128 << 20
)

// settings is what a release gives one container.
type settings struct {
	env     map[string]string
	command []string
	// rest has whatever else a start could put into a file.
	rest []string
}

func settingsOf(l app.Launcher, container string) settings {
	c, _ := l.Spec.WithSecrets(l.Spec.Container(container), l.Secrets) // The release has been checked for that.
	s := settings{env: c.Env, command: c.Command, rest: []string{c.User, c.WorkingDir}}
	if files := l.Image.Files(); files != nil && len(c.Files) > 0 {
		s.rest = append(s.rest, files.Digest)
	}
	return s
}

func (s settings) equal(other settings) bool {
	return maps.Equal(s.env, other.env) && slices.Equal(s.command, other.command) && slices.Equal(s.rest, other.rest)
}

func (s settings) values() []string {
	return slices.Concat(slices.Collect(maps.Values(s.env)), s.command)
}

// valuesBeyond returns those of some values that are worth a search, and are no part of the others.
func valuesBeyond(values, others []string) (only [][]byte) {
	for _, value := range values {
		isOthers := slices.ContainsFunc(others, func(other string) bool { return strings.Contains(other, value) })
		if len(value) >= minSoughtBytes && !isOthers {
			only = append(only, []byte(value))
		}
	}
	return only
}

// suspect is a file of a layer that may depend on the settings.
type suspect struct {
	// live is as the old release has it, and old as a fresh start of that writes it.
	live, old layers.Content
	// fresh is as a fresh start of the new release writes it. isRepeated says that a second one does the same.
	fresh      layout.Copy
	isRepeated bool
	// oldValues are the old settings that the live file has.
	oldValues [][]byte
	// isReached says that a start of the new release on the live file leaves no sign of the old settings.
	isReached bool
}

// refresh is one attempt's search for those files.
type refresh struct {
	*Rollout
	pending release.Release
	change  layout.Change
	// containers have other settings than before, and some file in a layer that they keep.
	containers                       []string
	oldSecrets, oldValues, newValues [][]byte
	suspects                         map[layers.File]*suspect
}

// rewritesFor returns the files that must be replaced for a release's settings to reach its containers, and fills
// change.Made. Its error is an [*operator.AppError] if those may not reach some file, which may also hold data.
func (r *Rollout) rewritesFor(pending release.Release, change layout.Change) ([]layout.Rewrite, error) {
	if change.OldImage == nil || pending.HasAppOf(r.history().Current()) {
		return nil, nil
	}
	f := &refresh{Rollout: r, pending: pending, change: change, suspects: map[layers.File]*suspect{}}
	live := r.cfg.Store.Volume.View()
	defer live.Close()
	if err := f.compareSettings(live); err != nil || len(f.containers) == 0 {
		return nil, err
	}
	r.phase.Store(new("seeing which files depend on the new settings"))
	if err := f.findSuspects(live); err != nil || len(f.suspects) == 0 {
		return nil, err
	}
	startsAfresh, err := f.startAfresh()
	if err != nil || len(f.suspects) == 0 {
		return nil, err
	}
	startsOnLive, err := f.startOnLive()
	if isBroken := !startsAfresh && !startsOnLive; err != nil || isBroken { // Its next start will say why.
		return nil, err
	}
	if err := f.repeatFreshStart(); err != nil {
		return nil, err
	}
	return f.conclude(live)
}

func (f *refresh) compareSettings(live *volume.View) error {
	old, err := f.cfg.Store.Launcher(f.ctx, f.history().Current(), sandbox.Rehearsal)
	if err != nil { // Its secrets cannot be opened, and only another release can mend that.
		f.cfg.Sandbox.Logger.Warn("the old settings cannot be compared with the new", "error", err)
		return f.ctx.Err()
	}
	next, err := f.cfg.Store.Launcher(f.ctx, f.pending, sandbox.Rehearsal)
	if err != nil {
		return err
	}
	f.oldSecrets = valuesBeyond(slices.Collect(maps.Values(old.Secrets)), slices.Collect(maps.Values(next.Secrets)))
	for _, c := range next.Spec.Containers() {
		had, has := settingsOf(old, c.Name), settingsOf(next, c.Name)
		if had.equal(has) {
			continue
		}
		if keeps, err := f.change.KeepsAny(live, c.Name); err != nil {
			return err
		} else if keeps {
			f.containers = append(f.containers, c.Name)
			f.oldValues = append(f.oldValues, valuesBeyond(had.values(), has.values())...)
			f.newValues = append(f.newValues, valuesBeyond(has.values(), had.values())...)
		}
	}
	return nil
}

func (f *refresh) eachKept(view *volume.View, visit func(layers.File, volume.Attr) error) error {
	for _, container := range f.containers {
		if err := f.change.EachKept(view, container, visit); err != nil {
			return err
		}
	}
	return nil
}

// findSuspects finds the live files that hold an old value, or that a fresh start of the old release writes.
// A file that is too large to compare is taken for data.
func (f *refresh) findSuspects(live *volume.View) error {
	note := func(file layers.File) *suspect {
		has, err := layout.CopyOf(live, file)
		if err != nil || has.Content == (layers.Content{}) {
			return nil
		}
		return &suspect{live: has.Content, oldValues: f.oldValuesIn(file, has.Bytes)}
	}
	err := f.eachKept(live, func(file layers.File, attr volume.Attr) error {
		if len(f.oldSecrets)+len(f.oldValues) == 0 {
			return fs.SkipAll
		}
		_, inImage := f.change.Original(file, 0)
		if attr.Size > maxSearchedBytes || !inImage && len(f.oldSecrets) == 0 {
			return nil
		}
		if s := note(file); s != nil && len(s.oldValues) > 0 {
			f.suspects[file] = s
		}
		return nil
	})
	if err != nil {
		return err
	}
	current := f.history().Current()
	_, err = f.afterStart(current, afresh(noChange(current)), func(view *volume.View) error {
		return f.eachKept(view, func(file layers.File, _ volume.Attr) error {
			if s := note(file); s != nil {
				s.old, _ = layers.ContentIn(view, file.InVolume()) // what cannot be read equals nothing
				f.suspects[file], f.change.Made[file] = s, s.old
			}
			return nil
		})
	})
	return err
}

// oldValuesIn finds old secrets in any file. Other values are common words, and count only where they have been put
// into a file of the image. A start that first calls out does that too late for a private one to show it.
func (f *refresh) oldValuesIn(file layers.File, text []byte) [][]byte {
	isAbsent := func(value []byte) bool { return !bytes.Contains(text, value) }
	found := slices.DeleteFunc(slices.Clone(f.oldSecrets), isAbsent)
	original, inImage := f.change.Original(file, maxSearchedBytes)
	for _, value := range f.oldValues {
		if inImage && !isAbsent(value) && !bytes.Contains(original, value) {
			found = append(found, value)
		}
	}
	return found
}

// startAfresh clears the files that the new release writes just as the old one does.
func (f *refresh) startAfresh() (started bool, _ error) {
	leftBytes := maxRewrittenBytes
	return f.afterStart(f.pending, afresh(f.change), func(view *volume.View) error {
		for file, s := range f.suspects {
			fresh, err := layout.CopyOf(view, file)
			if err == nil && fresh.Content == s.old && len(s.oldValues) == 0 {
				delete(f.suspects, file)
			} else if err == nil && len(fresh.Bytes) <= leftBytes {
				s.fresh, leftBytes = fresh, leftBytes-len(fresh.Bytes)
			}
		}
		return nil
	})
}

func (f *refresh) startOnLive() (started bool, _ error) {
	return f.afterStart(f.pending, f.change, func(view *volume.View) error {
		for file, s := range f.suspects {
			if after, err := layout.CopyOf(view, file); err == nil {
				s.isReached = s.isReachedIn(after, f.newValues)
			}
		}
		return nil
	})
}

// isReachedIn judges the file as the new release's start has left it. One that each start changes, as it does a log,
// passes unless it still has an old value, or lacks a new value that a fresh start puts there.
func (s *suspect) isReachedIn(after layout.Copy, newValues [][]byte) bool {
	isMissed := func(value []byte) bool {
		return bytes.Contains(s.fresh.Bytes, value) && !bytes.Contains(after.Bytes, value)
	}
	if after.Content == s.fresh.Content { // An old value may be a word that it always has.
		return true
	}
	return after.Content != s.live && !holdsAny(after.Bytes, s.oldValues) && !slices.ContainsFunc(newValues, isMissed)
}

// mayBeRewritten reports whether a file is in the way, and holds nothing but what a start has put there.
func (s *suspect) mayBeRewritten() bool { return !s.isReached && s.live == s.old }

// repeatFreshStart guards against a file that was caught half written.
func (f *refresh) repeatFreshStart() error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(f.suspects)), (*suspect).mayBeRewritten) {
		return nil
	}
	_, err := f.afterStart(f.pending, afresh(f.change), func(view *volume.View) error {
		for file, s := range f.suspects {
			again, err := layers.ContentIn(view, file.InVolume())
			s.isRepeated = err == nil && again == s.fresh.Content
		}
		return nil
	})
	return err
}

func (f *refresh) conclude(live *volume.View) (rewrites []layout.Rewrite, _ error) {
	inStore, err := f.change.InStores(live, slices.Collect(maps.Keys(f.suspects)), f.change.Made)
	if err != nil {
		return nil, err
	}
	var outdated []layers.File
	byName := func(a, b layers.File) int { return strings.Compare(a.String(), b.String()) }
	for _, file := range slices.SortedFunc(maps.Keys(f.suspects), byName) {
		switch s := f.suspects[file]; {
		case s.isReached:
		case s.mayBeRewritten() && s.isRepeated && !inStore[file]:
			rewrites = append(rewrites, layout.Rewrite{File: file, From: s.live, To: s.fresh})
		case f.pending.Spec.IsDisposable(file.Path):
			rewrites = append(rewrites, layout.Rewrite{File: file, From: s.live})
		default:
			outdated = append(outdated, file)
		}
	}
	if len(outdated) > 0 && !f.pending.IsForced() {
		return nil, &operator.AppError{Err: f.change.OutdatedError(live, outdated, f.change.Made)}
	}
	return rewrites, nil
}

func holdsAny(text []byte, values [][]byte) bool {
	return slices.ContainsFunc(values, func(value []byte) bool { return bytes.Contains(text, value) })
}
