package container

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// withLinks gives a probe an image of its own, which has these symbolic links.
func withLinks(t *testing.T, config Config, links map[string]string) Config {
	root := t.TempDir()
	check(t, os.WriteFile(root+"/probe", testkit.Must(os.ReadFile(config.Image.Root+"/probe")), 0o755))
	for name, to := range links {
		at := filepath.Join(root, name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(at), 0o755), os.Symlink(to, at)))
	}
	config.Image.Root = root
	return config
}

// nodesDir returns a directory outside every container, whose file "marker" says so.
func nodesDir(t *testing.T) string {
	dir := t.TempDir()
	check(t, errors.Join(os.Chmod(dir, 0o755), os.WriteFile(dir+"/marker", []byte("on the node"), 0o644)))
	return dir
}

func TestNoLinkOfAnImageMountsADirectoryOfTheNode(t *testing.T) {
	links := map[string]string{"a": "/dev", "dev/b": "b", "proc/self/unresolved": nodesDir(t)}
	config := withLinks(t, of("mallory", "read", "/a/b/marker"), links)
	var output bytes.Buffer
	config.RootScratch, config.Output = []string{"/a/b"}, &output
	c, err := newRuntime(t, t.TempDir()).Start(config)
	if err == nil {
		<-c.Done()
	}
	if !errors.Is(err, unix.ELOOP) {
		t.Errorf("its start gave %v, and it read %q", err, &output)
	}
}

func TestNoLinkThatAnAppLeavesMountsADirectoryOfTheNodeAtItsNextStart(t *testing.T) {
	config := of("mallory", "read", "/a/b/marker", "link", "/run/x "+nodesDir(t), "exit", "3")
	config = withLinks(t, config, map[string]string{"a": "/dev", "dev/b": "/run/x"})
	var output bytes.Buffer
	config.RootScratch, config.Output = []string{"/run", "/a/b"}, &output
	config.Sidecars, config.RetryUntilReady = []Sidecar{sidecar("db", 0, "wait", "")}, true
	c := start(t, config)
	eventually(t, "its second life has ended, or cannot begin", func() bool {
		c.fate.mu.Lock()
		ended := c.lives.ended
		c.fate.mu.Unlock()
		return ended > 1 || c.Err() != nil
	})
	check(t, c.Close())
	if got := output.String(); !strings.HasPrefix(got, "false\nlinked\n") || strings.Contains(got, "on the node") {
		t.Errorf("it said %q", got)
	}
}

func TestAnAppFollowsItsOwnLinksInItsScratch(t *testing.T) {
	for _, tenant := range []string{"", "alice"} {
		config := of(tenant, "write", "/var/run/link", "read", "/run/file")
		config = withLinks(t, config, map[string]string{"var/run": "../run", "run/link": "/run/file"})
		config.RootScratch = []string{"/var/run"}
		wantOutput(t, config, "written true")
	}
}

func TestNoLinkThatTheRuntimeAddsMountsAFileOfTheNode(t *testing.T) {
	config := withLinks(t, of("mallory", "wait", ""), map[string]string{"a": "/dev", "dev/b": "/etc/mtab", "etc/x": "y"})
	config.RootScratch = []string{"/a/b"}
	if _, err := newRuntime(t, t.TempDir()).Start(config); !errors.Is(err, unix.ELOOP) {
		t.Errorf("its start gave %v", err)
	}
}

func TestTheTerminalsThatAreCountedAreTheContainersOwn(t *testing.T) {
	elsewhere := nodesDir(t)
	check(t, errors.Join(os.Mkdir(elsewhere+"/pts", 0o755), os.Mkdir(elsewhere+"/pts/0", 0o755)))
	config := withLinks(t, of("mallory", "wait", ""), map[string]string{"dev": elsewhere})
	var counted unix.Statfs_t
	check(t, unix.Fstatfs(int(start(t, config).terminals.dir.Fd()), &counted))
	if counted.Type != unix.DEVPTS_SUPER_MAGIC {
		t.Errorf("the node has opened a filesystem of type %#x", counted.Type)
	}

	config = of("mallory", "wait", "")
	config.Scratch = []string{"/dev/pts"}
	if _, err := newRuntime(t, t.TempDir()).Start(config); err == nil || !strings.Contains(err.Error(), "covers") {
		t.Errorf("a start with uncounted terminals gave %v", err)
	}
}

func TestScratchDoesNotCoverAStateDirectoryThatALinkLeadsIntoIt(t *testing.T) {
	config := withLinks(t, of("", "write", "/app/data/order", "read", "/app/data/order"),
		map[string]string{"app/data": "/var/cache/shop"})
	config.StateSource, config.State = t.TempDir(), []Directory{{Source: ".", Target: "/app/data"}}
	config.RootScratch = []string{"/var/cache"}
	wantOutput(t, config, "written true")
	if _, err := os.Stat(config.StateSource + "/order"); err != nil {
		t.Errorf("the write is not in the state: %v", err)
	}
}
