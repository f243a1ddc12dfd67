package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	largeResponseBytes = 100
	// turnTime is how long a request for /turn has the app to itself.
	turnTime = 150 * time.Millisecond
	// These are the pipeline's wait for a running write, and admission's first limit.
	patience, usualLimit = 20 * time.Millisecond, 32
)

// rig is a Primary on a real volume and ledger. It plays the group, the mount and
// the encoder itself, and each of its entries is one whole cut.
type rig struct {
	sidecars int
	ports    []spec.Port
	uses     []spec.Use
	// syncedWrite tells the primary of a write with O_DSYNC.
	syncedWrite func()
	// prompt makes the mount like one that has a write log.
	prompt atomic.Bool

	t       *testing.T
	volume  *volume.Volume
	service id.Service
	primary *Primary
	spool   *exchange.Spool
	// callers has each release's idempotency.caller, oldest first.
	callers [][]string
	hosts   []string
	queues  map[string]spec.Queue
	readers spec.Readers
	health  string
	release id.Release
	unquiet bool
	// lastLocks is the report of the last entry.
	lastLocks []byte
	files     int
	suspects  Suspects
	// limits, if set, changes those of the next primary.
	limits    func(*spec.Limits)
	diskBytes int64
	// startTime is how long the app takes to become healthy.
	startTime time.Duration
	// startFailure is how each start then ends, and hungStart is [Config.HungStart].
	startFailure error
	hungStart    *HungStartError
	heldLaunches Launches
	// running is [Config.Running], and frozen has what the last cut froze.
	running App
	frozen  atomic.Pointer[capture.Freezer]
	// beforeLaunch, if set, delays each launch until it is closed.
	beforeLaunch chan struct{}
	// activity tells the primary of a write for no request. crowded leaves the members no room for a large cut.
	activity chan struct{}
	crowded  atomic.Bool
	// proven, if set, makes the next primary a trial start.
	proven          func() error
	callsOnTrial    bool
	takesOverAtCall bool

	holds           atomic.Int32 // on the mount
	loans           atomic.Int32 // of room, for a start
	full            atomic.Bool
	logIsFull       atomic.Bool
	overQuota       atomic.Bool // until the next cut, which fails
	unsavable       atomic.Bool // likewise
	locked          atomic.Bool
	tookLock        atomic.Bool // since the last report
	ownerExited     atomic.Bool // of that lock
	sharedLock      atomic.Bool // it belongs to an open file
	untraced        atomic.Bool // its owner is not known
	lockedForHealth atomic.Bool
	deposed         atomic.Bool
	unleased        atomic.Bool
	slowConfirm     atomic.Bool // the next one is never answered
	farQuorum       atomic.Bool // each takes farRoundTrip
	toldOfLock      atomic.Int32
	toldOfWork      atomic.Int32
	toldOfStop      atomic.Int32
	launches        atomic.Int32
	extraPasses     atomic.Int32 // over the files, between cuts
	inApp           atomic.Int32
	confirms        atomic.Int32
	changes         atomic.Uint64
	cachedChanges   atomic.Uint64 // which only a pass over the files finds
	litterChanges   atomic.Uint64
	finishSlow      chan struct{}
	// The encoding of the next cut waits for slowEncoding, if that is set.
	slowEncoding atomic.Pointer[chan struct{}]
	encoded      atomic.Int32
	// appEnds has the app's end of each stream.
	appEnds chan net.Conn

	mu        sync.Mutex
	holding   bool
	proposed  [][]byte
	lastQuiet bool
	// keyLife, if set, is how long the next primary keeps keys and answers.
	keyLife time.Duration
	reads   []spec.Read
	scratch []string
	gate    *version.Gate
}

func newRig(t *testing.T) *rig {
	v, err := volume.Create(crashdisk.New(1), "v", volume.Options{})
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, volume: v, callers: [][]string{{"cookie"}}, finishSlow: make(chan struct{}), appEnds: make(chan net.Conn, 1)}
	r.activity = make(chan struct{})
	r.spool, err = exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	r.failOver()
	return r
}

func (r *rig) failOver() {
	if r.primary != nil {
		r.primary.Stop()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding, r.proposed = false, nil
	r.volume.Rollback()
	head, err := r.volume.Head()
	if err != nil {
		r.t.Fatal(err)
	}
	s, startTime, startFailure := spec.Default(), r.startTime, r.startFailure
	s.Name, s.Hosts, s.Readers = "shop", r.hosts, cmp.Or(r.readers, spec.ReadersNone)
	s.Health, s.Sidecars = r.health, make([]spec.Sidecar, r.sidecars)
	s.Idempotency.Caller, s.Queues = r.callers[len(r.callers)-1], r.queues
	s.Limits.SavedAnswerBytes, s.Resources.Files = largeResponseBytes-1, r.files
	s.Resources.DiskBytes, s.Port, s.Ports = r.diskBytes, 80, append([]spec.Port{rigPort}, r.ports...)
	if r.keyLife != 0 {
		s.Idempotency.Keys, s.Idempotency.Answers = r.keyLife, r.keyLife
	}
	s.Reads, s.Scratch, s.Uses = r.reads, r.scratch, r.uses
	if r.limits != nil {
		r.limits(&s.Limits)
	}
	r.primary, err = Start(Config{
		Service: r.service, Spec: s, Callers: r.callers, Group: r, Head: head, Mount: r, Encoder: r, Spool: r.spool,
		Streams: stream.NewRoom(1 << 20),
		Last:    entry.Moment{Quiet: !r.unquiet, Locks: r.lastLocks},
		Release: r.release, Suspects: &r.suspects, Proven: r.proven,
		CallsOnTrial: r.callsOnTrial, TakesOverAtCall: r.takesOverAtCall,
		LeavesWrites: func() error { return systemfile.DeployJobs.Store(head, "left") },
		Gate:         r.gate, HungStart: r.hungStart, Running: r.running, Launches: &r.heldLaunches,
		Launch: func() (App, error) {
			r.launches.Add(1)
			return &counter{
				view: head, inApp: &r.inApp, overQuota: &r.overQuota, appEnds: r.appEnds, finishSlow: r.finishSlow, startTime: startTime,
				turn: make(chan struct{}, 1), stopping: make(chan struct{}), dead: make(chan struct{}), lockedForHealth: &r.lockedForHealth,
				litterChanges: &r.litterChanges,
				cachedChanges: &r.cachedChanges, unsavable: &r.unsavable, sidecars: len(s.Sidecars),
				startFailure: startFailure,
			}, nil
		},
		RoomForWrite: func(*exchange.Request) error { return nil },
		RoomForEntry: r.roomForEntry, RoomForSave: func(int) error { return nil },
		RoomForStart: r.roomForStart,
		Report: func(kind, message string) {
			if kind == eventWriteInterrupted {
				r.toldOfStop.Add(1)
			}
			if message == lastingWorkMessage {
				r.toldOfWork.Add(1)
			}
			if message == keptLockMessage {
				r.toldOfLock.Add(1)
			}
		},
	})
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) CutPromptly(ctx context.Context, freezer capture.Freezer, seal func() error) error {
	return r.Cut(ctx, freezer, seal)
}

func (r *rig) Starting(bool) (done func()) {
	if r.beforeLaunch != nil {
		<-r.beforeLaunch
	}
	r.loans.Add(1)
	return func() { r.loans.Add(-1) }
}

func (r *rig) Pace(int64)             {}
func (r *rig) CanCutPromptly() bool   { return r.prompt.Load() }
func (r *rig) MakeRoom()              {}
func (r *rig) WriteBackEarly()        {}
func (r *rig) Hold() (release func()) { r.holds.Add(1); return func() { r.holds.Add(-1) } }

func (r *rig) OnSyncedWrite(report func()) { r.syncedWrite = report }
func (r *rig) ExpectSyncedWrites()         {}

func (r *rig) holdCommits() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = true
}

func (r *rig) releaseCommits() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = false
	r.commit()
}

func (r *rig) commit() {
	for _, data := range r.proposed {
		version := r.volume.Stats().Version
		if e, _ := entry.Decode(data); e.Kind == entry.Part {
			version++
			if err := r.volume.Commit(version, nil); err != nil {
				r.t.Error(err)
			}
		}
		r.primary.Committed(len(data), version)
	}
	r.proposed = nil
}

func (r *rig) Propose(data []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	e, _ := entry.Decode(data)
	r.lastLocks, r.lastQuiet = e.Moment.Locks, e.Moment.Quiet
	r.proposed = append(r.proposed, data)
	if !r.holding {
		r.commit()
	}
	return nil
}

func (r *rig) Confirm(ctx context.Context) error {
	if r.slowConfirm.Swap(false) {
		<-ctx.Done()
		return ctx.Err()
	}
	if r.farQuorum.Load() && !notify.Sleep(ctx, farRoundTrip) {
		return ctx.Err()
	}
	r.confirms.Add(1)
	if r.deposed.Load() {
		return errors.New("deposed")
	}
	return nil
}

func (r *rig) IsLeased() bool { return !r.unleased.Load() }

func (r *rig) Cut(_ context.Context, freezer capture.Freezer, seal func() error) error {
	r.frozen.Store(&freezer)
	if r.full.Load() || r.overQuota.Swap(false) {
		return syscall.ENOSPC
	}
	if r.unsavable.Swap(false) {
		return capture.ErrUnsavable
	}
	r.changes.Add(r.cachedChanges.Swap(0))
	return seal()
}

func (r *rig) ChangesSoFar() (uint64, error) {
	r.extraPasses.Add(1)
	r.changes.Add(r.cachedChanges.Swap(0))
	return r.Changes(), nil
}

func (r *rig) Activity() <-chan struct{} { return r.activity }
func (r *rig) Changes() uint64           { return r.changes.Load() + r.litterChanges.Load() }
func (r *rig) ChangesForReaders() uint64 { return r.changes.Load() }
func (r *rig) LastChanged() string       { return "file" }
func (r *rig) LocksDue() bool            { return false }
func (r *rig) Begin(*volume.Cut) func(emit func([]byte, bool) error) error {
	return func(emit func([]byte, bool) error) error {
		if wait := r.slowEncoding.Swap(nil); wait != nil {
			<-*wait
		}
		r.encoded.Add(1)
		return emit(nil, true)
	}
}

// counter is an app whose state is the number of files that its writes have made.
// Each is a link to the key of its write.
type counter struct {
	interruptions  atomic.Uint64
	syncsAreUnheld atomic.Bool

	startFailure error
	sidecars     int
	syncs        atomic.Pointer[syncGate]

	healthLocks     atomic.Bool
	lockedForHealth *atomic.Bool
	// healthChanges has it change a file too.
	healthChanges atomic.Bool
	cachedChanges *atomic.Uint64
	litterChanges *atomic.Uint64
	slowHealth    atomic.Bool
	wedged        atomic.Bool
	computes      atomic.Bool
	healthStatus  atomic.Int32
	checkUps      atomic.Int32
	healthTime    atomic.Int64
	exits         atomic.Uint64
	exit          atomic.Pointer[container.ExitError]
	nobody
	view        *volume.View
	inApp       *atomic.Int32
	overQuota   *atomic.Bool
	unsavable   *atomic.Bool
	finishSlow  <-chan struct{}
	appEnds     chan<- net.Conn
	startTime   time.Duration
	lostSidecar atomic.Bool
	unhealthy   atomic.Bool
	undying     atomic.Bool
	turn        chan struct{}
	mu          sync.Mutex
	stopping    chan struct{}
	dead        chan struct{}
	closing     sync.Once
}

// OpenWrite has /crowded wait for a place in the listen queue until finishSlow, and gives it up after a second.
func (c *counter) OpenWrite(req *exchange.Request, connected func() error) (*exchange.Answer, error) {
	if req.URI == "/crowded" {
		select {
		case <-c.finishSlow:
		case <-time.After(time.Second):
			return nil, errors.Join(app.ErrNotSent, app.ErrQueueFull)
		}
	}
	if err := connected(); err != nil {
		return nil, errors.Join(app.ErrNotSent, err)
	}
	return c.Open(context.Background(), req)
}

func (c *counter) Open(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	c.inApp.Add(1)
	defer c.inApp.Add(-1)
	if req.URI == "/unread" {
		return nil, errors.Join(app.ErrNotSent, app.ErrUnread)
	}
	count, err := c.count(req)
	if err != nil {
		return nil, err
	}
	switch kind, _, _ := strings.Cut(req.URI, ";"); kind {
	case "/hang":
		select {
		case <-time.After(spec.Default().Limits.RequestTimeout):
			return nil, app.ErrTimeout
		case <-c.dead:
			return nil, io.ErrUnexpectedEOF
		}
	case "/slow":
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-c.finishSlow:
		case <-c.stopping:
			return nil, io.ErrUnexpectedEOF
		case <-c.dead:
			return nil, io.ErrUnexpectedEOF
		}
	case "/turn":
		select {
		case c.turn <- struct{}{}:
			<-time.After(turnTime)
			<-c.turn
		case <-time.After(spec.Default().Limits.RequestTimeout):
			return nil, app.ErrTimeout
		}
	case "/call-out":
		<-time.After(100 * time.Millisecond)
	case "/slow-progress":
		<-c.finishSlow
		fallthrough
	case "/stream", "/progress", "/download":
		near, far := net.Pipe()
		c.appEnds <- far
		header := http.Header{}
		if req.URI == "/download" {
			exchange.Download.Set(header)
		}
		if req.URI == "/stream" {
			header.Set("Content-Type", "text/event-stream")
		}
		return &exchange.Answer{Status: http.StatusOK, Header: header, Stream: appStream{near}}, nil
	case "/greedy-stream":
		c.overQuota.Store(true)
		near, _ := net.Pipe()
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Stream: appStream{near}}, nil
	case "/socket", engineIOSocket:
		near, far := net.Pipe()
		c.appEnds <- far
		return &exchange.Answer{Status: http.StatusSwitchingProtocols, Header: http.Header{}, Stream: appStream{near}}, nil
	case "/redirect": // followed by ;STATUS;LOCATION
		parts := strings.SplitN(req.URI, ";", 3)
		return &exchange.Answer{Status: testkit.Must(strconv.Atoi(parts[1])), Header: http.Header{"Location": {testkit.Must(url.PathUnescape(parts[2]))}}, Body: exchange.NewBody([]byte(count))}, nil
	case "/old", "/older", "/there", "/back":
		locations := map[string]string{"/older": "old", "/old": "/home", "/there": "/back", "/back": "/there"}
		next := http.Header{"Location": {locations[kind]}}
		return &exchange.Answer{Status: http.StatusFound, Header: next}, nil
	case "/up/", "/canonical": // The latter is followed by ;HOST.
		location := "../"
		if _, host, found := strings.Cut(req.URI, ";"); found {
			if location = "http://" + host + req.URI; req.Host == host {
				break
			}
		}
		return &exchange.Answer{Status: http.StatusPermanentRedirect, Header: http.Header{"Location": {location}}}, nil
	case "/again":
		return &exchange.Answer{Status: http.StatusTemporaryRedirect, Header: http.Header{"Location": {"#end"}}}, nil
	case "/guarded", "/guarded-too-late", "/guarded-after-litter":
		if req.Header["Authorization"] == nil {
			if kind == "/guarded-too-late" {
				c.cachedChanges.Add(1)
			}
			if kind == "/guarded-after-litter" {
				c.litterChanges.Add(1)
			}
			challenge := http.Header{"Www-Authenticate": {"Basic"}}
			return &exchange.Answer{Status: http.StatusUnauthorized, Header: challenge}, nil
		}
	case "/early-redirect":
		near, far := net.Pipe()
		c.appEnds <- far
		return &exchange.Answer{Status: http.StatusSeeOther, Header: http.Header{"Location": {"/done"}}, Stream: appStream{near}}, nil
	case "/failing":
		return &exchange.Answer{Status: http.StatusBadGateway, Body: exchange.NewBody([]byte("failed"))}, nil
	case "/given-up":
		return &exchange.Answer{Status: http.StatusGatewayTimeout, Body: exchange.NewBody([]byte("too slow"))}, nil
	case "/breaking":
		near, far := net.Pipe()
		c.appEnds <- far
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Stream: breakingStream{appStream{near}}}, nil
	case "/abandoned":
		<-time.After(spec.Default().Limits.RequestTimeout)
		return nil, &app.AbandonedError{Err: app.ErrTimeout, Left: c.finishSlow}
	case "/wedged": // The whole app hangs.
		c.wedged.Store(true)
		return nil, app.ErrTimeout
	case "/kept":
		<-time.After(spec.Default().Limits.RequestTimeout)
		left := make(chan struct{})
		time.AfterFunc(app.LongestWrite, func() { close(left) })
		return nil, &app.AbandonedError{Err: app.ErrTimeout, Left: left, IsKept: true}
	case "/overdue":
		return nil, app.ErrTimeout
	case "/endless":
		if req.Write {
			return nil, app.ErrUnfinished
		}
		return nil, app.ErrEndless
	case "/broken":
		return nil, io.ErrUnexpectedEOF
	case "/greedy":
		c.overQuota.Store(true)
	case "/unsavable":
		c.unsavable.Store(true)
	case "/huge":
		<-c.finishSlow
		count = strings.Repeat("x", 200<<10)
	case "/large":
		count = strings.Repeat(count, largeResponseBytes)
	}
	<-time.After(time.Millisecond)
	return &exchange.Answer{Status: http.StatusOK, Body: exchange.NewBody([]byte(count))}, nil
}

func (c *counter) count(req *exchange.Request) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	files, err := c.view.ReadDir(volume.RootInode, "", 0)
	if err != nil || !req.Write && req.URI != "/confirm" {
		return fmt.Sprint(len(files)), err
	}
	name := fmt.Sprint(len(files) + 1)
	_, err = c.view.Create(volume.RootInode, name, volume.NewFile{Mode: syscall.S_IFLNK, Target: req.Key}, 0)
	return name, err
}

func (c *counter) WaitHealthy(ctx context.Context) error {
	if c.startTime > 0 {
		notify.Sleep(ctx, c.startTime)
	}
	if c.unhealthy.Load() {
		return errors.New("unhealthy")
	}
	return c.startFailure
}

func (c *counter) Exits() (uint64, bool) { return c.exits.Load(), true }
func (*counter) Working(bool) bool       { return false }
func (c *counter) Responsive() bool      { return !notify.Closed(c.stopping) && !c.wedged.Load() }
func (c *counter) Ending() bool          { return c.lostSidecar.Load() }
func (c *counter) Done() <-chan struct{} { return c.dead }

func (c *counter) Err() error {
	if exit := c.exit.Load(); exit != nil {
		return exit
	}
	return errors.New("dead")
}

func (c *counter) Healthy(within time.Duration) bool {
	c.lockedForHealth.Store(c.healthLocks.Load())
	if c.healthChanges.Load() {
		c.cachedChanges.Add(1)
	}
	takes := time.Duration(c.healthTime.Load())
	select {
	case <-time.After(min(takes, within)):
	case <-c.dead:
	}
	return takes <= within && !c.unhealthy.Load() && !c.slowHealth.Load()
}

func (c *counter) CheckUp(within time.Duration) app.CheckUp {
	c.checkUps.Add(1)
	isHealthy := c.Healthy(within)
	switch {
	case c.slowHealth.Load(), time.Duration(c.healthTime.Load()) > within:
		return app.CheckUp{IsLate: true, WasWorking: c.computes.Load()}
	case !isHealthy:
		return app.CheckUp{Status: http.StatusInternalServerError}
	}
	return app.CheckUp{Status: max(int(c.healthStatus.Load()), http.StatusOK)}
}

func (c *counter) Close() error {
	if c.undying.Load() {
		return errors.New("some processes did not stop")
	}
	c.closing.Do(func() { close(c.dead) })
	return nil
}

func (c *counter) Exec(container.Command) (*container.Process, error) {
	return nil, errors.ErrUnsupported
}

// LockOwners has a living process take each lock, unless the app is unhealthy: then its server has died behind a supervisor.
func (r *rig) LockOwners() (owners locks.Owners, held bool) {
	if r.lockedForHealth.Swap(false) {
		owners.Add(os.Getpid())
	}
	if !r.tookLock.Load() {
		return owners, r.locked.Load()
	}
	if c, _ := r.primary.app.container.(*counter); r.ownerExited.Swap(false) || c != nil && c.unhealthy.Load() {
		owners.Add(math.MaxInt32)
	} else if r.sharedLock.Load() {
		owners.AddShared(os.Getpid())
	} else if r.untraced.Swap(false) {
		owners.Add(0)
	} else {
		owners.Add(os.Getpid())
	}
	return owners, r.locked.Load()
}

func (r *rig) LockOwnersSoFar() (locks.Owners, bool) {
	r.extraPasses.Add(1)
	return r.LockOwners()
}

func (r *rig) heldLocks() []locks.Lock {
	if r.locked.Load() {
		return []locks.Lock{{Inode: 7, Write: true}}
	}
	return nil
}

func (r *rig) Locks() []byte {
	if held := r.heldLocks(); held != nil {
		return locks.Report{Held: held}.Encode()
	}
	if r.tookLock.Swap(false) {
		return locks.Report{Taken: locks.Everything()}.Encode()
	}
	return locks.Report{}.Encode()
}
