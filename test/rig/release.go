package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
)

// WithEnv returns a copy of s with some variables set. pairs are names and values in turn.
func (s Spec) WithEnv(pairs ...string) Spec {
	env := map[string]string{}
	if old, ok := s["env"].(map[string]string); ok {
		maps.Copy(env, old)
	}
	for i := 0; i < len(pairs); i += 2 {
		env[pairs[i]] = pairs[i+1]
	}
	return s.With(Spec{"env": env})
}

// Rebuilt returns a copy of spec whose image does the same, and has a new digest.
func (c *Cluster) Rebuilt(spec Spec, build string) Spec {
	c.T.Helper()
	return c.Extended(spec, map[string]string{"build": build})
}

// Extended returns a copy of spec whose image has some more files.
func (c *Cluster) Extended(spec Spec, files map[string]string) Spec {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "image.tar")
	c.Must(images.Extend(c.archive(spec), path, files))
	return spec.With(Spec{"image": path})
}

// Releases waits until none of the service's releases is pending, and returns them.
func (s *Service) Releases() (releases []admin.Release) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("the end of the deploy", func() error {
		releases = nil
		err := s.Cluster.TryJSON(&releases, "releases", s.Name)
		if err == nil && releases[len(releases)-1].State == release.Pending {
			err = fmt.Errorf("the last release is %+v", releases[len(releases)-1])
		}
		return err
	})
	return releases
}

// WatchReleases asks a hostile app at every gateway which release it is, until
// the function that it returns is called. That fails the test if any answer came
// from one release on the state of another, or from a migration that was not the
// one to commit, and returns the schemas that were seen. No two releases may
// migrate to the same schema.
func (s *Service) WatchReleases() (judge func() (schemas map[string]bool)) {
	ctx, stop := context.WithCancel(s.Cluster.T.Context())
	var watchers sync.WaitGroup
	var seen sync.Map
	for _, node := range s.Cluster.Nodes() {
		watchers.Go(func() {
			for tick := time.Tick(pollInterval / 5); ctx.Err() == nil; <-tick {
				if r, ok := askRelease(ctx, node.Gateway, s.Name); ok {
					r.Password = ""
					seen.Store(r, true)
				}
			}
		})
	}
	return func() map[string]bool {
		s.Cluster.T.Helper()
		stop()
		watchers.Wait()
		schemas := map[string]bool{}
		for key := range seen.Range {
			r := key.(apps.Release)
			if r.Code != r.State || schemas[r.Code] {
				s.Cluster.T.Errorf("a release ran on a state that is not its own: %+v", r)
			}
			schemas[r.Code] = true
		}
		return schemas
	}
}

func askRelease(ctx context.Context, gateway, service string) (r apps.Release, ok bool) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/release", nil) // the URL is well formed
	request.Host = service
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return r, false
	}
	defer answer.Body.Close()
	ok = answer.StatusCode == http.StatusOK && json.NewDecoder(answer.Body).Decode(&r) == nil
	return r, ok
}
