package scenario

import (
	"archive/tar"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

const layersSuffix = ".driftwell-layers"

var (
	imageIsRefused = Promise{"a new image is refused while it would leave data behind", 83}
	jobRunsOnce    = Promise{"a deploy's job runs once for each release that serves, and a failed one undoes it", 300}
)

func layerScenarios() []Scenario {
	stateless := map[string]any{"state": nil}
	whole := Service{F: 1, Level: record.Session, Readers: "snapshot", InLayer: true, More: stateless,
		Env: map[string]string{"MEANS": "1"}}
	split := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, InLayer: true, Tenant: "ada",
		Env: map[string]string{"SPLIT": "1", "KEEP_OPEN": "1"}}
	moving := Service{F: 1, Level: record.Session, Readers: "snapshot", InLayer: true, More: stateless,
		Env: map[string]string{"SPLIT": "1"}}
	storm := func(s *Stage) {
		s.Bustle()
		s.Storm(func() {})
	}
	return []Scenario{
		{Name: "storm-layer", Nodes: 4, Service: whole, Play: func(s *Stage) { s.Murmur(); s.Storm(func() {}) },
			About: "every fault, at a service that has no state, and stores by ten means"},
		{Name: "storm-layer-split", Nodes: 4, Service: split, Play: storm, NodeEnv: []string{"DRIFTWELL_WRITE_LOG=always"},
			About: "every fault, at a tenant's service with half of each write outside the state, and live readers"},
		{Name: "layer-to-state", Nodes: 4, Service: moving, Play: layerToState,
			About: "deploys move the store's directories into the state, and the power fails during each deploy"},
		{Name: "storm-migrations", Nodes: 4, Service: Service{F: 1, Level: record.Session, Readers: "snapshot"},
			About: "every fault, with releases that each bring a job with at_deploy", Play: stormOfMigrations},
	}
}

// exportedStore finds the store's head and log in an export, whichever of their directories are in the state.
func (s Service) exportedStore(dir string) (head, log []byte) {
	find := func(name string) []byte {
		for _, inState := range []string{path.Base(name), name, "app/" + name} {
			if data, err := os.ReadFile(filepath.Join(dir, inState)); err == nil {
				return data
			}
		}
		beside, _ := filepath.Glob(dir + layersSuffix + "/_app/*.tar")
		within, _ := filepath.Glob(dir + "/" + layersSuffix + "/_app/*.tar")
		if layers := append(beside, within...); len(layers) == 1 {
			return fileOfLayer(layers[0], name)
		}
		return nil
	}
	if s.Env["SPLIT"] != "" {
		return find("data/head"), find("journal/log")
	}
	return find("data/head"), find("data/log")
}

func fileOfLayer(layer, name string) []byte {
	file, err := os.Open(layer)
	if err != nil {
		return nil
	}
	defer file.Close()
	for entries := tar.NewReader(file); ; {
		entry, err := entries.Next()
		switch {
		case err != nil:
			return nil
		case path.Clean(entry.Name) != name:
		case entry.Typeflag == tar.TypeLink:
			return fileOfLayer(layer, path.Clean(entry.Linkname))
		default:
			data, _ := io.ReadAll(entries)
			return data
		}
	}
}

// layerToState first moves one directory with the image that it has, and then the other with a new image.
func layerToState(s *Stage) {
	const newImage = "new-image.tar"
	s.Must(cluster.WriteImage(s.path(newImage), s.setting.App, cluster.File{Name: "version", Data: []byte("2")}))
	s.Bustle()
	s.Wait(2 * time.Second)
	s.Service.More = map[string]any{"state": nil, "image": "./" + newImage}
	err := s.Deploy()
	s.Claim(imageIsRefused, err != nil && strings.Contains(err.Error(), "/data/"), "the deploy said %v", err)

	for _, next := range []map[string]any{
		{"state": []string{"/data"}},
		{"state": []string{"/data", "/journal"}, "image": "./" + newImage},
	} {
		s.Service.More = next
		s.Must(s.DeployBadly())
		trial := s.lastOperation() // It shows how long a deploy takes here.
		for range 3 {
			victims, done := s.Names(), make(chan struct{})
			if s.Rand.IntN(3) > 0 {
				victims = []string{s.Primary()}
			}
			go func() { defer close(done); _ = s.Deploy() }() // It may fail. The rules judge what it says.
			s.Wait(s.Between(0, trial.End-trial.Start+time.Second))
			s.Bounce("power-off", victims...)
			<-done
			s.Recover()
		}
		if !s.Await(deploysAreTrue, recoveryBound, s.Deploy) {
			panic(ended{})
		}
	}
	s.Strike("wipe", s.Primary())
}

func stormOfMigrations(s *Stage) {
	s.Murmur()
	jobOf := map[int]string{} // by release
	// deploying gives the next release a new job, or leaves it the last one's.
	deploying := func(deploy func() error, isNew bool) func() error {
		return func() error {
			jobOf[s.release+1] = jobOf[s.release]
			if isNew {
				jobOf[s.release+1] = fmt.Sprint("job-", s.release+1)
			}
			s.Service.More = map[string]any{"sidecars": map[string]map[string]any{"migrate": {
				"image": "./" + imageFile, "command": []string{"/app", "migrate", jobOf[s.release+1]},
				"shares": []string{"/data"}, "run": "once", "at_deploy": true,
			}}}
			return deploy()
		}
	}
	s.Must(deploying(s.Deploy, true)())
	for release := range 2 { // The storm begins with two deploys of its own.
		jobOf[s.release+1+release] = jobOf[s.release]
	}
	s.operation = func(victims []string) func() error {
		return []func() error{
			deploying(s.Deploy, true), deploying(s.Deploy, true), deploying(s.Deploy, false), deploying(s.DeployBadly, true),
			func() error { return s.Move(victims[0]) },
		}[s.Rand.IntN(5)]
	}
	s.Storm(func() {})
	s.Recover()
	s.Stop()

	runs := map[string]int{}
	for job := range strings.FieldsSeq(string(s.exported(serviceName, chain.MigrationsFile))) {
		runs[job]++
	}
	mustHaveRun, mayHaveRun := map[string]bool{}, map[string]bool{}
	s.recorder.With(func(r *record.Record) {
		for _, op := range r.Operations {
			job, hasFailed := jobOf[op.Release], op.Exit == 1 || op.Exit == 2
			mustHaveRun[job], mayHaveRun[job] = mustHaveRun[job] || op.Exit == 0, mayHaveRun[job] || !hasFailed
		}
	})
	delete(mustHaveRun, "")
	for job := range mustHaveRun {
		isRight := runs[job] == 1 && mayHaveRun[job] || runs[job] == 0 && !mustHaveRun[job]
		s.Claim(jobRunsOnce, isRight, "%s has run %d times. The releases had %v", job, runs[job], jobOf)
	}
	s.Logf("the jobs ran so often: %v", runs)
}
