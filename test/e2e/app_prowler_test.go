package e2e_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

const prowlerSite, prowlerNode = "london", "london-1"

var prowlerApp = images.App{Name: "prowler", Package: "./test/apps/prowler", Args: []string{"serve"}}

// prowlerSpec is for a service with one member, so that one node is enough.
func prowlerSpec(name string) rig.Spec {
	return rig.Spec{
		"name": name, "image": prowlerApp, "port": 8080, "state": "/data", "f": 0, "placement": "manual",
		"resources": rig.Spec{"disk": "64MiB", "memory": "128MiB"},
	}
}

// prowlerUp starts a node at prowlerSite and at any other sites. Each has two cores.
func prowlerUp(t *testing.T, others ...string) *rig.Cluster {
	topology := rig.Sites(10*time.Millisecond, append([]string{prowlerSite}, others...)...)
	for i := range topology.Sites {
		topology.Sites[i].Disk, topology.Sites[i].Cores = "2GiB", 2
	}
	return rig.Up(t, topology)
}

// prowlerWithin reports whether done becomes true in time.
func prowlerWithin(patience time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// prowlerImageWith returns the app's image with some more entries, which have no content.
func prowlerImageWith(c *rig.Cluster, entries ...*tar.Header) string {
	archive, err := prowlerApp.Archive(c.T.Context())
	c.Must(err)
	base, err := tarball.ImageFromPath(archive, nil)
	c.Must(err)
	var added bytes.Buffer
	w := tar.NewWriter(&added)
	for _, entry := range entries {
		c.Must(w.WriteHeader(entry))
	}
	c.Must(w.Close())
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(added.Bytes())), nil })
	c.Must(err)
	extended, err := mutate.AppendLayers(base, layer)
	c.Must(err)
	path := filepath.Join(c.T.TempDir(), "image.tar")
	c.Must(tarball.WriteToFile(path, name.MustParseReference("found:latest"), extended))
	return path
}

func prowlerFlusher(t *testing.T, node int) (pid int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", node))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); bytes.HasPrefix(command, []byte("driftwell-flusher")) {
				pid, _ = strconv.Atoi(child)
				return pid
			}
		}
	}
	t.Fatal("the node has no flusher")
	return 0
}
