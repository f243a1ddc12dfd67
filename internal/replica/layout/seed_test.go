package layout

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	saved "github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASeedKeepsItsAttributesLinksAndNames(t *testing.T) {
	dir := dirWith(t, "seed/photo", "seed/.wh.notes")
	testkit.Check(t, errors.Join(
		syscall.Setxattr(dir+"/seed/photo", "user.owner", []byte("ada"), 0), os.Link(dir+"/seed/photo", dir+"/seed/twin"),
		os.Mkdir(dir+"/seed/cache", 0o755), os.Link(dir+"/seed/photo", dir+"/seed/cache/first"),
		saved.WriteToFile(dir+"/a", testkit.Must(name.NewTag("app:1")), empty.Image)))
	c := Contents{Spec: specWith("state: /data\nscratch: [cache]\nseed: {/data: seed}")}
	var pack bytes.Buffer
	digest := testkit.Must(image.PackSpec(t.Context(), c.Spec, dir, runtime.GOARCH, &pack))
	store := testkit.Must(image.OpenStore(t.TempDir(), image.Limits{}))
	testkit.Check(t, store.Put(digest, &pack))
	c.Image = testkit.Must(store.Get(digest))
	view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
	testkit.Check(t, Populate(t.Context(), view, c))

	names, attrs := leaves(view)
	if attrs[".wh.notes"].Inode == 0 || attrs["photo"].Inode != attrs["twin"].Inode {
		t.Errorf("a name or a link is lost: %q", names)
	}
	if kept, err := view.Xattrs(attrs["photo"].Inode); kept["user.owner"] != "ada" {
		t.Errorf("the attributes are %v (%v)", kept, err)
	}
}
