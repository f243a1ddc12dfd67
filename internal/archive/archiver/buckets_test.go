package archiver

// The archive in S3 servers on the loopback, which differ from Amazon's usual buckets as other stores do.

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/backup/backuptest"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// storeVariable has every rig use a bucket, which is "ordered" or "shuffled".
const storeVariable = "DRIFTWELL_TEST_BUCKET"

func bucketAt(url string) backup.Store {
	return testkit.Must(backup.Bucket(backuptest.Bucket,
		backup.Server{Endpoint: url, Region: "us-east-1", KeyID: "id", SecretKey: "secret"}))
}

// storeIn returns a store whose objects are the files in dir.
func storeIn(t *testing.T, dir string) backup.Store {
	server := &backuptest.Server{Dir: dir}
	switch os.Getenv(storeVariable) {
	case "":
		return backup.Directory(dir)
	case "shuffled":
		server.OrderSeed.Store(1)
		server.PageKeys, server.MissingIs404 = 20, true
	}
	return bucketAt(server.Start(t))
}

func TestEveryOtherTestPassesInABucket(t *testing.T) {
	for _, kind := range []string{"ordered", "shuffled"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=20m", "-test.skip", "Bucket")
			run.Env = append(os.Environ(), storeVariable+"="+kind)
			if output, err := run.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}

func newRigIn(t *testing.T, server *backuptest.Server) *rig {
	r := newRig(t)
	server.Dir = r.dir
	r.store.Store = bucketAt(server.Start(t))
	return r
}

// threeLives makes a history with two restores in place, and returns the moments since the first of them.
// The first incarnation is two hours older.
func (r *rig) threeLives() (recent []moment) {
	for life := range 3 {
		a := r.found()
		for range 3 {
			recent = append(recent, r.shipped(a)...)
		}
		r.settle(a)
		if life < 2 {
			r.retire(a)
			r.reincarnate(true)
		}
		if life == 0 {
			recent = nil
			r.wall.Add(int64(2 * time.Hour))
			r.must(filepath.WalkDir(r.dir, func(path string, _ fs.DirEntry, err error) error {
				return errors.Join(err, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
			}))
		}
	}
	r.stopAll()
	return recent
}

func TestABucketThatListsOutOfOrderGivesANewClusterTheRightState(t *testing.T) {
	server := &backuptest.Server{PageKeys: 2}
	r := newRigIn(t, server)
	recent := r.threeLives()
	r.record = catalog.Service{ID: id.Service{Name: "shop"}, State: catalog.Deleted}
	for seed := range int64(20) {
		server.OrderSeed.Store(seed)
		text, err := r.restoreDeleted(func(o *restore.Origin) (*restore.Moment, error) {
			m, _, err := o.Now(t.Context(), r.now(), false)
			return m, err
		})
		if want := recent[len(recent)-1].text; text != want {
			t.Errorf("in the order %d, the state %s was restored as %q: %v", seed, want, text, err)
		}
		r.expect(recent[seed%int64(len(recent))])
	}
}

func TestABucketThatListsOutOfOrderLosesNothingWithinKeep(t *testing.T) {
	server := new(backuptest.Server)
	r := newRigIn(t, server)
	recent := r.threeLives()
	for seed := range int64(60) {
		server.OrderSeed.Store(seed + 1)
		r.must(r.archive.Prune(t.Context(), archive.OwnerOf(r.record), time.Hour, r.now()))
	}
	server.OrderSeed.Store(0)
	r.expect(recent...)
}

func TestAnErasureGoesOnInABucketThatDeniesMissingKeys(t *testing.T) {
	var wasLost atomic.Bool
	r := newRigIn(t, &backuptest.Server{MissingIs404: true, LosesRemoval: func(key string) bool {
		return strings.Contains(key, "/uses/") && !wasLost.Swap(true)
	}})
	r.retire(r.lead())
	_ = r.archive.Erase(t.Context(), archive.OwnerOf(r.record)) // It meets the lost response.
	r.must(r.archive.Erase(t.Context(), archive.OwnerOf(r.record)))
	if left := testkit.Must(os.ReadDir(r.dir)); len(left) > 0 || !wasLost.Load() {
		t.Errorf("%v is left", left)
	}
}

// versionedRig has a bucket that keeps versions. It refuses the requests that have one of the parameters.
func versionedRig(t *testing.T, forbidden ...string) (_ *rig, versions func() []string) {
	r, backend := newRig(t), s3mem.New()
	r.must(backend.CreateBucket("backups"))
	r.must(backend.SetVersioningConfiguration("backups", gofakes3.VersioningConfiguration{Status: "Enabled"}))
	usual := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		for _, parameter := range forbidden {
			if request.URL.Query().Has(parameter) {
				w.WriteHeader(http.StatusForbidden)
				return
			}
		}
		usual.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	r.store.Store = bucketAt(server.URL)
	return r, func() (keys []string) {
		for _, item := range testkit.Must(backend.ListBucketVersions("backups", nil, nil)).Versions {
			if version, hasContent := item.(*gofakes3.Version); hasContent {
				keys = append(keys, version.Key)
			}
		}
		return keys
	}
}

func TestAnErasureLeavesNoVersionInAVersionedBucket(t *testing.T) {
	r, versions := versionedRig(t)
	a := r.lead()
	r.shipped(a)
	r.retire(a)
	r.must(r.archive.Erase(t.Context(), archive.OwnerOf(r.record)))
	if left := versions(); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestAnErasureSaysIfAVersionedBucketKeepsTheData(t *testing.T) {
	for _, forbidden := range [][]string{{"versionId"}, {"versions"}, {"versions", "versioning"}} {
		r, _ := versionedRig(t, forbidden...)
		r.retire(r.lead())
		r.archive.Store = r.store.Store
		for range 2 {
			if err := r.archive.Erase(t.Context(), archive.OwnerOf(r.record)); !errors.Is(err, backup.ErrRetained) {
				t.Errorf("with %v forbidden: %v", forbidden, err)
			}
		}
	}
}
