package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
)

// Place is where one backup is kept.
type Place interface {
	// Save keeps what write writes, if that returns nil. Otherwise whatever was
	// there before stays.
	Save(ctx context.Context, write func(io.Writer) error) error
	// Open returns what is kept, and its size.
	Open(ctx context.Context) (content io.ReadCloser, bytes int64, err error)
}

// Locate takes a path, or s3://BUCKET/KEY.
func Locate(location string) (Place, error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		return locateObject(rest)
	}
	if strings.Contains(location, "://") {
		return nil, errors.New("a backup is kept at a path, or at s3://BUCKET/KEY")
	}
	return file(location), nil
}

type file string

func (f file) Save(_ context.Context, write func(io.Writer) error) error {
	path, err := disk.Resolve(string(f))
	if err != nil {
		return err
	}
	return disk.Replace(path, func(out *os.File) error { return write(out) })
}

func (f file) Open(context.Context) (io.ReadCloser, int64, error) {
	info, err := os.Stat(string(f))
	if err != nil {
		return nil, 0, err
	}
	content, err := os.Open(string(f))
	return content, info.Size(), err
}
