package images

import (
	"archive/tar"
	"bytes"
	"debug/elf"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestArchiveHoldsAStaticProgram(t *testing.T) {
	image := testkit.Must(tarball.ImageFromPath(testkit.Must(Quaystall.Archive(t.Context())), nil))
	config := testkit.Must(image.ConfigFile()).Config
	if command := slices.Concat(config.Entrypoint, config.Cmd); !slices.Equal(command, []string{"/quaystall", "serve"}) {
		t.Errorf("the command is %q", command)
	}
	files := tar.NewReader(mutate.Extract(image))
	for testkit.Must(files.Next()).Name != "quaystall" {
	}
	for _, segment := range testkit.Must(elf.NewFile(bytes.NewReader(testkit.Must(io.ReadAll(files))))).Progs {
		if segment.Type == elf.PT_INTERP {
			t.Error("the program needs a dynamic loader")
		}
	}
}

func TestConcurrentBuildsShareOneArchive(t *testing.T) {
	var builds errgroup.Group
	archives := make([]os.FileInfo, 3)
	for i := range archives {
		builds.Go(func() error {
			path, err := Quaystall.Archive(t.Context())
			if err == nil {
				archives[i], err = os.Stat(path)
			}
			return err
		})
	}
	if err := builds.Wait(); err != nil {
		t.Fatal(err)
	}
	if !os.SameFile(archives[0], archives[1]) || !os.SameFile(archives[0], archives[2]) {
		t.Error("the archive was made again")
	}
}
