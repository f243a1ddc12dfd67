package deployjobs_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// releases returns a function that gives one volume's record to a release, whose jobs are "name image command".
func releases(t *testing.T) func(jobs ...string) *deployjobs.Record {
	v := testkit.Must(volume.Create(disk.OS{}, filepath.Join(t.TempDir(), "volume"), volume.Options{}))
	t.Cleanup(func() { testkit.Check(t, v.Close()) })
	head := testkit.Must(v.Head())
	return func(jobs ...string) *deployjobs.Record {
		var s spec.Spec
		img := &image.Image{Sidecars: map[string]*image.Image{}}
		for _, job := range jobs {
			words := strings.Fields(job)
			s.Sidecars = append(s.Sidecars, spec.Sidecar{Name: words[0], Command: words[2:], AtDeploy: true})
			img.Sidecars[words[0]] = &image.Image{Digest: words[1]}
		}
		return deployjobs.In(head, s, img)
	}
}

func expectDue(t *testing.T, r *deployjobs.Record, want string) {
	t.Helper()
	if got := strings.Join(testkit.Must(r.Due()), " "); got != want {
		t.Errorf("these are due: %q, want %q", got, want)
	}
}

func TestAJobIsDueOnceForEachImageAndCommand(t *testing.T) {
	release := releases(t)
	first := release("migrate v1 /migrate", "seed v1 /seed")
	expectDue(t, first, "migrate seed")
	testkit.Check(t, first.Finish("migrate"))
	expectDue(t, first, "seed")
	testkit.Check(t, first.Finish("seed"))
	expectDue(t, first, "")

	expectDue(t, release("renamed v1 /seed"), "")
	expectDue(t, release("seed v1 /seed --more"), "seed")
	second := release("migrate v2 /migrate")
	expectDue(t, second, "migrate")
	testkit.Check(t, second.Finish("migrate"))
	expectDue(t, first, "") // as after a rollback
	if second.Finish("seed") == nil {
		t.Error("a job that the spec lacks was recorded")
	}
}

func TestOneOfTwinsDoesNotFinishForTheOther(t *testing.T) {
	twins := releases(t)("a v1 /run", "b v1 /run")
	testkit.Check(t, twins.Finish("a"))
	expectDue(t, twins, "b")
	testkit.Check(t, twins.Finish("b"))
	expectDue(t, twins, "")
}

func TestNoNumberOfMigrationsPushesOutASeed(t *testing.T) {
	release := releases(t)
	testkit.Check(t, release("seed v0 /seed").Finish("seed"))
	for n := range 1100 {
		testkit.Check(t, release("seed v0 /seed", fmt.Sprintf("migrate v%d /migrate", n)).Finish("migrate"))
	}
	expectDue(t, release("seed v0 /seed"), "")
}
