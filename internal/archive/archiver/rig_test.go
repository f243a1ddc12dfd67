package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// faultyStore asks its fault about each upload, once all the bytes have been sent.
type faultyStore struct {
	backup.Store
	fault   atomic.Pointer[func(ctx context.Context, name string) error]
	uploads atomic.Int64
	// isOld has it keep no records, and no word of them in a release.
	isOld atomic.Bool
}

func (s *faultyStore) Put(ctx context.Context, name string, content []byte) error {
	if s.isOld.Load() && strings.Contains(name, "/records/") {
		return nil
	}
	err := s.Save(ctx, name, func(w io.Writer) error { _, err := w.Write(content); return err })
	if err != nil || !s.isOld.Load() || !strings.Contains(name, "/releases/") {
		return err
	}
	parts := strings.Split(name, "/") // KEY/services/NAME/TIMELINE/releases/N
	timeline, _ := archive.Archive{Store: s.Store, Key: archive.Key{1}}.TimelineNamed(parts[2], parts[3])
	stored, err := timeline.Release(ctx, id.Release(testkit.Must(strconv.Atoi(parts[5]))))
	if err != nil {
		return err
	}
	stored.Recorded = false
	return timeline.PutRelease(ctx, stored)
}

func (s *faultyStore) Save(ctx context.Context, name string, write func(io.Writer) error) error {
	s.uploads.Add(1)
	return s.Store.Save(ctx, name, func(w io.Writer) error {
		err := write(w)
		if fault := s.fault.Load(); fault != nil && err == nil {
			return (*fault)(ctx, name)
		}
		return err
	})
}

var errFull = errors.New("the store is full")

func (s *faultyStore) fill() {
	s.fault.Store(new(func(context.Context, string) error { return errFull }))
}

const shopSpec = "{name: shop, image: shop, port: 80, state: /data}"

// rig is a group whose part is played by hand. All its members share one volume and one log.
type rig struct {
	t       *testing.T
	dir     string
	store   *faultyStore
	archive archive.Archive
	volume  *volume.Volume
	head    *volume.View
	file    volume.Inode
	encoder *patch.Encoder
	leader  *follow.Follower
	members []*Archiver
	written id.Index
	account string
	// clock and wall are in nanoseconds.
	clock, wall atomic.Int64

	mu       sync.Mutex
	record   catalog.Service
	restarts lineage.Restarts
	places   []group.RestartPlace
	log      map[id.Index]group.Entry
	last     id.Index
	term     id.Term
	events   []string
}

// newOldRig stores what 0.3.0 did, whose logs have no times, and whose archives have no records.
func newOldRig(t *testing.T) *rig {
	r := newRig(t)
	r.store.isOld.Store(true)
	return r
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, dir: t.TempDir(), log: map[id.Index]group.Entry{}, last: group.Origin.Index, term: 1}
	r.record = catalog.Service{ID: id.Service{Name: "shop", Incarnation: 1}, State: catalog.Ready}
	r.store = &faultyStore{Store: storeIn(t, r.dir)}
	r.archive = archive.Archive{Store: r.store, Key: archive.Key{1}}
	r.wall.Store(time.Now().UnixNano())
	r.volume = testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	r.head = testkit.Must(r.volume.Head())
	r.file = testkit.Must(r.head.Create(volume.RootInode, "f", volume.NewFile{Mode: 0o600}, 1)).Inode
	code := release.Code{ImageDigest: "sha256:1", Source: shopSpec}
	r.must(release.Found(release.Request{Code: &code}, time.Time{}).Store(r.head))
	testkit.Must(r.head.Seal()).Release()
	r.must(follow.Found(r.volume, group.Origin.Mark()))
	r.leader, r.encoder = testkit.Must(follow.New(r.volume)), patch.NewEncoder(r.volume, patch.Options{})
	t.Cleanup(r.encoder.Close)
	r.leader.Lead()
	r.head = testkit.Must(r.volume.Head())
	return r
}

func (r *rig) hasStamps() bool { return !r.store.isOld.Load() }

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// now moves the wall clock on, so that no two times are equal.
func (r *rig) now() time.Time { return time.Unix(0, r.wall.Add(1000)) }

func (r *rig) member() *Archiver {
	a := New(Config{
		Service: r.record.ID, Slots: new(Slots), Vault: testkit.Must(release.NewVault(make([]byte, 32))),
		Tenant: r.record.Tenant,
		Stores: &archive.Stores{Key: r.archive.Key, Cluster: r.store, Keep: time.Hour},
		Record: func() (record catalog.Service) { r.locked(func() { record = r.record }); return record },
		Restarts: func() (now lineage.Restarts, places []group.RestartPlace, _ bool) {
			r.locked(func() { now, places = r.restarts, r.places })
			return now, places, true
		},
		Entries: func(from, _ id.Index) (entries []group.Entry, _ error) {
			r.locked(func() {
				if e, kept := r.log[from]; kept {
					entries = append(entries, e)
				}
			})
			return entries, nil
		},
		Hold:       func(bool) (*volume.Volume, func()) { return r.volume, func() {} },
		WriteImage: func(_ context.Context, digest string, w io.Writer) error { _, err := fmt.Fprint(w, digest); return err },
		Event:      func(kind, _ string) { r.locked(func() { r.events = append(r.events, kind) }) },
		Clock:      func() time.Duration { return time.Duration(r.clock.Load()) }, Now: r.now,
	})
	a.cfg.Stores.AccountOf = func(id.Tenant) string { return r.account }
	r.t.Cleanup(a.Stop)
	a.Released(r.current())
	a.Applied(archive.Point{Index: r.last})
	r.members = append(r.members, a)
	return a
}

// lead returns a new member that leads, once it has stored a base.
func (r *rig) lead() *Archiver {
	a := r.member()
	r.elect(a)
	r.must(r.flush(a, false))
	return a
}

// found returns the leader of a new group, once it has pinned its first base.
func (r *rig) found() *Archiver {
	a := r.member()
	a.Found()
	r.elect(a)
	r.awaitRound(a)
	return a
}

// commit adds an entry to the log, and applies it to the volume.
func (r *rig) commit(data []byte) {
	e := group.Entry{Index: r.last + 1, Term: r.term, Data: data}
	r.locked(func() { r.log[e.Index], r.last = e, e.Index })
	testkit.Must(r.leader.Apply(e.Term, e.Data, e.Position().Mark()))
}

// beginTerm commits a new leader's first entry.
func (r *rig) beginTerm() {
	r.term++
	r.commit(nil)
	version, _, _ := r.volume.Committed()
	for _, a := range r.members {
		a.Applied(archive.Point{Index: r.last, Version: version, Release: r.current().Number, Quiet: true})
	}
}

func (r *rig) elect(a *Archiver) {
	r.beginTerm()
	a.Lead(true)
}

// retire commits the tombstone, and any entries that were on their way. It has a leader store that.
func (r *rig) retire(a *Archiver, late ...entry.Entry) {
	for _, proposed := range append([]entry.Entry{{Kind: entry.Tombstone}}, late...) {
		e := group.Entry{Index: r.last + 1, Term: r.term, Data: proposed.Encode()}
		r.locked(func() { r.log[e.Index], r.last = e, e.Index }) // The next incarnation goes on with the same volume.
		a.Retired(r.last)
	}
	r.must(r.flush(a, false))
	r.settle(a)
	r.locked(func() { r.record.State = catalog.Deleted })
	r.stopAll()
}

func (r *rig) stopAll() {
	for _, a := range r.members {
		a.Stop()
	}
	r.members = nil
}

// reincarnate gives the name to a new incarnation, as a deploy does, or with handedOn a restore.
func (r *rig) reincarnate(handedOn bool) {
	r.stopAll()
	r.locked(func() {
		old := r.record.ID.Incarnation
		r.record.Ancestors = append(r.record.Ancestors, old)
		r.record.Endings = append(r.record.Endings, catalog.Ending{Incarnation: old, HandedOn: handedOn})
		r.record.ID.Incarnation, r.record.State = id.Incarnation(r.now().UnixMicro()), catalog.Ready
	})
}

func (r *rig) current() release.Release { return testkit.Must(release.Load(r.head)).Current() }

// deploy commits a release with an image of its own.
func (r *rig) deploy(to spec.Archive) moment {
	digest := fmt.Sprint("sha256:", r.current().Number+1)
	request := release.Request{ID: digest, Code: &release.Code{ImageDigest: digest, Source: shopSpec}}
	request.Code.Spec.Archive = to
	history, next, err := testkit.Must(release.Load(r.head)).Begin(request, time.Time{})
	r.must(errors.Join(err, history.Promote(next.Number).Store(r.head)))
	for _, a := range r.members {
		a.Released(r.current())
	}
	return r.write(true)
}

// flush lets every pause pass first.
func (r *rig) flush(a *Archiver, newBase bool) error {
	r.clock.Add(int64(time.Minute))
	_, _, err := a.Flush(r.t.Context(), newBase)
	return err
}

// moment is a time, and what the file held then.
type moment struct {
	at   time.Time
	text string
}

func (r *rig) write(quiet bool) moment {
	text := fmt.Sprintf("%08d", group.Origin.Index+r.written)
	r.written++
	testkit.Must(r.head.WriteAt(r.file, []byte(text), 0, 1))
	cut := testkit.Must(r.head.Seal())
	defer cut.Release()
	now := r.now()
	r.must(r.encoder.Encode(cut, func(part []byte, _ bool) error {
		e := entry.Entry{Kind: entry.Part, Moment: entry.Moment{Quiet: quiet}, Payload: part}
		if r.hasStamps() {
			e.Stamp = entry.Stamp{UnixNano: now.UnixNano(), Version: cut.Version(), Release: r.current().Number}
		}
		r.commit(e.Encode())
		return nil
	}))
	for _, a := range r.members {
		a.Applied(archive.Point{
			Index: r.last, Version: cut.Version(), Release: r.current().Number, Time: now, Quiet: quiet,
		})
	}
	return moment{r.now(), text}
}

func (r *rig) writes(n int) (moments []moment) {
	for range n {
		moments = append(moments, r.write(true))
	}
	return moments
}

func (r *rig) restore(at time.Time) (string, error) {
	plan, err := r.archive.Plan(r.t.Context(), "shop", at)
	if err != nil {
		return "", err
	}
	return r.rebuild(plan)
}

func (r *rig) rebuild(plan archive.Plan) (string, error) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	if err := plan.Rebuild(r.t.Context(), v, func(int) {}); err != nil {
		return "", err
	}
	text := make([]byte, 100)
	return string(text[:testkit.Must(v.View().ReadAt(r.file, text, 0))]), nil
}

func (r *rig) expect(moments ...moment) {
	r.t.Helper()
	for _, m := range moments {
		if text, err := r.restore(m.at); text != m.text {
			r.t.Fatalf("the state %s was restored as %q: %v", m.text, text, err)
		}
	}
}

func (r *rig) expectFailure(m moment, want error, says string) {
	r.t.Helper()
	if text, err := r.restore(m.at); !errors.Is(err, want) || !strings.Contains(err.Error(), says) {
		r.t.Fatalf("the state %s was restored as %q: %v", m.text, text, err)
	}
}
