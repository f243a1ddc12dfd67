// Package image turns container images into directories that can be run.
//
// [Pack] reads an image from wherever a tenant keeps it and writes one stream,
// the pack, which is what travels between machines. An image is named by the
// SHA-256 of its configuration. That lists the hash of every layer, so the name
// pins all of the content and is the same whatever format the image came in.
//
// The images of an app's sidecars travel in its pack, under one digest that pins them
// all. So whatever sends, keeps, charges for or backs up an image covers them too.
//
// A [Store] keeps packs and their unpacked roots. It promises that:
//   - nothing is kept under a digest that it does not match;
//   - no image, however hostile, writes outside its own root or past [Limits];
//   - an image is absent or whole, whenever the power fails;
//   - files damaged while the node was down are noticed before their first use;
//   - [Image.Checked] gives no byte that differs from the unpacking's;
//   - no file is removed while a container holds its image.
//
// The only goroutine that outlives a call is the brief one that ends a hold.
package image

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	securejoin "github.com/cyphar/filepath-securejoin"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/sys/user"
)

var (
	// ErrNotFound means that the store has no whole copy of the image.
	ErrNotFound = errors.New("image not found")
	// ErrInvalid means that the image is damaged, unsafe, too large or not for this machine.
	ErrInvalid = errors.New("invalid image")
)

// Image is an unpacked image and the settings that it asks to be run with.
// Neither it nor the files under Root may be changed.
type Image struct {
	// Digest is this image's own, whatever it was packed with.
	Digest     string
	Root       string
	Entrypoint []string
	Cmd        []string
	Env        []string
	WorkingDir string
	User       User
	// StopSignal is as the image has it. It may be empty, or no signal's name.
	StopSignal string
	// Sidecars holds the images that were packed with this one, by their containers' names.
	Sidecars map[string]*Image

	cache cacheState
	hold  func() (context.Context, func(), error)
	// sums is nil unless the image is in a store.
	sums       *sums
	rootInSums string
}

// User is the account that an image runs as, resolved against its own files.
type User struct {
	UID, GID int
	Groups   []int
	Home     string
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}

func checkPlatform(config *v1.ConfigFile) error {
	if (config.OS != "" && config.OS != "linux") || (config.Architecture != "" && config.Architecture != runtime.GOARCH) {
		return invalid("it is built for %s/%s, and this machine is linux/%s", config.OS, config.Architecture, runtime.GOARCH)
	}
	return nil
}

func describe(root string, rawConfig []byte) (*Image, error) {
	config, err := v1.ParseConfigFile(bytes.NewReader(rawConfig))
	if err != nil {
		return nil, invalid("configuration: %w", err)
	}
	account, err := findUser(root, config.Config.User)
	if err != nil {
		return nil, invalid("%w", err)
	}
	return &Image{
		Digest:     fmt.Sprintf("sha256:%x", sha256.Sum256(rawConfig)),
		Root:       root,
		Entrypoint: config.Config.Entrypoint,
		Cmd:        config.Config.Cmd,
		Env:        config.Config.Env,
		WorkingDir: config.Config.WorkingDir,
		StopSignal: config.Config.StopSignal,
		User:       account,
	}, nil
}

// findUser looks up USER or USER:GROUP among the accounts of the image at root. A number need not be listed there.
func findUser(root, name string) (User, error) {
	account, err := user.GetExecUserPath(name, &user.ExecUser{Home: "/"},
		accountFile(root, "etc/passwd"), accountFile(root, "etc/group"))
	if err != nil {
		return User{}, fmt.Errorf("user %q: %w", name, err)
	}
	const maxGroups = 1024 // The list stays in the node's memory.
	if len(account.Sgids) > maxGroups {
		return User{}, fmt.Errorf("user %q is in more than %d groups", name, maxGroups)
	}
	return User{UID: account.Uid, GID: account.Gid, Groups: account.Sgids, Home: account.Home}, nil
}

// accountFile returns the path of a file in root, or that of an empty file if
// reading it could block or exhaust memory.
func accountFile(root, name string) string {
	const maxBytes = 8 << 20
	path, err := securejoin.SecureJoin(root, name)
	if err != nil {
		return os.DevNull
	}
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeType != 0 || info.Size() > maxBytes {
		return os.DevNull
	}
	return path
}
