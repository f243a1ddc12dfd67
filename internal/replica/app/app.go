// Package app runs a service's container and speaks HTTP to it.
//
// It has its own small client because net/http's resends a request that fails
// on a reused connection, and nothing but a gateway may resend a write. Here a
// request is sent at most once, and the error says whether it was.
//
// Its only goroutines send one request's body each, and end with that connection.
package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// A starting app is probed often at first, because a failover waits for it.
	firstProbeInterval = 2 * time.Millisecond
	// One of a crowd is probed less, since its probes would take the processors from the others.
	firstProbeInCrowd = 16 * time.Millisecond
	maxProbeInterval  = 100 * time.Millisecond
	probeTimeout      = 5 * time.Second

	// A reader is given one part in copyPatienceShare of the request timeout, and at least minCopyPatience.
	minCopyPatience, copyPatienceShare = 5 * time.Second, 6
)

// Launcher starts containers of one service.
type Launcher struct {
	Runtime *container.Runtime
	Image   *image.Image
	// Release is the one that the image, the spec and the secrets belong to.
	Release id.Release
	Spec    spec.Spec
	// HostName, if set, takes the place of the spec's name as the app's host name.
	HostName string
	// Service is the spec's name, or an instance's own.
	Service string
	// Tenant owns the service, and is empty for the operator's.
	Tenant id.Tenant
	// Secrets are given to the containers as [spec.Spec.WithSecrets] says, and masked in the output.
	Secrets map[string]string
	// DeployJobs says which sidecars with `at_deploy` run. Without it none does.
	DeployJobs DeployJobs
	// Spool buffers the app's answers.
	Spool *exchange.Spool
	// Output gets the app's stdout and stderr, a line in each write. A sidecar's lines begin with its name in brackets.
	Output io.Writer
	// Primary gives the app the outbound network, if its spec asks for that.
	Primary bool
	// Idle asks whoever starts it for the containers alone, in which only commands are to run.
	Idle bool
	// Dozes asks for [Launcher.StartDozing].
	Dozes bool
	// GivesWay is [container.Config.GivesWay].
	GivesWay bool
	// HoldSyncs makes its syncs wait for the holder that [container.Container.HoldSyncs] names.
	HoldSyncs bool
	// Reader gives it a network that looks like the primary's, and leads nowhere.
	Reader bool
	// ReadOnlyLayers and GuardLayer are for each container's [container.Layer].
	ReadOnlyLayers bool
	GuardLayer     func(mount func() error) error
	// Carry, if set, serves the primary's connections to the services that its spec uses.
	Carry outbound.Carrier
	// FindGate returns what holds the primary's calls to the outside.
	FindGate outbound.GateFinder
	// Untried says that the release has never served. Its `port` may then be wrong, unless KeepsCode says that its
	// image and spec are those of the current one.
	Untried, KeepsCode bool
	// Replaces says that this is the rehearsal of code or secrets that would take the place of others.
	Replaces bool
	// ChecksProtocol has a start fail if `port` does not speak HTTP. It slows the start, so no client should be waiting.
	ChecksProtocol bool
	// HeldFor, if set, returns how long the app's writes have been held back in all.
	// A request's deadline does not count that time.
	HeldFor func() time.Duration
	// EarlyExits, if set, is shared by the runs of one primary.
	EarlyExits *EarlyExits
	// Parsers, if set, is shared by all of the service's runs at this node.
	Parsers *Parsers
}

// App is a container of a service, with its sidecars. It is safe for concurrent use.
type App struct {
	*container.Container
	// HeadStart is for how long the app had run before it was needed, if it was started early.
	HeadStart time.Duration

	// client is for the app's port. clients has it too, with those for the spec's other HTTP ports.
	client  *client
	clients map[int]*client
	spec    spec.Spec
	outputs []*lineWriter
	untried bool
	// firstProbe, if set, takes the place of firstProbeInterval.
	firstProbe time.Duration
	// rehearses is set if no client waits for the start.
	rehearses bool
	replaces  bool
	// doubtsPort is set if its image and spec have never served.
	doubtsPort bool
	protocol   protocolCheck
	exits      *EarlyExits
	// healthy is set from the end of WaitHealthy until Close.
	healthy atomic.Bool
	work    work
	// opened has those of the spec's `ports` that have accepted a probe.
	opened sync.Map
	// http2Ports has those that have passed [App.CheckHTTP2].
	http2Ports sync.Map
}

// Start runs the app with stateDir as its state. The caller must close it.
func (l Launcher) Start(stateDir string) (*App, error) { return l.launch(l.Runtime.Start, stateDir) }

// Create is like Start, but the app's command is not executed until [container.Container.Run] is called.
func (l Launcher) Create(stateDir string) (*App, error) { return l.launch(l.Runtime.Create, stateDir) }

// StartDozing is like Start, but with [container.Container.Doze].
func (l Launcher) StartDozing(stateDir string) (*App, error) {
	a, err := l.Create(stateDir)
	if err != nil {
		return nil, err
	}
	if err := a.Doze(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (l Launcher) launch(makeContainer func(container.Config) (*container.Container, error), stateDir string) (*App, error) {
	config, outputs, err := l.containers(stateDir)
	if err != nil {
		return nil, err
	}
	c, err := makeContainer(config)
	if err != nil {
		return nil, err
	}
	a := &App{Container: c, spec: l.Spec, outputs: outputs, untried: l.Untried, exits: l.EarlyExits, replaces: l.Replaces}
	a.client, a.rehearses = l.newClient(c, l.Spec.Port, l.Parsers), l.Untried && !l.Primary
	a.doubtsPort = l.DoubtsPort()
	if l.GivesWay {
		a.firstProbe = firstProbeInCrowd
	}
	isShownByHealth := l.Spec.Health != ""
	a.protocol.parser.dial, a.protocol.spec = a.client.dial, &a.spec
	a.protocol.passed = !l.ChecksProtocol || !l.Spec.ServesHTTP() || isShownByHealth
	a.clients = map[int]*client{l.Spec.Port: a.client}
	for _, rule := range l.Spec.Forward {
		if a.clients[rule.Port] == nil {
			a.clients[rule.Port] = l.newClient(c, rule.Port, nil) // What is remembered is about the app's own server.
		}
	}
	for _, client := range a.clients {
		client.long.allowed, client.long.responsive = AllowsLongWrites(l.Spec), a.Responsive
	}
	return a, nil
}

// clientFor returns the client of the port that serves req.
func (a *App) clientFor(req *exchange.Request) *client {
	if len(a.spec.Forward) == 0 {
		return a.client
	}
	return a.clients[a.spec.PortFor(req.Host, req.URI)]
}

func (l Launcher) newClient(c *container.Container, port int, parsers *Parsers) *client {
	dial := func(ctx context.Context) (net.Conn, error) { return c.Dial(ctx, port) }
	parser := &parser{dial: dial, memory: parsers, release: l.Release}
	return &client{
		dial: dial, ending: c.Ending, killed: c.Killed, deaths: c.Deaths,
		watch: func(conn net.Conn, killed uint64) handlers { return c.WatchHandlers(conn, killed) }, killedWorkers: c.KilledWorkers,
		spool: l.Spool.For(l.Spec.Name), maxBodyBytes: min(l.Spec.Limits.BodyBytes, maxBufferedBytes), heldFor: l.HeldFor,
		stallsAtClose: parser.stallsAtClose,
		keepAlive:     l.Spec.KeepAlive, needsProtocol: parser.needsProtocol, unread: unread{crowded: c.SocketsCrowded},
		requireFraming: l.Spec.RequireFraming, hasSidecars: len(l.Spec.Sidecars) > 0,
		hasReaders: l.Spec.ReaderKind() != spec.ReadersNone,
	}
}

// Do sends req once and returns the app's whole answer, with only its status,
// header and body set. Unless the error is [ErrNotSent], or for a write
// [ErrAnswerDropped], the app may still be working on the request.
func (a *App) Do(req *exchange.Request) (*exchange.Answer, error) {
	return a.clientFor(req).do(req, a.deadline(req))
}

func (a *App) deadline(req *exchange.Request) time.Time {
	return time.Now().Add(req.Timeout(a.spec.Limits.RequestTimeout))
}

// DoAtCopy is Do for a reader. A long poll would wait there in vain, since no write reaches that
// container. So a read that gets no answer for long fails with [ErrEndless] too, if it may go to the primary.
func (a *App) DoAtCopy(req *exchange.Request) (*exchange.Answer, error) {
	timeout := a.spec.Limits.RequestTimeout
	patience := max(minCopyPatience, timeout/copyPatienceShare)
	if patience >= timeout || !exchange.TakesStream.In(req.Header) {
		return a.Do(req)
	}
	answer, err := a.clientFor(req).do(req, time.Now().Add(patience))
	if errors.Is(err, ErrTimeout) {
		err = fmt.Errorf("%w, and may be waiting for a write: %w", err, ErrEndless)
	}
	return answer, err
}

// Open is Do, but if req has [exchange.TakesStream], it returns an answer that is a stream
// once that is known. Those bytes come straight from the app, and must not leave before a cut (I2).
// If ctx ends before Open returns, the app is hung up on.
func (a *App) Open(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	deadline := a.deadline(req)
	return a.clientFor(req).open(ctx, req, deadline, exchange.TakesStream.In(req.Header))
}

// OpenWrite is Open for a write. It calls connected once the app's listen queue has taken the
// connection, and before any byte is sent. If that fails, so does OpenWrite, with [ErrNotSent].
func (a *App) OpenWrite(req *exchange.Request, connected func() error) (*exchange.Answer, error) {
	return a.clientFor(req).write(req, req.Timeout(a.spec.Limits.RequestTimeout), connected)
}

// ErrNeverHealthy is wrapped by the failure of a start that has used up its time.
var ErrNeverHealthy = errors.New("the app was not healthy")

// busyCPUs is far more than it takes to fail probes.
const busyCPUs = 0.25

// LateStart is such a failure. The app runs on, so its caller may wait again.
type LateStart struct {
	error
	// WasBusy says that it has used the processor as work does, and KeptExiting that it is being started anew.
	WasBusy, KeptExiting bool
}

func (e *LateStart) Unwrap() error { return e.error }

// lateStart takes what the app had used when the wait began.
func (a *App) lateStart(last error, usedBefore time.Duration) error {
	timeout, cpus := a.spec.Limits.StartTimeout, busyCPUs
	if limit := a.spec.Resources.CPUs; limit > 0 {
		cpus = min(cpus, limit/2)
	}
	exit := a.Retried()
	if exit != nil {
		last = fmt.Errorf("%w each time that it was started", exit)
	} else if others := a.otherPorts(); len(others) > 0 {
		last = fmt.Errorf("%w; it listens on the ports %v instead", last, others)
	}
	return &LateStart{
		error:   fmt.Errorf("%w within %v: %w", ErrNeverHealthy, timeout, last),
		WasBusy: (a.Usage().CPU - usedBefore).Seconds() >= cpus*timeout.Seconds(), KeptExiting: exit != nil,
	}
}

// WaitHealthy returns nil once the app is ready for requests, and an error if it
// exits first or takes longer than its spec allows. Until then an app with sidecars is started again if it exits.
func (a *App) WaitHealthy(ctx context.Context) error {
	err := a.waitHealthy(ctx)
	if err != nil && ctx.Err() == nil {
		a.exits.noteFailedStart()
	}
	return err
}

func (a *App) waitHealthy(ctx context.Context) error {
	deadline, used := time.Now().Add(a.spec.Limits.StartTimeout), a.Usage().CPU
	// Close would interrupt a probe, but the caller is still waiting here.
	defer context.AfterFunc(ctx, func() { _ = a.Kill() })()
	search := portSearch{app: a, lookedAt: time.Now()}
	for interval := cmp.Or(a.firstProbe, firstProbeInterval); ; interval = min(interval+interval/8, maxProbeInterval) {
		err := a.probe(ctx)
		if settle := min(a.exits.settleTime(), a.longestSettling()); err == nil && a.SteadyFor() < settle {
			err = fmt.Errorf("its containers have not all run for %v, within which one has been exiting", settle)
		}
		if err == nil {
			err = a.ReadyAfter(a.proof)
		}
		if err == nil {
			err = a.probeForwarded(ctx)
		}
		if err == nil {
			err = a.probePorts(ctx)
		}
		if err == nil {
			a.EndStart()
			a.beginWork()
			a.healthy.Store(true)
			return nil
		}
		if a.protocol.isFinal(err) {
			return err
		}
		if err := search.mistake(); err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return a.lateStart(err, used)
		}
		select {
		case <-time.After(interval):
		case <-a.Done():
			return fmt.Errorf("the app ended before it was healthy: %w", a.Err())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (a *App) longestSettling() time.Duration { return a.spec.Limits.StartTimeout / 2 }

func (a *App) probe(ctx context.Context) error {
	if err := a.Awaited(); err != nil {
		return err
	}
	if !a.spec.ServesHTTP() {
		return a.probeOnce(ctx, a.spec.AppPort())
	}
	if a.spec.Health == "" {
		if err := probePort(ctx, a.spec.Port, a.client); err != nil {
			return err
		}
		return a.protocol.probe()
	}
	status, err := a.ask(http.MethodGet, a.spec.Health, probeTimeout)
	if err == nil && status >= http.StatusBadRequest {
		err = fmt.Errorf("status %d", status)
	}
	if err != nil {
		return fmt.Errorf("GET %s on port %d: %w", a.spec.Health, a.spec.Port, err)
	}
	return nil
}

// probeForwarded returns an error until every port that the spec forwards to is open.
func (a *App) probeForwarded(ctx context.Context) error {
	for _, rule := range a.spec.Forward {
		if err := probePort(ctx, rule.Port, a.clients[rule.Port]); err != nil {
			return err
		}
	}
	return nil
}

func probePort(ctx context.Context, port int, c *client) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := c.dial(ctx)
	if err != nil {
		return fmt.Errorf("nothing accepts connections on port %d: %w", port, err)
	}
	return conn.Close()
}

// Responsive reports whether the app still answers at all, with whatever status, and is not ending.
func (a *App) Responsive() bool {
	method, uri := http.MethodGet, a.spec.Health
	if uri == "" {
		method, uri = http.MethodOptions, "*"
	}
	_, err := a.ask(method, uri, probeTimeout)
	return !errors.Is(err, ErrTimeout) && !errors.Is(err, ErrNotSent) && !a.Ending()
}

// Healthy asks `health` once, which the spec must have.
func (a *App) Healthy(within time.Duration) bool {
	status, err := a.ask(http.MethodGet, a.spec.Health, within)
	return err == nil && status < http.StatusBadRequest
}

// CheckUp is how `health` has responded.
type CheckUp struct {
	// Status is zero if it has not.
	Status int
	// IsLate says that it was awaited for long, and WasWorking that the app used the processor meanwhile.
	IsLate, WasWorking bool
}

// CheckUp is [App.Healthy], with the details.
func (a *App) CheckUp(within time.Duration) CheckUp {
	began, used := time.Now(), a.Usage().CPU
	status, err := a.ask(http.MethodGet, a.spec.Health, within)
	if took := time.Since(began); err != nil && took >= within/2 {
		return CheckUp{IsLate: true, WasWorking: (a.Usage().CPU - used).Seconds() >= workingCPUs*took.Seconds()}
	}
	return CheckUp{Status: status}
}

func (a *App) ask(method, uri string, within time.Duration) (status int, err error) {
	answer, err := a.client.do(&exchange.Request{Method: method, URI: uri, Host: "localhost"}, time.Now().Add(within))
	if err != nil {
		return 0, err
	}
	answer.Body.Close()
	return answer.Status, nil
}

// Close kills the container, and returns when it is dead.
func (a *App) Close() error {
	if a.healthy.Swap(false) && len(a.spec.Sidecars) > 0 {
		a.exits.note(a.Err(), a.SteadyFor(), a.longestSettling())
	}
	for _, client := range a.clients {
		defer client.close()
	}
	for _, output := range a.outputs {
		defer output.flush()
	}
	return a.Container.Close()
}
