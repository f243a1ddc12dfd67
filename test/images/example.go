package images

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/disk"
)

// An Example names a directory in examples/ that has a recipe, image.yaml. The
// files in its rootfs/ are laid over what the recipe installs.
type Example string

type recipe struct {
	// Packages, if any, go into a minimal system of this machine's Debian release.
	// That takes mmdebstrap, and root.
	Packages []string `yaml:"packages"`
	// Run is a shell script that runs in that system once they are installed.
	Run string `yaml:"run"`
	// Programs maps paths in the image to commands that the example's go.mod pins.
	Programs map[string]string `yaml:"programs"`
	// NPM lists packages, each with its version, that npm installs in /usr/local/lib/node_modules.
	NPM []string `yaml:"npm"`

	// The rest is the image's configuration, as a Dockerfile would give it.
	User       string   `yaml:"user"`
	Env        []string `yaml:"env"`
	Entrypoint []string `yaml:"entrypoint"`
	Command    []string `yaml:"command"`
	Ports      []string `yaml:"ports"`
	Volumes    []string `yaml:"volumes"`
}

func (r recipe) config() v1.Config {
	set := func(keys []string) map[string]struct{} {
		all := map[string]struct{}{}
		for _, key := range keys {
			all[key] = struct{}{}
		}
		return all
	}
	return v1.Config{
		User: r.User, Env: r.Env, Entrypoint: r.Entrypoint, Cmd: r.Command, WorkingDir: "/",
		ExposedPorts: set(r.Ports), Volumes: set(r.Volumes),
	}
}

// Archive returns the absolute path of the example's image, build/NAME.tar.
func (e Example) Archive(ctx context.Context) (string, error) { return e.archive(ctx, "examples") }

// Servers returns the path of an image with several of Debian's web servers. It is made like an example, from test/apps/servers.
func Servers(ctx context.Context) (string, error) {
	return Example("servers").archive(ctx, "test/apps")
}

// Daemons returns the path of an image with Debian's servers for MQTT, SSH and gRPC, made from test/apps/daemons.
func Daemons(ctx context.Context) (string, error) {
	return Example("daemons").archive(ctx, "test/apps")
}

// Regress returns the path of an image with PostgreSQL and its own regression tests, made from test/apps/regress.
func Regress(ctx context.Context) (string, error) {
	return Example("regress").archive(ctx, "test/apps")
}

func (e Example) archive(ctx context.Context, parent string) (string, error) {
	if dir := os.Getenv(prebuiltVariable); dir != "" {
		return filepath.Abs(filepath.Join(dir, string(e)+".tar"))
	}
	return locked(ctx, string(e), func(root string) (string, error) {
		source, archive := filepath.Join(root, parent, string(e)), filepath.Join(root, "build", string(e)+".tar")
		inputs, err := hashInputs(source)
		if err != nil {
			return "", err
		}
		stamp := filepath.Join(root, "build", "."+string(e)+".inputs")
		if old, _ := os.ReadFile(stamp); bytes.Equal(old, inputs) && disk.Exists(archive) {
			return archive, nil
		}
		if err := e.build(ctx, source, archive); err != nil {
			return "", err
		}
		return archive, os.WriteFile(stamp, inputs, 0o644)
	})
}

func hashInputs(source string) ([]byte, error) {
	hash := sha256.New()
	for _, name := range []string{"image.yaml", "go.mod"} {
		text, err := os.ReadFile(filepath.Join(source, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		hash.Write(text)
	}
	err := addTree(tar.NewWriter(hash), filepath.Join(source, "rootfs"), "")
	return hash.Sum(nil), err
}

func (e Example) build(ctx context.Context, source, archive string) error {
	text, err := os.ReadFile(filepath.Join(source, "image.yaml"))
	if err != nil {
		return err
	}
	var r recipe
	if err := yaml.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("image.yaml: %w", err)
	}
	var layers []v1.Layer
	if len(r.Packages) > 0 {
		system, err := debian(ctx, filepath.Join(filepath.Dir(archive), "debian"), string(e), r)
		if err != nil {
			return err
		}
		layers = append(layers, system)
	}
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, path := range slices.Sorted(maps.Keys(r.Programs)) {
		if err := addProgram(ctx, w, source, path, r.Programs[path]); err != nil {
			return err
		}
	}
	if err := errors.Join(addNodeModules(ctx, w, r.NPM), addTree(w, filepath.Join(source, "rootfs"), ""), w.Close()); err != nil {
		return err
	}
	top, err := layerOf(files.Bytes())
	if err != nil {
		return err
	}
	return writeImage(archive, string(e), r.config(), append(layers, top)...)
}

// debian installs packages from the Debian sources that this machine's apt uses.
// The result is kept in dir, since that takes a minute or more.
func debian(ctx context.Context, dir, name string, r recipe) (v1.Layer, error) {
	include := strings.Join(r.Packages, ",")
	system := filepath.Join(dir, fmt.Sprintf("%s-%.4x.tar.gz", name, sha256.Sum256([]byte(include+r.Run))))
	if disk.Exists(system) {
		return tarball.LayerFromFile(system)
	}
	sources, err := output(exec.CommandContext(ctx, "apt-get", "indextargets",
		"--format", "deb $(REPO_URI) $(RELEASE) $(COMPONENT)", "Origin: Debian", "Identifier: Packages"))
	if err != nil {
		return nil, err
	}
	if sources == "" {
		return nil, errors.New("apt knows of no Debian packages: this needs a Debian machine, after `apt-get update`")
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	unfinished := filepath.Join(dir, "."+filepath.Base(system))
	cmd := exec.CommandContext(ctx, "mmdebstrap", "--variant=essential", "--include="+include,
		"--dpkgopt=path-exclude=/usr/share/man/*", "--dpkgopt=path-exclude=/usr/share/locale/*",
		`--customize-hook=chroot "$1" sh -ec "$RUN"`,
		"", unfinished, "-") // no suite: the sources name it
	cmd.Stdin, cmd.Env = strings.NewReader(sources), append(os.Environ(), "RUN="+r.Run)
	if _, err := output(cmd); err != nil {
		return nil, err
	}
	if err := os.Rename(unfinished, system); err != nil {
		return nil, err
	}
	return tarball.LayerFromFile(system)
}

func addProgram(ctx context.Context, w *tar.Writer, module, path, command string) error {
	dir, err := os.MkdirTemp("", "image")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary := filepath.Join(dir, "program")
	cmd := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags", "-s -w", "-o", binary, command)
	cmd.Dir, cmd.Env = module, append(os.Environ(), "CGO_ENABLED=0")
	if _, err := output(cmd); err != nil {
		return err
	}
	return addFile(w, strings.TrimPrefix(path, "/"), binary)
}

func addNodeModules(ctx context.Context, w *tar.Writer, packages []string) error {
	if len(packages) == 0 {
		return nil
	}
	dir, err := os.MkdirTemp("", "image")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	install := []string{"install", "--prefix", dir, "--ignore-scripts", "--no-bin-links", "--no-audit", "--no-fund"}
	if _, err := output(exec.CommandContext(ctx, "npm", append(install, packages...)...)); err != nil {
		return err
	}
	return addTree(w, filepath.Join(dir, "node_modules"), "usr/local/lib/node_modules")
}

// addTree adds the files under dir, if it exists, below a directory of the image. It names no
// directories, so those of a lower layer keep their owners and modes.
func addTree(w *tar.Writer, dir, below string) error {
	if !disk.Exists(dir) {
		return nil
	}
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return addFile(w, filepath.Join(below, name), filepath.Join(dir, name))
	})
}

// addFile keeps only what git does: the content, and whether it is executable.
func addFile(w *tar.Writer, name, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(content))}
	if info.Mode()&0o100 != 0 {
		header.Mode = 0o755
	}
	if err := w.WriteHeader(header); err != nil {
		return err
	}
	_, err = w.Write(content)
	return err
}
