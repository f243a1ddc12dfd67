package rig

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
)

// Spec is a service's driftwell.yaml. Its image is an [images.App] or a path, and its sidecars are a map[string]Spec.
type Spec map[string]any

// Quaystall returns a spec for the example app, at the default level and with snapshot readers.
// It stays where it is put, unless "placement" is changed to "auto".
func Quaystall() Spec {
	return Spec{
		"name": "quaystall", "image": images.Quaystall, "port": 8080, "state": "/data",
		"health": "/healthz", "reads": []any{"GET /"}, "readers": "snapshot", "placement": "manual",
		"disposable": []string{"quaystall.db-shm", "market.db-shm"}, // the second is for the test apps
	}
}

// Hostile returns a spec for the test app with that store, and named after it.
func Hostile(store string) Spec {
	return Quaystall().With(Spec{"name": store, "image": images.Hostile, "command": []string{"/hostile", store}})
}

// With returns a copy of s with some fields replaced.
func (s Spec) With(changes Spec) Spec {
	s = maps.Clone(s)
	maps.Copy(s, changes)
	return s
}

// archive builds the spec's image if need be, and returns its path.
func (c *Cluster) archive(spec Spec) string {
	c.T.Helper()
	app, ok := spec["image"].(images.App)
	if !ok {
		return spec["image"].(string)
	}
	path, err := app.Archive(c.T.Context())
	c.Must(err)
	return path
}

// WriteSpec builds the spec's image and returns the path of its file.
func (c *Cluster) WriteSpec(spec Spec) string {
	c.T.Helper()
	spec = spec.With(Spec{"image": c.archive(spec)})
	if declared, ok := spec["sidecars"].(map[string]Spec); ok {
		built := map[string]Spec{}
		for name, sidecar := range declared {
			built[name] = sidecar.With(Spec{"image": c.archive(sidecar)})
		}
		spec["sidecars"] = built
	}
	text, err := yaml.Marshal(map[string]any(spec))
	c.Must(err)
	path := filepath.Join(c.T.TempDir(), "driftwell.yaml")
	c.Must(os.WriteFile(path, text, 0o600))
	return path
}

// Service is a deployed service.
type Service struct {
	Cluster *Cluster
	Name    string
	Spec    Spec
}

// Deploy deploys spec, with any further flags of that command.
func (c *Cluster) Deploy(spec Spec, flags ...string) *Service {
	c.T.Helper()
	c.Run(append([]string{"deploy", c.WriteSpec(spec)}, flags...)...)
	return &Service{Cluster: c, Name: spec["name"].(string), Spec: spec}
}

// Await waits for a status that is as wanted, and returns it.
func (s *Service) Await(what string, wanted func(status.Service) bool) (reported status.Service) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually(what, func() error {
		reported = status.Service{}
		if err := s.Cluster.TryJSON(&reported, "status", s.Name); err != nil || wanted(reported) {
			return err
		}
		return fmt.Errorf("the status is %+v", reported)
	})
	return reported
}

// Primary waits for the service to have a primary, and returns its node.
func (s *Service) Primary() string {
	s.Cluster.T.Helper()
	return string(s.Await("a primary", func(status status.Service) bool { return status.Primary.Node != "" }).Primary.Node)
}

// AwaitRedundant waits until the service could lose f members, and no member is missing or copying.
func (s *Service) AwaitRedundant() status.Service {
	s.Cluster.T.Helper()
	return s.Await("full redundancy", func(reported status.Service) bool {
		for _, m := range reported.Members {
			if !m.Up || m.Role == status.RoleCopying {
				return false
			}
		}
		return reported.Redundant && reported.Problem == ""
	})
}

// Verify waits for full redundancy, and then demands identical copies.
func (s *Service) Verify() {
	s.Cluster.T.Helper()
	s.AwaitRedundant()
	s.Cluster.Run("verify", s.Name)
}

// Gateways lists every node's gateway.
func (c *Cluster) Gateways() (gateways []load.Gateway) {
	for _, node := range c.Nodes() {
		gateways = append(gateways, load.Gateway{Site: node.Site, URL: node.Gateway})
	}
	return gateways
}

// Load is a load run against a service.
type Load struct {
	*load.Run
	service *Service
	streams int
	// Path is where the record is saved.
	Path string
}

// Load starts clients at every gateway. It fills in what config leaves out about the service.
func (s *Service) Load(config load.Config) *Load {
	c := s.Cluster
	c.T.Helper()
	config.Host, config.Path = s.Name, filepath.Join(c.T.TempDir(), s.Name+".record")
	if level, ok := s.Spec["consistency"].(string); ok && config.Level == "" {
		config.Level = level
	}
	if bound, ok := s.Spec["staleness"].(string); ok && config.Staleness == 0 {
		var err error
		config.Staleness, err = time.ParseDuration(bound)
		c.Must(err)
	}
	if config.Gateways == nil {
		config.Gateways = c.Gateways()
	}
	if config.Mix.Queued > 0 {
		config.Queue = s.Queue
	}
	run, err := load.Start(c.T.Context(), config)
	c.Must(err)
	c.T.Cleanup(func() { c.Keep(config.Path) })
	return &Load{Run: run, service: s, streams: config.Streams.Sockets + config.Streams.Events, Path: config.Path}
}

// Writes waits for n more writes to succeed.
func (l *Load) Writes(n int64) {
	c := l.service.Cluster
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), Patience)
	defer cancel()
	if err := l.AwaitWrites(ctx, n); err != nil {
		status, _ := c.Try("status", l.service.Name)
		c.T.Fatalf("waiting for %d writes: %v\n%s", n, err, status)
	}
}

// Accepts waits for n more queued writes to get a 202.
func (l *Load) Accepts(n int) {
	l.service.Cluster.T.Helper()
	l.awaitCount("queued writes to be accepted", l.Accepted, l.Accepted()+n)
}

// AwaitStreams waits until every client that keeps a stream has one open.
func (l *Load) AwaitStreams() {
	l.service.Cluster.T.Helper()
	l.awaitCount("streams to open", l.OpenStreams, l.streams)
}

func (l *Load) awaitCount(what string, count func() int, goal int) {
	l.service.Cluster.T.Helper()
	l.service.Cluster.Eventually(what, func() error {
		if n := count(); n < goal {
			return fmt.Errorf("there are %d of %d", n, goal)
		}
		return nil
	})
}

// Check ends the run, and fails the test if its record shows a broken promise.
func (l *Load) Check(options check.Options) *check.Report {
	c := l.service.Cluster
	c.T.Helper()
	c.Must(l.Finish())
	report, err := check.File(c.T.Context(), l.Path, options)
	c.Must(err)
	c.Must(report.Err())
	return report
}

// Record reads back the record of a run that has ended.
func (l *Load) Record() *load.Record {
	c := l.service.Cluster
	c.T.Helper()
	record, err := load.ReadFile(l.Path)
	c.Must(err)
	return record
}
