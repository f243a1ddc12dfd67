// Package images builds container images with neither Docker nor a registry.
//
// An image is a `docker save` archive. That of an [App] holds one static binary
// of ours, and that of an [Example] other people's programs. Results are kept in
// build/ at the repository's root and remade only when what went into them
// changes. Any number of processes may ask at once: a file lock orders them, and
// results appear by rename, so a file that is in use never changes.
package images

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// prebuiltVariable may name a copy of build/, for a machine that cannot compile.
const prebuiltVariable = "DRIFTWELL_IMAGES"

// An App is a Go command that serves HTTP on port 8080 and keeps its state in /data.
type App struct {
	Name    string   // of the image, of the binary at its root and of their files in build/, so it must be unique
	Package string   // relative to the repository's root
	Args    []string // the image's default arguments
}

var (
	// Quaystall is the example app.
	Quaystall = App{Name: "quaystall", Package: "./examples/quaystall", Args: []string{"serve"}}
	// Hostile holds all of the apps in test/apps. Its first argument chooses one.
	Hostile = App{Name: "hostile", Package: "./test/cmd/hostile", Args: []string{"cached"}}
)

// Binary returns the absolute path of the app's statically linked binary.
func (a App) Binary(ctx context.Context) (string, error) {
	if dir := os.Getenv(prebuiltVariable); dir != "" {
		return filepath.Abs(filepath.Join(dir, a.Name))
	}
	return locked(ctx, a.Name, func(root string) (string, error) { return a.compile(ctx, root) })
}

// Archive returns the absolute path of the app's image, build/NAME.tar.
func (a App) Archive(ctx context.Context) (string, error) {
	if dir := os.Getenv(prebuiltVariable); dir != "" {
		return filepath.Abs(filepath.Join(dir, a.Name+".tar"))
	}
	return locked(ctx, a.Name, func(root string) (string, error) {
		binary, err := a.compile(ctx, root)
		if err != nil {
			return "", err
		}
		archive := binary + ".tar"
		if newer(archive, binary) {
			return archive, nil
		}
		return archive, a.pack(binary, archive)
	})
}

func locked(ctx context.Context, name string, build func(root string) (string, error)) (string, error) {
	out, err := goTool(ctx, "", "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	root := strings.TrimSpace(out)
	if err := os.MkdirAll(filepath.Join(root, "build"), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Create(filepath.Join(root, "build", "."+name+".lock"))
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	path, err := build(root)
	if err != nil {
		return "", fmt.Errorf("build %s: %w", name, err)
	}
	return path, nil
}

// compile leaves staleness to the go command, which skips the link if its
// output is current. It touches that output even then, so the output is a
// private file, and the published binary is replaced only if they differ.
func (a App) compile(ctx context.Context, root string) (string, error) {
	linked := filepath.Join(root, "build", "."+a.Name+".linked")
	if _, err := goTool(ctx, root, "build", "-trimpath", "-buildvcs=false",
		"-tags", "netgo,osusergo,sqlite_omit_load_extension",
		"-ldflags", "-s -w -linkmode external -extldflags -static", "-o", linked, a.Package); err != nil {
		return "", err
	}
	fresh, err := os.ReadFile(linked)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(root, "build", a.Name)
	if old, err := os.ReadFile(binary); err == nil && bytes.Equal(old, fresh) {
		return binary, nil
	}
	return binary, os.Rename(linked, binary)
}

func goTool(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=1")
	return output(cmd)
}

func output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s", cmd.Args[0], cmd.Args[1], err, &stderr)
	}
	return string(out), nil
}

func newer(path, than string) bool {
	a, errA := os.Stat(path)
	b, errB := os.Stat(than)
	return errA == nil && errB == nil && a.ModTime().After(b.ModTime())
}

func (a App) pack(binary, archive string) error {
	files, err := a.rootFiles(binary)
	if err != nil {
		return err
	}
	layer, err := layerOf(files)
	if err != nil {
		return err
	}
	return writeImage(archive, a.Name, v1.Config{
		Entrypoint: []string{"/" + a.Name}, Cmd: a.Args, WorkingDir: "/",
		ExposedPorts: map[string]struct{}{"8080/tcp": {}},
	}, layer)
}

// Extend writes a copy of an image with one more layer, which holds those files. A name "NAME -> TARGET" makes a link.
func Extend(archive, path string, files map[string]string) error {
	image, err := tarball.ImageFromPath(archive, nil)
	if err != nil {
		return err
	}
	config, err := image.ConfigFile()
	if err != nil {
		return err
	}
	layers, err := image.Layers()
	if err != nil {
		return err
	}
	var added bytes.Buffer
	w := tar.NewWriter(&added)
	for name, text := range files {
		header := &tar.Header{Name: name, Mode: 0o644, Size: int64(len(text))}
		if link, target, ok := strings.Cut(name, " -> "); ok {
			header.Typeflag, header.Name, header.Linkname = tar.TypeSymlink, link, target
		}
		err = errors.Join(err, w.WriteHeader(header))
		_, _ = io.WriteString(w, text) // a failure is the header's, or is repeated by Close
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	layer, err := layerOf(added.Bytes())
	if err != nil {
		return err
	}
	return writeImage(path, "extended", config.Config, append(layers, layer)...)
}

func layerOf(tarFile []byte) (v1.Layer, error) {
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(tarFile)), nil
	}, tarball.WithCompressionLevel(gzip.BestSpeed), tarball.WithCompressedCaching)
}

func writeImage(archive, repository string, config v1.Config, layers ...v1.Layer) error {
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: runtime.GOARCH, RootFS: v1.RootFS{Type: "layers"}, Config: config,
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layers...); err != nil {
		return err
	}
	tag, err := name.NewTag(repository + ":latest")
	if err != nil {
		return err
	}
	if err := tarball.WriteToFile(archive+".new", tag, image); err != nil {
		return err
	}
	return os.Rename(archive+".new", archive)
}

// rootFiles returns the image's one layer. It has no times in it, so that the
// same binary always gives the same digest.
func (a App) rootFiles(binary string) ([]byte, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, header := range []*tar.Header{
		{Typeflag: tar.TypeDir, Name: "data/", Mode: 0o755},
		{Typeflag: tar.TypeDir, Name: "tmp/", Mode: 0o1777},
		{Typeflag: tar.TypeReg, Name: a.Name, Mode: 0o755, Size: int64(len(program))},
	} {
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
	}
	_, err = w.Write(program)
	err = errors.Join(err, w.Close())
	return files.Bytes(), err
}
