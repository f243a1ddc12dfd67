package scenario

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

const (
	serviceName = "chain"
	imageFile   = "image.tar"
	staleness   = time.Second
)

// Service says how the app is deployed.
type Service struct {
	F       int
	Level   string // at which clients mostly read
	Readers string
	// Levels get a route each, as the four of the record do.
	Levels []string
	// Routes gives the levels of further reads.
	Routes map[string]string
	// MoreReads are added to the spec's as they are.
	MoreReads []any
	// Locks makes the app guard its files with flock, as a store that processes share would.
	// Without, it has only a mutex.
	Locks bool
	// Command is the app's arguments, by default those of the server alone.
	Command []string
	KeyLife time.Duration
	// BallastMiB of random bytes are imported, so that faults can meet a copy in transit.
	BallastMiB int
	// EmptyFiles are imported, by these paths.
	EmptyFiles []string
	// InLayer is set if some of the store's files may be outside the spec's `state`.
	InLayer bool
	// KeepAlive says that connections to the app may be used again.
	KeepAlive bool
	// MayLoseReaders is set if the app does something after which Driftwell may rightly send all reads to the primary.
	// Readers must still answer before that.
	MayLoseReaders bool
	// Tenant, if set, owns the service, which then runs in a user namespace.
	Tenant string
	// Env is added to the app's environment.
	Env map[string]string
	// More is added to the spec, and overrules it. A nil value removes its key.
	More map[string]any
}

func (s Service) keyLife() time.Duration { return cmp.Or(s.KeyLife, 24*time.Hour) }

func (s Service) spec(release int, bad bool) map[string]any {
	env := map[string]string{"RELEASE": strconv.Itoa(release)}
	maps.Copy(env, s.Env)
	if s.Locks {
		env["LOCKS"] = "1"
	}
	if bad {
		env["BAD"] = "1"
	}
	reads := []any{"GET /", map[string]string{"match": "GET /log", "consistency": record.Linearizable}}
	for _, level := range append([]string{record.Linearizable, record.Session, record.Bounded, record.Eventual}, s.Levels...) {
		reads = append(reads, map[string]string{"match": "GET /read/" + level, "consistency": level})
	}
	for _, match := range slices.Sorted(maps.Keys(s.Routes)) { // Another order would be a change of routes.
		reads = append(reads, map[string]string{"match": match, "consistency": s.Routes[match]})
	}
	reads = append(reads, s.MoreReads...)
	writes := []any{"GET /socket", "GET /order"}
	for _, when := range []string{"always", "fallback"} {
		writes = append(writes, map[string]string{"match": "POST /queue/" + when, "consistency": record.Eventual, "queue": when})
	}
	if s.Command == nil {
		s.Command = []string{"serve", "8080"}
	}
	spec := map[string]any{
		"name": serviceName, "image": "./" + imageFile, "command": append([]string{"/app"}, s.Command...), "env": env,
		"port": 8080, "health": "/healthz", "state": "/data", "f": s.F, "placement": "manual",
		"consistency": s.Level, "readers": cmp.Or(s.Readers, "none"), "staleness": staleness.String(), "reads": reads, "writes": writes,
		"limits": map[string]string{"request_timeout": "10s", "body": "16MiB"},
	}
	if s.KeyLife != 0 {
		life := fmt.Sprintf("%.0fs", s.KeyLife.Seconds())
		spec["idempotency"] = map[string]string{"keys": life, "answers": life}
	}
	if s.KeepAlive {
		spec["keep_alive"] = true
	}
	maps.Copy(spec, s.More)
	maps.DeleteFunc(spec, func(_ string, value any) bool { return value == nil })
	if sidecars, ok := spec["sidecars"].(map[string]map[string]any); ok {
		for _, sidecar := range sidecars {
			sidecar["env"] = env
		}
	}
	return spec
}

// Operate runs a command that changes the service, and records it. It is safe beside a fault.
func (s *Stage) Operate(args ...string) error { return s.operate(0, args...) }

func (s *Stage) operate(release int, args ...string) error {
	op := record.Operation{Args: args, Release: release, Start: s.recorder.Now()}
	result := s.Run(args...)
	op.End, op.Exit, op.Said = s.recorder.Now(), result.Exit, result.Stderr
	s.recorder.With(func(r *record.Record) { r.Operations = append(r.Operations, op) })
	s.Logf("%s: %v, after %.1fs", strings.ReplaceAll(strings.Join(args, " "), s.setting.Dir, "."), cmp.Or(result.Err(), errors.New("done")), (op.End - op.Start).Seconds())
	s.Claim(commandsEnd, result.Exit != cluster.Killed, "%v: %s", args, result.Stderr)
	return result.Err()
}

func (s *Stage) lastOperation() (op record.Operation) {
	s.recorder.With(func(r *record.Record) { op = r.Operations[len(r.Operations)-1] })
	return op
}

func (s *Stage) deploy(bad bool, flags ...string) error {
	s.release++
	spec := s.path(fmt.Sprintf("release-%d.yaml", s.release))
	if err := cluster.WriteJSON(spec, s.Service.spec(s.release, bad)); err != nil {
		return err
	}
	return s.operate(s.release, append([]string{"deploy", spec}, flags...)...)
}

// specFile writes the spec of the present release, with more keys, for a command that is not recorded as a deploy.
func (s *Stage) specFile(more map[string]any) string {
	spec, file := s.Service.spec(s.release, false), s.path("spec-"+rand.Text()+".yaml")
	maps.Copy(spec, more)
	s.Must(cluster.WriteJSON(file, spec))
	return file
}

// askOf sends a request to another service, or one that must not be recorded, and returns the attempt with the answer's body.
func (s *Stage) askOf(service, method, path, body string, nodes ...string) *record.Attempt {
	c := s.NewClient(nodes...)
	c.Patience = load.Patient
	a := c.Begin(record.Other)
	req := c.Request(a, method, path, []byte(body))
	req.Host = service
	a.Body = string(c.Fetch(a, req))
	return a
}

func (s *Stage) deployFirst() {
	// A program that does not know the key always uses connections again.
	s.Service.KeepAlive = s.Service.KeepAlive && strings.Contains(s.Run("schema").Stdout, `"keep_alive"`)
	flags := []string{"--primary", "a"}
	if s.Service.Tenant != "" {
		s.Must(s.Run("tenant", "create", s.Service.Tenant).Err())
		flags = append(flags, "--tenant", s.Service.Tenant)
	}
	if s.Service.BallastMiB > 0 || s.Service.EmptyFiles != nil {
		dir := s.path("import")
		defer os.RemoveAll(dir)
		s.Must(os.Mkdir(dir, 0o755))
		s.Must(writeNoise(filepath.Join(dir, "ballast"), int64(s.Service.BallastMiB)<<20))
		for _, name := range s.Service.EmptyFiles {
			path := filepath.Join(dir, name)
			s.Must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)))
		}
		flags = append(flags, "--import", dir)
	}
	s.Must(s.deploy(false, flags...))
	status, err := s.Status(serviceName)
	s.Claim(deploysAreTrue, status.Redundant, "the first deploy left %+v, %v", status, err)
	s.ReadersAnswer()
}

func writeNoise(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, size)
	return errors.Join(err, file.Close())
}

// Deploy makes a new release. Only one deploy may run at a time.
func (s *Stage) Deploy() error { return s.deploy(false) }

// DeployBadly tries a release that spoils the real state, and never becomes healthy.
func (s *Stage) DeployBadly() error {
	err := s.deploy(true, "--skip-rehearsal")
	s.Claim(deploysAreTrue, err != nil, "a release that exits was deployed")
	return nil
}

// Move takes the primary to a node.
func (s *Stage) Move(node string) error {
	return s.Operate("move", serviceName, "--primary", cluster.Site(node))
}

// MoveCalmly is Move where no fault is on, so that it must succeed and be true.
func (s *Stage) MoveCalmly(node string) {
	err := s.Move(node)
	status, _ := s.Status(serviceName)
	s.Claim(movesAreTrue, err == nil && cluster.Site(status.Primary.Node) == cluster.Site(node), "a move to %s: %v, and then %+v", node, err, status)
}

// AddCopies puts full copies on nodes.
func (s *Stage) AddCopies(nodes ...string) {
	for _, node := range nodes {
		s.Must(s.Operate("copy", "add", serviceName, "--site", cluster.Site(node)))
	}
}

// Exec makes a write with `driftwell exec`.
func (s *Stage) Exec() error {
	a := s.NewClient().Begin(record.Command)
	a.Write = "exec-" + a.Client
	order, _ := json.Marshal(chain.Order{Write: a.Write, PauseMillis: 200})
	result := s.Run("exec", serviceName, "--", "/app", "call", a.ID, string(order))
	if view := new(chain.View); json.Unmarshal([]byte(result.Stdout), view) == nil {
		a.View = view
	}
	s.recorder.Add(a)
	s.Logf("exec: exit %d", result.Exit)
	s.Claim(commandsEnd, result.Exit != cluster.Killed, "exec: %s", result.Stderr)
	return result.Err()
}

// Export records what `driftwell export` shows.
func (s *Stage) Export() error { return s.export(serviceName, s.NewClient().Begin(record.Export)) }

// Backup records what a backup shows, once it is restored under another name. It must have all earlier writes.
func (s *Stage) Backup() error {
	a := s.NewClient().Begin(record.Backup)
	file := s.path(a.Client + ".backup")
	defer os.Remove(file)
	if err := s.Operate("backup", serviceName, file); err != nil {
		return err
	}
	defer s.Run("delete", a.Client, "--yes", "--force")
	if err := s.Operate("restore", file, "--name", a.Client); err != nil {
		return err
	}
	return s.export(a.Client, a)
}

// export ends the attempt with a service's files. Like a crash, they may hold half of a write, which is left out.
func (s *Stage) export(service string, a *record.Attempt) error {
	dir := s.path("export-" + a.Client)
	defer os.RemoveAll(dir)
	defer os.RemoveAll(dir + layersSuffix)
	if err := s.Operate("export", service, dir); err != nil {
		return err
	}
	state := dir
	if sidecars, _ := s.Service.More["sidecars"].(map[string]map[string]any); sidecars["db"] != nil {
		state = filepath.Join(dir, "sidecars", "db", "data")
	}
	a.View = &chain.View{}
	head, _ := os.ReadFile(filepath.Join(state, "head"))
	if s.Service.Env["SPLIT"] != "" {
		state = filepath.Join(state, "..", "journal")
	}
	log, _ := os.ReadFile(filepath.Join(state, "log"))
	if s.Service.InLayer {
		head, log = s.Service.exportedStore(dir)
	}
	_, err := fmt.Sscan(string(head), &a.View.Length, &a.View.Hash)
	if extra := len(log) - a.View.Length*chain.EntrySize; err != nil || extra != 0 && extra != chain.EntrySize {
		a.View.Damage = fmt.Sprintf("the export has a log of %d bytes, and the head %q", len(log), head)
	}
	if s.Service.Env["ATTRIBUTE"] != "" {
		count, err := chain.CountAttribute(filepath.Join(state, "count"))
		if err != nil || count < a.View.Length || count > len(log)/chain.EntrySize {
			a.View.Damage = fmt.Sprintf("the export's attribute counts %d (%v), beside the head %q", count, err, head)
		}
	}
	s.recorder.Add(a)
	return nil
}
