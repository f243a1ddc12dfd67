package bench

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	largeGiB   = flag.Int("large-gib", 60, "the size of the state in BenchmarkLarge, of which -state-mib is the database")
	secondDisk = flag.String("second-disk", "", "a directory on another filesystem, such as a tmpfs, for the second copy in BenchmarkLarge")
)

// BenchmarkLarge takes a state of 64 GB through a power loss at the main job's peak, and then through
// a move back to the lost node, whose disk is empty. The state is Quaystall's database, and files of
// random bytes that the app does not use. There are never more than two copies of it.
func BenchmarkLarge(b *testing.B) {
	table, stateBytes := NewTable(b), int64(*largeGiB)*GiB
	topology := rig.Sites(writeFloor, homeSite, nearSite, farSite)
	topology.LinkMbit = 10_000
	topology.Sites[0].Disk, topology.Sites[1].Disk = sizeName(2*stateBytes+8*GiB), sizeName(2*stateBytes+8*GiB)
	topology.Sites[2].Disk = sizeName(min(stateBytes, 3*GiB)) // too small for a copy
	c := upWithSecondDisk(b, topology)
	service := Deploy(c, Quaystall(), paddedSeed(b, stateBytes), homeSite)
	table.Notef("state", "%.1f GB", float64(service.AwaitRedundant().StateBytes)/1e9)
	defer CollectRarely()()

	// Clients send nothing to the node that is lost.
	change := func(kind changeKind, do func()) {
		clients := service.Load(Clients(load.Config{Rate: requestsPerSecond, Gateways: append(gatewayAt(c, nearSite), gatewayAt(c, farSite)...)}))
		Hold(b, Length(15*time.Second))
		around := span{from: clients.Elapsed()}
		do()
		Progressf("%s took %v", kind.name, (clients.Elapsed() - around.from).Round(100*time.Millisecond))
		Hold(b, Length(15*time.Second))
		around.to = clients.Elapsed()
		clients.Check(check.Options{Timeout: checkTimeout})
		Progressf("every promise held, with %d writes and %d reads", clients.Run.Writes(), clients.Reads())
		kind.report(table, around, clients.Record())
		table.Notef("  memory of the new primary's node", "%.0f MB", float64(c.Sample().Nodes[service.Primary()].MemoryBytes)/1e6)
	}
	change(failoverChange, func() {
		c.Must(c.PowerOff(b.Context(), homeNode))
		service.Await("another primary", func(s status.Service) bool { return s.Primary.Node == nearNode })
	})
	c.Must(c.Wipe(b.Context(), homeNode))
	change(handoverChange, func() {
		c.Must(c.Start(b.Context(), homeNode))
		c.Run("nodes", "--wait")
		c.Run("move", service.Name, "--primary", homeSite)
	})
	service.Verify()
	Progressf("the copies are identical")
}

// upWithSecondDisk starts a cluster, and moves the image of the near node's disk to where -second-disk says.
func upWithSecondDisk(b *testing.B, topology devcluster.Topology) *rig.Cluster {
	if *secondDisk == "" {
		return rig.Up(b, topology)
	}
	image, err := os.CreateTemp(*secondDisk, "driftwell-disk")
	must(b, err)
	must(b, image.Close())
	b.Cleanup(func() { must(b, os.Remove(image.Name())) }) // after the cluster has unmounted it
	c := rig.Up(b, topology)
	c.Must(c.Stop(b.Context(), nearNode))
	usual := filepath.Join(filepath.Dir(c.ConfigPath()), "machines", nearNode, "disk.img")
	c.Must(os.Remove(usual))
	c.Must(os.Symlink(image.Name(), usual))
	c.Must(c.Wipe(b.Context(), nearNode))
	c.Must(c.Start(b.Context(), nearNode))
	c.Run("nodes", "--wait")
	return c
}

// paddedSeed returns the usual seed, brought to that size by files that are made up as they are read.
func paddedSeed(b *testing.B, sizeBytes int64) string {
	seed := Seed(b, StateBytes())
	dir, err := os.MkdirTemp(filepath.Dir(seed), "padded")
	must(b, err)
	b.Cleanup(func() { must(b, os.RemoveAll(dir)) })
	must(b, exec.Command("cp", "--archive", "--link", seed+"/.", dir).Run())
	padding := filepath.Join(dir, "padding")
	must(b, os.Mkdir(padding, 0o755))
	root := &fs.Inode{}
	_, err = fs.Mount(padding, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			for i := range (sizeBytes - StateBytes()) / GiB {
				root.AddChild(fmt.Sprint(i), root.NewPersistentInode(ctx, &randomFile{number: i}, fs.StableAttr{}), false)
			}
		},
	})
	must(b, err)
	// Every mount namespace made meanwhile has a copy of the mount, so there is no waiting for its end.
	b.Cleanup(func() { must(b, syscall.Unmount(padding, syscall.MNT_DETACH)) })
	return dir
}

// randomFile is 1 GiB of random bytes. A range reads the same only if it is asked for in the same way.
type randomFile struct {
	fs.Inode
	number int64
}

func (*randomFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size, out.Blocks = 0o644, GiB, GiB/512
	return 0
}

func (*randomFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (f *randomFile) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(f.number*GiB+offset))
	p = p[:min(int64(len(p)), max(GiB-offset, 0))]
	_, _ = rand.NewChaCha8(key).Read(p) // never fails
	return fuse.ReadResultData(p), 0
}
