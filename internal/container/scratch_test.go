package container

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnAppAndItsSidecarsShareOneScratchQuota(t *testing.T) {
	const quotaBytes = 64 << 20
	for _, appsOwn := range [][]string{nil, {"/work"}} {
		config := of("mallory", "write", "/data/started", "wait", "")
		config.StateSource, config.State = t.TempDir(), wholeAtData
		config.RootScratch, config.Resources.ScratchBytes = appsOwn, quotaBytes
		var second bytes.Buffer
		config.Sidecars = []Sidecar{
			sidecar("first", 0, "fill", "/work/file"), sidecar("second", 0, "read", "/work/file", "fill", "/work/file"),
		}
		for i := range config.Sidecars {
			job := &config.Sidecars[i]
			job.Job, job.AwaitExit, job.Scratch = true, true, []string{"/work"}
		}
		config.Sidecars[1].Output = &second
		c := start(t, config)
		eventually(t, "the app runs", func() bool { return exists(config.StateSource, "started") || c.Err() != nil })
		check(t, c.Err())
		if c.scratch == nil {
			t.Fatal("nothing watches the sidecars' scratch")
		}
		if _, dueBytes := c.scratch.usage(); dueBytes < quotaBytes/2 || dueBytes > quotaBytes {
			t.Errorf("the sidecars have filled their scratch, and the app's has %d bytes", dueBytes)
		}
		check(t, c.Close())
		if !strings.HasPrefix(second.String(), "false\n") || !strings.Contains(second.String(), unix.ENOSPC.Error()) {
			t.Errorf("the second sidecar said %.100q", &second)
		}
	}
}

func TestRunIsInMemoryBesideScratch(t *testing.T) {
	usual, intoScratch := map[string]string{"var/run": "/run"}, map[string]string{"run": "/work/run"}
	for _, app := range []struct {
		scratch []string
		links   map[string]string
	}{
		{[]string{"/work"}, usual}, {[]string{"/work", "/run"}, usual}, {[]string{"/work", "/var/run"}, usual},
		{[]string{"/work"}, intoScratch}, {[]string{"/work", "/run/lock"}, intoScratch},
	} {
		scratch, run := app.scratch, cmp.Or(app.links["run"], "/run")
		config := probe("write", "/run/secret", "write", "/work/file", "wait", "")
		config = withLinks(t, config, app.links)
		config.StateSource, config.RootScratch = t.TempDir(), scratch
		config.Layer.Dir = "layer"
		c := start(t, config)
		root := fmt.Sprintf("/proc/%d/root", c.pid.Load())
		eventually(t, "it has written", func() bool { return exists(root, "work/file") })
		var onDisk []string
		check(t, withRootOf(c.scratch.root, func(disk *os.Root) error {
			return fs.WalkDir(disk.FS(), ".", func(_ string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					onDisk = append(onDisk, entry.Name())
				}
				return err
			})
		}))
		if fmt.Sprint(onDisk) != "[file]" || len(testkit.Must(os.ReadFile(root+run+"/secret"))) == 0 {
			t.Errorf("with the scratch %v, the node's disk has %v", scratch, onDisk)
		}
	}
}
