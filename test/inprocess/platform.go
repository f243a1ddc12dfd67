package inprocess

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/test/apps"
)

const (
	// brokenEnv makes a release's app damage its state and exit, instead of starting. It may be a secret.
	brokenEnv = "BROKEN"
	// astrayEnv makes it start without looking at its state.
	astrayEnv = "ASTRAY"
	// pickyEnv makes it exit as it starts, if its state has the file "stored".
	pickyEnv = "PICKY"
	// seekEnv names the only file that it looks for as it starts.
	seekEnv = "SEEK"
	// onlineEnv keeps it from starting anywhere but at a primary.
	onlineEnv = "ONLINE"
	// steadyEnv makes all its requests quick.
	steadyEnv = "STEADY"
	// startEnv is how much longer it takes to start.
	startEnv = "START"
	// pollPath is answered after as long as its query says.
	pollPath = "/poll"
	// importPath streams its response for as long as its query says, and changes a file every second meanwhile.
	importPath = "/import"
	// storePath takes a second, and then puts as many KiB as its query says in the file "stored".
	// sizePath answers with the KiB in the file that its query names.
	storePath, sizePath = "/store", "/size"
	// overwritePath puts as many KiB of other bytes in that file.
	overwritePath = "/overwrite"
	// linksPath makes as many long symbolic links as it may, up to 16 MiB, and answers with the MiB that it made.
	linksPath = "/links"
	// hangEnv has each of its slow starts run out of time.
	hangEnv = "HANG"
	// dumpEnv is how many KiB the app saves in the file "dump" in its stop_grace, unless its mount is held.
	dumpEnv = "DUMP_KIB"
	// numberDumpsEnv gives each dump a name of its own.
	numberDumpsEnv = "NUMBER_DUMPS"
	// consumeEnv has the app save as it stops, unless it is loading, and consume that save as it begins to load.
	consumeEnv = "CONSUME"
)

var errKilled = errors.New("the app was killed")

// platform runs the booking app as goroutines that write straight to a volume. It
// implements [sandbox.Platform], and [sandbox.Images] for images that are all empty.
type platform struct {
	// hungStarts is how many of the next primaries' slow starts run out of time, if it is positive.
	hungStarts  atomic.Int32
	mu          sync.Mutex
	mountsFail  bool
	lastPrimary *process
	// graces counts those that its apps were given. They use all of each.
	graces      atomic.Int32
	lacksImages atomic.Bool
	// isFullOfImages leaves it no room for any image but the first.
	isFullOfImages atomic.Bool
	// cutShort counts its apps that were signalled or killed during a slow start.
	cutShort atomic.Int32
	// doubtedPorts counts the starts that would have searched the app's other ports.
	doubtedPorts atomic.Int32
	// calls counts those to the outside that have left.
	calls atomic.Int32
	// lostSaves counts its apps that found their save consumed already.
	lostSaves atomic.Int32
	// breaksApps keeps every app from starting.
	breaksApps atomic.Bool
	// hasDamagedImage does that until the image is checked.
	hasDamagedImage atomic.Bool
	// starts counts its apps.
	starts atomic.Int32
	load   appLoad
}

func (p *platform) Get(digest string) (*image.Image, error) {
	if p.lacksImages.Load() || p.isFullOfImages.Load() && digest != "sha256:0" {
		return nil, image.ErrNotFound
	}
	return &image.Image{Root: "/nonexistent"}, nil
}

func (p *platform) PutLeaving(string, io.Reader, int64) error {
	if p.isFullOfImages.Load() {
		return image.ErrNoRoom
	}
	return errors.ErrUnsupported
}

func (*platform) TakesSpace(string) bool        { return true }
func (*platform) Open(string) (*os.File, error) { return nil, errors.ErrUnsupported }
func (*platform) Unpacked(string) *image.Image  { return nil }
func (p *platform) Doubt(string) bool           { return p.hasDamagedImage.Swap(false) }

func (*platform) Scrub(context.Context, string, func()) bool { return false }

func (p *platform) Mount(_ string, view *volume.View, _ capture.Options) (sandbox.Mount, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mountsFail {
		return nil, syscall.ENODEV
	}
	return &mount{view: view, activity: make(chan struct{}, 1)}, nil
}

func (*platform) Standby(string, *volume.Volume, capture.Options) (*capture.Standby, error) {
	return nil, errors.ErrUnsupported
}

func (p *platform) Start(launcher app.Launcher, state sandbox.Mount) (primary.App, error) {
	if p.breaksApps.Load() || p.hasDamagedImage.Load() || launcher.Spec.Env[onlineEnv] != "" && !launcher.Primary {
		return nil, errKilled
	}
	if launcher.DoubtsPort() {
		p.doubtedPorts.Add(1)
	}
	if greeting := launcher.Spec.Env[greetingEnv]; greeting != "" {
		_, _ = fmt.Fprintln(launcher.Output, greeting) // It never fails.
	}
	started := &process{graces: &p.graces, mount: state.(*mount), broken: launcher.Spec.Env[brokenEnv] != "", steady: launcher.Spec.Env[steadyEnv] != ""}
	started.load, started.imageRepaired = &p.load, make(chan struct{})
	p.starts.Add(1)
	started.broken = started.broken || launcher.Secrets[brokenEnv] != ""
	started.astray, started.seeks = launcher.Spec.Env[astrayEnv] != "", launcher.Spec.Env[seekEnv]
	started.picky = launcher.Spec.Env[pickyEnv] != ""
	started.startTime, _ = time.ParseDuration(launcher.Spec.Env[startEnv])
	started.cutShort, started.usesGrace = &p.cutShort, launcher.Spec.StopGrace > 0
	started.dumpKiB, _ = strconv.Atoi(launcher.Spec.Env[dumpEnv])
	started.numbersDumps = launcher.Spec.Env[numberDumpsEnv] != ""
	started.consumes, started.lostSaves = launcher.Spec.Env[consumeEnv] != "", &p.lostSaves
	started.hangs = launcher.Primary && p.hungStarts.Add(-1) >= 0 || launcher.Spec.Env[hangEnv] != ""
	if launcher.Primary && launcher.Spec.Env[callEnv] != "" {
		started.findGate, started.calls = launcher.FindGate, &p.calls
		started.migrates = launcher.Spec.Env[migrateEnv] != ""
	}
	started.dozes.Store(launcher.Dozes)
	started.began = time.Now()
	started.busyFor, _ = time.ParseDuration(launcher.Spec.Env[busyEnv])
	started.alive, started.kill = context.WithCancelCause(context.Background())
	p.mu.Lock()
	defer p.mu.Unlock()
	if launcher.Primary {
		p.lastPrimary = started
	}
	return started, nil
}

func (p *platform) failMounts(fail bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mountsFail = fail
}

func (p *platform) killApp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lastPrimary != nil {
		_ = p.lastPrimary.Close()
	}
}

// mount has no cache, so the view is always as kill -9 would leave it.
type mount struct {
	view     *volume.View
	activity chan struct{}
	holds    atomic.Int32
	imported atomic.Uint64 // the steps of all imports
	// cachedChanges is set by tests alone.
	cachedChanges atomic.Uint64

	mu    sync.Mutex
	stats capture.Stats
	err   error // the first, which fails the mount for good
}

func (m *mount) Cut(_ context.Context, _ capture.Freezer, seal func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.err != nil {
		return m.err
	}
	return seal()
}

func (m *mount) CutPromptly(ctx context.Context, freezer capture.Freezer, seal func() error) error {
	return m.Cut(ctx, freezer, seal)
}

// promptCuts follows the variable that turns on a real node's write log.
var promptCuts = os.Getenv("DRIFTWELL_WRITE_LOG") == "on"

func (*mount) Pace(int64) {}

func (*mount) CanCutPromptly() bool { return promptCuts }

func (m *mount) Stats() capture.Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stats
}

func (m *mount) Activity() <-chan struct{} { return m.activity }
func (*mount) MakeRoom()                   {}
func (*mount) Starting(bool) (done func()) { return func() {} }
func (*mount) WriteBackEarly()             {}
func (m *mount) Hold() func()              { m.holds.Add(1); return func() { m.holds.Add(-1) } }
func (*mount) HeldFor() time.Duration      { return 0 }
func (*mount) Locks() []byte               { return nil }
func (*mount) LocksDue() bool              { return false }
func (m *mount) Changes() uint64           { return m.imported.Load() }
func (m *mount) ChangesForReaders() uint64 { return m.Changes() }
func (*mount) LastChanged() string         { return "" }
func (*mount) Dir() string                 { return "" }
func (*mount) Close() error                { return nil }

func (*mount) LockOwners() (locks.Owners, bool)      { return locks.Owners{}, false }
func (*mount) LockOwnersSoFar() (locks.Owners, bool) { return locks.Owners{}, false }

func (m *mount) ChangesSoFar() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cachedChanges.Load(), m.err
}

// process is one run of the app.
type process struct {
	mount  *mount
	graces *atomic.Int32
	calls  *atomic.Int32
	// imageRepaired is closed by a test.
	imageRepaired chan struct{}
	load          *appLoad
	// migrates is set by migrateEnv.
	migrates bool
	// usesGrace is set if its spec asks for a stop_grace. Otherwise it exits as soon as it is told to.
	usesGrace bool
	// hangs has a slow start run out of time.
	hangs bool
	// findGate is set if it calls the outside in the middle of a slow start.
	findGate outbound.GateFinder
	// It is loading for startTime.
	startTime time.Duration
	loading   atomic.Bool
	cutShort  *atomic.Int32
	consumes  bool
	lostSaves *atomic.Int32

	dozes, hasCalledOut atomic.Bool
	began               time.Time
	exits               atomic.Uint64
	busyFor             time.Duration

	broken  bool
	steady  bool
	alive   context.Context
	kill    context.CancelCauseFunc
	handler http.Handler
	dumpKiB int
	// numbersDumps makes each dump a new file, which has to be shipped again.
	numbersDumps bool
	astray       bool
	picky        bool
	seeks        string
}

// call is a system call on the mount, which a dead process cannot make. A fault of the volume kills it.
func (p *process) call(changes bool, do func(*volume.View) (int, error)) (int, error) {
	m := p.mount
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.alive.Err() != nil {
		return 0, errKilled
	}
	n, err := do(m.view)
	if err != nil && !errors.Is(err, io.EOF) {
		m.err = err
		p.kill(err)
	}
	if changes || m.err != nil {
		m.stats.Changes++
		select {
		case m.activity <- struct{}{}:
		default:
		}
	}
	return n, err
}

type file struct {
	*process
	inode volume.Inode
}

// lookUp is part of a call.
func (p *process) lookUp(v *volume.View, name string) (volume.Attr, error) {
	attr, err := v.Lookup(volume.RootInode, name)
	p.mount.stats.Lookups++
	if err == nil {
		p.mount.stats.Found++
	}
	return attr, err
}

func (p *process) open(name string) (apps.File, error) {
	var attr volume.Attr
	_, err := p.call(false, func(v *volume.View) (_ int, err error) {
		p.mount.stats.Files++
		if attr, err = p.lookUp(v, name); errors.Is(err, syscall.ENOENT) {
			attr, err = v.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 0)
		}
		return 0, err
	})
	return file{p, attr.Inode}, err
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	return f.call(false, func(v *volume.View) (int, error) { return v.ReadAt(f.inode, p, offset) })
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	return f.call(true, func(v *volume.View) (int, error) { return v.WriteAt(f.inode, p, offset, time.Now().UnixNano()) })
}

// work lets time pass, and reports whether the process is still alive.
func (p *process) work(most time.Duration) bool {
	return notify.Sleep(p.alive, rand.N(most)) && p.alive.Err() == nil
}

func (p *process) WaitHealthy(ctx context.Context) (err error) {
	defer context.AfterFunc(ctx, func() { _ = p.Close() })()
	if p.picky {
		_, _ = p.call(false, func(v *volume.View) (int, error) {
			_, err := p.lookUp(v, "stored")
			p.broken = err == nil
			return 0, nil
		})
	}
	if p.broken {
		if last, err := p.open("last"); err == nil {
			_, _ = last.WriteAt([]byte("garbage!"), 0)
		}
		p.work(300 * time.Millisecond)
		_ = p.Close()
	}
	if p.startTime > 0 && p.handler == nil {
		if hasBegun := p.loading.Swap(true); !hasBegun {
			if p.consumes && p.markSave('c') == 'c' {
				p.lostSaves.Add(1)
			}
			p.callOut()
		}
		if p.hangs {
			notify.Sleep(p.alive, p.startTime)
			return app.ErrNeverHealthy
		}
		if !notify.Sleep(p.alive, p.startTime) {
			p.interrupt()
		}
		p.loading.Store(false)
	}
	if !p.work(50 * time.Millisecond) {
		return p.Err()
	}
	if p.seeks != "" {
		_, _ = p.call(false, func(v *volume.View) (int, error) { _, _ = p.lookUp(v, p.seeks); return 0, nil })
	}
	if p.astray || p.seeks != "" {
		p.handler = http.NotFoundHandler()
		return nil
	}
	p.handler, err = apps.OnFiles(p.open)
	return err
}

// Open takes a while before and after its effect, now and then for long enough to be running during a cut.
func (p *process) Open(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
	if p.dozes.Load() {
		panic("an app that dozes was sent a request")
	} else if p.alive.Err() != nil {
		return nil, app.ErrNotSent
	}
	if query, polls := strings.CutPrefix(req.URI, pollPath+"?"); polls {
		if wait, _ := time.ParseDuration(query); !notify.Sleep(p.alive, wait) {
			return nil, errKilled
		}
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Body: exchange.NewBody(nil)}, nil
	}
	if query, imports := strings.CutPrefix(req.URI, importPath+"?"); imports {
		length, _ := time.ParseDuration(query)
		progress := &importStream{process: p, ends: time.Now().Add(length)}
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Stream: progress}, nil
	}
	if query, stores := strings.CutPrefix(req.URI, storePath+"?"); stores {
		notify.Sleep(p.alive, time.Second)
		kib, _ := strconv.Atoi(query)
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Body: exchange.NewBody(nil)}, p.store("stored", kib)
	}
	if query, overwrites := strings.CutPrefix(req.URI, overwritePath+"?"); overwrites {
		kib, _ := strconv.Atoi(query)
		f, err := p.open("stored")
		if err == nil {
			_, err = f.WriteAt([]byte(strings.Repeat("x", kib<<10)), 0)
		}
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Body: exchange.NewBody(nil)}, err
	}
	if req.URI == linksPath {
		bytes, err := p.call(true, makeLinks)
		body := exchange.NewBody([]byte(strconv.Itoa(bytes >> 20)))
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Body: body}, err
	}
	if name, asks := strings.CutPrefix(req.URI, sizePath+"?"); asks {
		var attr volume.Attr
		_, err := p.call(false, func(v *volume.View) (int, error) { attr, _ = v.Lookup(volume.RootInode, name); return 0, nil })
		return &exchange.Answer{Status: http.StatusOK, Header: http.Header{}, Body: exchange.NewBody(strconv.AppendInt(nil, attr.Size>>10, 10))}, err
	}
	p.load.charge(req)
	takes := 2 * time.Millisecond
	if !p.steady && rand.N(30) == 0 {
		takes = 150 * time.Millisecond
	}
	r, w := httptest.NewRequest(req.Method, req.URI, req.Body.NewReader()), httptest.NewRecorder()
	r.Header = req.Header
	if p.work(takes) {
		p.handler.ServeHTTP(w, r)
	}
	if !p.work(takes) {
		return nil, errKilled
	}
	return &exchange.Answer{Status: w.Code, Header: w.Header(), Body: exchange.NewBody(w.Body.Bytes())}, nil
}

// importStream does a step of an import for each byte that is read.
type importStream struct {
	process *process
	ends    time.Time
}

func (s *importStream) Read(progress []byte) (int, error) {
	if time.Now().After(s.ends) {
		return 0, io.EOF
	}
	notify.Sleep(s.process.alive, time.Second)
	s.process.mount.imported.Add(1)
	return copy(progress, "."), s.process.store("imported", 1)
}

func (*importStream) Write(p []byte) (int, error) { return len(p), nil }
func (*importStream) CloseWrite() error           { return nil }
func (*importStream) Close() error                { return nil }

func (p *process) Connect(context.Context, int, string) (stream.Conn, error) {
	return nil, errors.ErrUnsupported
}

func (p *process) OpenWrite(req *exchange.Request, connected func() error) (*exchange.Answer, error) {
	if err := connected(); err != nil {
		return nil, errors.Join(app.ErrNotSent, err)
	}
	return p.Open(context.Background(), req)
}

func (p *process) Close() error {
	p.mount.mu.Lock()
	defer p.mount.mu.Unlock()
	p.kill(errKilled)
	return nil
}

func (p *process) OutliveImage() <-chan struct{} { return p.imageRepaired }

func (p *process) Done() <-chan struct{} { return p.alive.Done() }
func (p *process) Err() error            { return context.Cause(p.alive) }

// markSave says whether the save is there or consumed, and returns the last mark. A fault kills the app.
func (p *process) markSave(mark byte) byte {
	last := []byte{0}
	if f, err := p.open("save"); err == nil {
		_, _ = f.ReadAt(last, 0)
		_, _ = f.WriteAt([]byte{mark}, 0)
	}
	return last[0]
}

// callEnv has an app with a slow start call the outside, once it has consumed any save.
const callEnv = "CALL_AT_START"

// migrateEnv has it change a file just before that call.
const migrateEnv = "MIGRATE"

func (p *process) callOut() {
	if p.findGate == nil {
		return
	}
	if p.migrates {
		p.mount.imported.Add(1)
		_ = p.store("migrated", 1) // A fault kills the app.
	}
	p.hasCalledOut.Store(true)
	if gate, err := p.findGate(p.alive); err == nil && gate.AwaitOutbound(p.alive) == nil { // A fault kills the app.
		p.calls.Add(1)
	}
}

func (p *process) interrupt() {
	if p.loading.Swap(false) {
		p.cutShort.Add(1)
	}
}

func (p *process) Stop(ctx context.Context, grace time.Duration) error {
	if p.dozes.Load() {
		panic("an app that dozes was asked to stop")
	}
	if p.consumes && !p.loading.Load() {
		p.markSave('s')
	}
	p.interrupt()
	if !p.usesGrace {
		return p.Close()
	}
	name := "dump"
	if graces := p.graces.Add(1); p.numbersDumps {
		name = strconv.Itoa(int(graces)%10) + name // The first letter seeds its bytes.
	}
	notify.Sleep(ctx, grace)
	if p.dumpKiB > 0 && p.mount.holds.Load() == 0 {
		_ = p.store(name, p.dumpKiB) // a fault kills it
	}
	return p.Close()
}

// store writes bytes that do not compress.
func (p *process) store(name string, kib int) error {
	f, err := p.open(name)
	if err == nil {
		data := make([]byte, kib<<10)
		_, _ = rand.NewChaCha8([32]byte{0: name[0]}).Read(data)
		_, err = f.WriteAt(data, 0)
	}
	return err
}

func makeLinks(v *volume.View) (bytes int, err error) {
	link := volume.NewFile{Mode: syscall.S_IFLNK | 0o777, Target: strings.Repeat("x", 4000)}
	for ; err == nil && bytes < 16<<20; bytes += len(link.Target) {
		if _, err = v.Create(volume.RootInode, strconv.Itoa(bytes), link, 0); errors.Is(err, syscall.ENOSPC) {
			return bytes, nil
		}
	}
	return bytes, err
}

func (*process) Working(bool) bool          { return false }
func (*process) Responsive() bool           { return true }
func (*process) Healthy(time.Duration) bool { return true }

func (*process) CheckUp(time.Duration) app.CheckUp { return app.CheckUp{Status: http.StatusOK} }
func (p *process) Exits() (uint64, bool)           { return p.exits.Load(), true }
func (*process) Ending() bool                      { return false }
func (*process) Freeze() error                     { return nil }
func (*process) Thaw() error                       { return nil }

func (*process) Exec(container.Command) (*container.Process, error) {
	return nil, errors.ErrUnsupported
}

// The fake apps never sync.
func (*mount) OnSyncedWrite(func())             {}
func (*mount) ExpectSyncedWrites()              {}
func (*process) HoldSyncs(container.SyncHolder) {}
func (*process) Interruptions() (uint64, bool)  { return 0, true }

func (*process) CheckHTTP2(context.Context, int) error { return app.ErrNoHTTP2 }

// greetingEnv holds a line that the app prints as it starts.
const greetingEnv = "GREETING"

// busyEnv is for how long from its start the app keeps manyCPUs busy.
const busyEnv, manyCPUs = "BUSY", 100

// dozerBytes is the memory that an app holds.
const dozerBytes = 100 << 20

// Footprint implements [leader.DozingApp].
func (p *process) Footprint() container.Footprint {
	return container.Footprint{HeldBytes: dozerBytes, CPU: min(time.Since(p.began), p.busyFor) * manyCPUs}
}

// Rouse implements [leader.DozingApp].
func (p *process) Rouse() { p.dozes.Store(false) }

// Restless implements [leader.DozingApp].
func (p *process) Restless() error {
	if p.hasCalledOut.Load() {
		return errors.New("it has called out")
	}
	return p.Err()
}
