package diskspace

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

func TestRetainedCopiesGoAfterADayOrOldestFirst(t *testing.T) {
	s := &RetainedCopies{Disk: disk.OS{}, Dir: filepath.Join(t.TempDir(), "spares"), keptAt: map[string]time.Time{}}
	service := func(name string) id.Service { return id.Service{Name: name, Incarnation: 1} }
	for name, age := range map[string]time.Duration{"new": 0, "old": time.Hour, "expired": retainFor} {
		if err := s.Keep(service(name), t.TempDir()); err != nil {
			t.Fatal(err)
		}
		s.keptAt[service(name).String()] = time.Now().Add(-age)
	}
	var asked []string
	err := s.Sweep(func(spare id.Service) bool {
		asked = append(asked, spare.Name)
		return len(asked) == 1
	})
	if left, _ := os.ReadDir(s.Dir); err != nil || !slices.Equal(asked, []string{"old", "new"}) || len(left) != 1 {
		t.Fatalf("asked about %v, and left %v (%v)", asked, left, err)
	}

	volumeDir, unmarked := filepath.Join(t.TempDir(), "volume"), errors.New("the mark could not be written")
	if err := s.Take(service("new"), volumeDir, func() error { return unmarked }); !errors.Is(err, unmarked) || disk.Exists(volumeDir) {
		t.Errorf("a spare came back without being distrusted (%v)", err)
	}
	if err := s.Take(service("new"), volumeDir, func() error { return nil }); err != nil || !disk.Exists(volumeDir) {
		t.Errorf("a spare did not come back (%v)", err)
	}
}
