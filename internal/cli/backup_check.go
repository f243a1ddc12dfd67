package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// check does with a backup what a restore would, by the same code, into volumes that it throws away.
func (r *restoration) check(ctx context.Context) error {
	file, err := r.chooseSpec()
	if err != nil {
		return err
	}
	pack := io.LimitReader(r.rest, r.ImageBytes)
	if err := image.CheckForeignPack(pack, r.ImageDigest); err != nil {
		return fmt.Errorf("the image: %w", err)
	}
	if _, err := io.Copy(io.Discard, pack); err != nil {
		return err
	}
	if err := withTemporaryVolume(forgetfulDisk{disk.OS{}}, volume.Options{QuotaBytes: file.Resources.DiskBytes}, func(head *volume.View) error {
		return layout.Check(ctx, head, file.Spec, r.rest)
	}); err != nil {
		return err
	}
	// The ledger is read back, so it needs a real disk.
	if err := withTemporaryVolume(disk.OS{}, volume.Options{}, func(head *volume.View) error {
		return founding.RestoreLedger(ctx, head, r.rest, math.MaxInt64)
	}); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, r.rest)
	return err
}

func withTemporaryVolume(fsys disk.FS, o volume.Options, use func(head *volume.View) error) (err error) {
	dir, err := os.MkdirTemp("", "driftwell-check-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	v, err := volume.Create(fsys, dir, o)
	if err != nil {
		return err
	}
	head, err := v.Head()
	if err == nil {
		err = use(head)
	}
	return errors.Join(err, v.Close())
}

// forgetfulDisk drops what is written to its files, so that a state of any size can be checked.
type forgetfulDisk struct{ disk.FS }

func (d forgetfulDisk) Create(path string) (disk.File, error) {
	file, err := d.FS.Create(path)
	return forgetfulFile{file}, err
}

type forgetfulFile struct{ disk.File }

func (forgetfulFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (forgetfulFile) Allocate(_, _ int64) error              { return nil }
