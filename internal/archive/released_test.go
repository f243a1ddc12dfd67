package archive_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// recorded is a line of a moments.jsonl.
type recorded struct {
	Service, When, Lines string
	At                   time.Time
	Provable             bool
}

func TestWhatRealClustersArchivedIsRestoredOrRefused(t *testing.T) {
	for _, name := range []string{"60fc4d91", "upgraded"} {
		t.Run(name, func(t *testing.T) {
			read := func(file string) []byte { return testkit.Must(os.ReadFile(filepath.Join("testdata", name, file))) }
			in := archive.Archive{
				Store: backup.Directory(filepath.Join("testdata", name, "store")),
				Key:   testkit.Must(archive.ParseKey(string(read("key")))),
			}
			for line := range bytes.Lines(read("moments.jsonl")) {
				var want recorded
				testkit.Check(t, json.Unmarshal(line, &want))
				got, err := linesAt(t.Context(), in, want.Service, want.At)
				if refusal, ok := errors.AsType[*archive.Unproven](err); ok && !want.Provable {
					testkit.Must(linesAt(t.Context(), in, want.Service, refusal.Before))
				} else if got != want.Lines || err != nil {
					t.Errorf("%+v gives %q: %v", want, got, err)
				}
			}
			survey := testkit.Must(in.Survey(t.Context(), "shop"))
			testkit.Check(t, survey.Judge(t.Context(), archive.Owner{}, survey.Spans[0].From))
			testkit.Check(t, survey.Verify(t.Context(), func(int) {}))
			if !survey.IsWhole() || len(survey.Gaps) != 1 {
				t.Errorf("one restart by the old program left a gap, but the survey has %v and %v", survey.Damage, survey.Gaps)
			}
		})
	}
}

// linesAt rebuilds a moment as another cluster would, and checks its image.
func linesAt(ctx context.Context, in archive.Archive, name string, at time.Time) (string, error) {
	unknown := catalog.Service{ID: id.Service{Name: name}, State: catalog.Deleted}
	origin := testkit.Must(new(restore.Restorer).Find(ctx, unknown))
	origin.Archive = in
	m, err := origin.At(ctx, at, false)
	if err != nil {
		return "", err
	}
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	if err := m.Plan.Rebuild(ctx, v, func(int) {}); err != nil {
		return "", err
	}
	view, text := v.View(), make([]byte, 1000)
	defer view.Close()
	text = text[:testkit.Must(view.ReadAt(testkit.Must(view.Lookup(volume.RootInode, "lines")).Inode, text, 0))]
	checkImage := func(pack io.Reader) error { return image.CheckPack(pack, m.Code.ImageDigest) }
	return strings.Join(strings.Fields(string(text)), " "), m.ReadImage(ctx, checkImage)
}
