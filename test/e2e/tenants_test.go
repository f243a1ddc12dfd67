package e2e_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// street is two tenants with their primaries on one node. The honest one's
// clients never stop, and their record is checked at the end.
type street struct {
	*rig.Cluster
	mallory *rig.Cluster
	honest  *rig.Service
	clients *rig.Load
}

const streetNode = "london-1"

func newStreet(t *testing.T, disk string, limits ...string) street {
	t.Parallel()
	topology := rig.Sites(4*time.Millisecond, "london", "paris", "rome")
	for i := range topology.Sites {
		topology.Sites[i].Disk = disk
	}
	c := rig.Up(t, topology)
	honest := c.Tenant("alice", "--domains", "alice.example").Deploy(rig.Quaystall().With(rig.Spec{"hosts": []string{"book.example"}}), "--primary", "london")
	return street{c, c.Tenant("mallory", limits...), honest, honest.Load(load.Config{Rate: 100, Patience: rig.Patience, MaxInFlight: maxInFlight})}
}

func (s street) neighbour() *rig.Service {
	// On a large machine its threads alone would pass the limit on processes, before it could test any other.
	changes := rig.Spec{"scratch": []string{"cache"}, "env": rig.Spec{"GOMAXPROCS": "8"}}
	return s.mallory.Deploy(rig.Hostile(apps.Neighbour).With(changes), "--primary", "london")
}

// wentOn demands that the honest service works, and was never restarted.
func (s street) wentOn() {
	s.T.Helper()
	const evidence = 120 // the checker wants a hundred
	s.clients.Writes(max(20, evidence-s.clients.Run.Writes()))
	s.clients.Check(check.Options{})
	s.honest.Verify()
	s.expectUndisturbed(s.honest)
}

func (s street) expectUndisturbed(service *rig.Service) {
	s.T.Helper()
	for _, e := range s.Events(service.Name) {
		if slices.Contains([]string{"member-failed", "primary-restarted", "app-failed", "copy-damaged"}, e.Kind) {
			s.T.Errorf("%s had %s at %s: %s", service.Name, e.Kind, e.Node, e.Message)
		}
	}
}

func refused(c *rig.Cluster, words string, args ...string) {
	c.T.Helper()
	if _, err := c.Try(args...); err == nil || !strings.Contains(err.Error(), words) {
		c.T.Errorf("%v should fail with %q: %v", args, words, err)
	}
}

func says(t *testing.T, answer rig.Answer, words string) {
	t.Helper()
	if !strings.Contains(answer.Body, words) {
		t.Errorf("%q is not in %s %s", words, answer.Outcome(), answer.Body)
	}
}

func TestATenantReachesOnlyItsOwnServices(t *testing.T) {
	s := newStreet(t, "4GiB")
	own := s.neighbour()
	for _, args := range [][]string{
		{"status"}, {"logs"}, {"events"}, {"verify"}, {"releases"}, {"rollback"}, {"plan"}, {"delete", "--yes"}, {"move", "--primary", "paris"},
	} {
		refused(s.mallory, `no service named "quaystall"`, append(args, "quaystall")...)
	}
	refused(s.mallory, "no service named", "export", "quaystall", filepath.Join(t.TempDir(), "loot"))
	refused(s.mallory, "only an operator", "node", "drain", streetNode)
	refused(s.mallory, "only an operator", "tenant", "set", "mallory", "--cpus", "64")
	for words, changes := range map[string]rig.Spec{
		`the name "quaystall" belongs to another tenant`:    {},
		`the host "book.example" belongs to another tenant`: {"name": "x", "hosts": []string{"book.example"}},
		"reserved for another tenant":                       {"name": "x", "hosts": []string{"www.alice.example"}},
		"resources.memory is at most 2GiB":                  {"name": "x", "resources": rig.Spec{"memory": "3GiB"}},
	} {
		refused(s.mallory, words, "deploy", s.WriteSpec(rig.Quaystall().With(changes)))
	}
	var listed []admin.Summary
	s.Must(s.mallory.TryJSON(&listed, "list"))
	if len(listed) != 1 || listed[0].Name != own.Name {
		t.Errorf("mallory sees %+v", listed)
	}

	// A session is for one service, and a saved answer for one caller.
	token := s.honest.Expect("200", streetNode, "GET /healthz", "").Header.Get(tokenHeader)
	own.Expect("400 forged-token", streetNode, "GET /healthz", "", tokenHeader, token)
	own.Expect("200", streetNode, "POST /echo", "", "Idempotency-Key", "k", "Cookie", "user=ann; theme=dark")
	own.Expect("409 caller-changed", "paris-1", "POST /echo", "", "Idempotency-Key", "k", "Cookie", "user=bob; theme=dark")
	says(t, own.Expect("200", "rome-1", "POST /echo", "", "Idempotency-Key", "k", "Cookie", "theme=dark; user=ann"), "user=ann; theme=dark")

	// A revoked token stays so at a node that restarts with the catalog down, and the others still work.
	var tokens []tenant.Token
	s.Must(s.TryJSON(&tokens, "token", "list", "mallory"))
	s.Run("token", "revoke", "mallory", tokens[0].ID)
	s.Must(errors.Join(s.Kill(t.Context(), devcluster.Catalog), s.Kill(t.Context(), "rome-1"), s.Start(t.Context(), "rome-1")))
	refused(s.mallory.At("rome-1"), "revoked", "list")
	s.Eventually("alice's token to work at the restarted node", func() error {
		_, err := s.honest.Cluster.At("rome-1").Try("list")
		return err
	})
	s.Must(s.Start(t.Context(), devcluster.Catalog))
	s.wentOn()
}

func TestAHostileAppHarmsOnlyItself(t *testing.T) {
	s := newStreet(t, "4GiB", "--memory", "256MiB", "--disk", "64MiB", "--cpus", "0.5", "--processes", "64")
	n := s.neighbour()
	for _, path := range []string{"/tmp/fill", "/fill", "/data/cache/fill", "/data/fill"} {
		says(t, n.Expect("200", streetNode, "POST /fill?path="+path, ""), syscall.ENOSPC.Error())
		s.clients.Writes(5)
	}
	n.Expect("200", streetNode, "POST /blobs/after?bytes=1000", "")
	s.expectUndisturbed(n)

	n.Send(streetNode, "POST /mischief/cpu", "")
	// Running out of memory ends the mischiefs before it.
	for _, harm := range [][2]string{{"log", "so some are dropped"}, {"memory", "out of memory"}, {"forks", "limit on processes"}} {
		n.Send(streetNode, "POST /mischief/"+harm[0], "")
		s.Eventually("mallory to be told of "+harm[0], func() error {
			if told := slices.Concat(s.mallory.Run("logs", n.Name), s.mallory.Run("events", n.Name)); !bytes.Contains(told, []byte(harm[1])) {
				return fmt.Errorf("the last that it was told is %s", told[max(0, len(told)-1000):])
			}
			return nil
		})
		s.clients.Writes(20)
	}
	s.wentOn()
}

// Its quota is larger than the disk, so only the node's own rule stops it. The
// flood is paced beside the honest service, so this takes minutes.
func TestAnAppThatFillsTheNodesDiskIsToldAndCanStillDelete(t *testing.T) {
	s := newStreet(t, "2GiB", "--disk", "100GiB")
	n := s.mallory.Deploy(rig.Hostile(apps.Neighbour).With(rig.Spec{"limits": rig.Spec{"request_timeout": "5m", "log": "64MiB"}}), "--primary", "london")
	n.Expect("200", streetNode, "POST /blobs/old?bytes=1000", "")
	b := &bounded{Service: n, t: t}
	filling := b.write(streetNode, "POST /fill?keep&path=/data/blobs/%x", "hoard")
	says(t, b.succeed(filling), syscall.ENOSPC.Error())
	s.clients.Writes(50)
	b.succeed(b.write(streetNode, "DELETE /blobs/hoard"))
	b.succeed(b.write(streetNode, "POST /blobs/again?bytes=1000"))
	s.wentOn()
}

// The default terms allow one container more scratch than these disks hold, and no node has room to take the neighbour over.
func TestScratchFilesCannotTakeTheDisksReserves(t *testing.T) {
	s := newStreet(t, "768MiB")
	blobs := s.honest.Cluster.Deploy(rig.Hostile("blobs"), "--primary", "london")
	var hogs []*rig.Service
	sites := []string{"london", "paris", "rome"}
	for _, site := range sites {
		changes := rig.Spec{"name": "hog-" + site, "f": 0, "sleep": "never", "scratch": []string{"cache"}}
		hogs = append(hogs, s.mallory.Deploy(rig.Hostile(apps.Neighbour).With(changes), "--primary", site))
	}
	var filling sync.WaitGroup
	defer filling.Wait()
	for i, hog := range hogs {
		filling.Go(func() { hog.Send(sites[i]+"-1", "POST /fill?keep&path=/data/cache/x", "") })
	}
	for _, hog := range hogs {
		s.Eventually("mallory to be told", func() error {
			if answer := blobs.Send(streetNode, "PUT /blobs/a", "x"); answer.Outcome()[0] != '2' {
				t.Fatalf("a neighbour's write got %s", answer.Outcome())
			}
			if told := s.mallory.Run("events", hog.Name); !bytes.Contains(told, []byte("of scratch files")) {
				return fmt.Errorf("its events are %s", told)
			}
			return nil
		})
	}
	s.wentOn()
}

// A sixteenth of this disk is more than the room that is left for the neighbour's writes.
func TestScratchFilesAndImagesLeaveALargeNeighbourItsRoom(t *testing.T) {
	t.Parallel()
	const stateBytes, freeBytes = 400 * mebibyte, 470 * mebibyte // its writes need 356 MiB, so tenants' files must leave 484
	topology := rig.Sites(4*time.Millisecond, "london")
	topology.Sites[0].Disk = "4GiB"
	c := rig.Up(t, topology)
	mallory, state := c.Tenant("mallory"), t.TempDir()
	c.Must(os.WriteFile(filepath.Join(state, "large"), bytes.Repeat([]byte("x"), stateBytes), 0o644))
	blobs := c.Deploy(rig.Hostile("blobs").With(rig.Spec{"f": 0}), "--import", state)
	spec := rig.Hostile(apps.Neighbour).With(rig.Spec{"f": 0, "sleep": "never", "scratch": []string{"cache"}, "resources": rig.Spec{"disk": "224MiB"}})
	hog := mallory.Deploy(spec)
	another := c.WriteSpec(spec.With(rig.Spec{"name": "another", "image": imageWith(c, nil, tar.Header{Name: "new"})}))

	ballast, err := os.Create(filepath.Join(c.Nodes()[0].Dir, "ballast")) // it stands for the tenant's volumes
	c.Must(err)
	var disk syscall.Statfs_t
	c.Must(syscall.Statfs(ballast.Name(), &disk))
	c.Must(errors.Join(syscall.Fallocate(int(ballast.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-freeBytes), ballast.Close()))

	time.Sleep(2 * time.Second) // a node measures its members once a second
	refused(mallory, "no room for the image", "deploy", another)
	var filling sync.WaitGroup
	defer filling.Wait()
	filling.Go(func() { hog.Send(streetNode, "POST /fill?keep&path=/data/cache/x", "") })
	c.Eventually("mallory to be told, and the neighbour to write", func() error {
		if told := mallory.Run("events", hog.Name); !bytes.Contains(told, []byte("of scratch files at this node, whose disk is nearly full")) {
			return fmt.Errorf("its events are %s", told)
		}
		if answer := blobs.Send(streetNode, "PUT /blobs/a", "x"); answer.Outcome()[0] != '2' {
			return fmt.Errorf("a neighbour's write got %s", answer.Outcome())
		}
		return nil
	})
	street{Cluster: c}.expectUndisturbed(blobs)
}

// imageWith returns the path of the test apps' image with one more layer.
func imageWith(c *rig.Cluster, content []byte, headers ...tar.Header) string {
	var layer bytes.Buffer
	entries := tar.NewWriter(&layer)
	for _, header := range headers {
		c.Must(entries.WriteHeader(&header))
		_, _ = entries.Write(content) // an entry may claim to be larger
	}
	_ = entries.Close()
	base, err := images.Hostile.Archive(c.T.Context())
	c.Must(err)
	img, err := tarball.ImageFromPath(base, nil)
	c.Must(err)
	added, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(layer.Bytes())), nil })
	c.Must(err)
	img, err = mutate.AppendLayers(img, added)
	c.Must(err)
	path := filepath.Join(c.T.TempDir(), "image.tar")
	c.Must(tarball.WriteToFile(path, name.MustParseReference("hostile:altered"), img))
	return path
}

func TestBadInputIsRefusedAndTheNeighboursGoOn(t *testing.T) {
	s := newStreet(t, "4GiB", "--image", "256MiB")
	spec, outside := rig.Hostile(apps.Neighbour).With(rig.Spec{"limits": rig.Spec{"body": "1MiB"}}), t.TempDir()
	for words, headers := range map[string][]tar.Header{
		`".." element`:   {{Name: "../../escaped"}},
		"no such file":   {{Typeflag: tar.TypeSymlink, Name: "l", Linkname: "/etc"}, {Typeflag: tar.TypeLink, Name: "h", Linkname: "l/shadow"}},
		"than the limit": {{Name: "endless", Size: 257 * mebibyte}},
	} {
		refused(s.mallory, words, "deploy", s.WriteSpec(spec.With(rig.Spec{"image": imageWith(s.Cluster, nil, headers...)})))
	}
	devices := t.TempDir()
	s.Must(syscall.Mknod(filepath.Join(devices, "sda"), syscall.S_IFBLK|0o666, 8<<8))
	refused(s.mallory, "sda: only files, directories, links", "deploy", s.WriteSpec(spec), "--import", devices)

	// Links are kept as they are, and lead nowhere but into the container.
	imported := t.TempDir()
	s.Must(errors.Join(os.Symlink(outside, filepath.Join(imported, "out")), os.WriteFile(filepath.Join(imported, "su"), nil, 0o755),
		os.Chmod(filepath.Join(imported, "su"), 0o755|fs.ModeSetuid)))
	linked := imageWith(s.Cluster, nil, tar.Header{Typeflag: tar.TypeSymlink, Name: "l", Linkname: outside}, tar.Header{Name: "l/escaped"})
	// It fills its root, which must leave room in its state.
	spec = spec.With(rig.Spec{"image": linked, "scratch": "/", "resources": rig.Spec{"memory": "256MiB"}})
	n := s.mallory.Deploy(spec, "--import", imported, "--primary", "london")
	says(t, n.Expect("200", streetNode, "POST /plant", ""), syscall.EPERM.Error())
	n.Expect("200", streetNode, "POST /fill?keep&path=/data/out/escaped", "")
	n.Verify()
	exported := filepath.Join(t.TempDir(), "state")
	s.Run("export", n.Name, exported)
	for file, want := range map[string]fs.FileMode{"su": 0o755, "setuid": 0o755, "out": fs.ModeSymlink | 0o777, "absolute": fs.ModeSymlink | 0o777} {
		if info, err := os.Lstat(filepath.Join(exported, file)); err != nil || info.Mode() != want {
			t.Errorf("%s came out as %v, %v", file, info, err)
		}
	}
	if escaped, err := os.ReadDir(outside); err != nil || len(escaped) > 0 {
		t.Errorf("outside there are %v, %v", escaped, err)
	}

	n.Expect("413 body-too-large", streetNode, "PUT /blobs/big", strings.Repeat("x", 2*mebibyte))
	n.Expect("431 bad-request", streetNode, "GET /echo", "", "X-Padding", strings.Repeat("x", 80<<10))
	var slow []net.Conn
	for i := range 1000 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.Gateway(streetNode), "http://"))
		s.Must(err)
		defer conn.Close()
		_, err = fmt.Fprint(conn, "PUT /blobs/slow HTTP/1.1\r\nHost: neighbour\r\n", []string{"", "Content-Length: 1000\r\n\r\nx"}[i%2])
		s.Must(errors.Join(err, conn.SetDeadline(time.Now().Add(rig.Patience))))
		slow = append(slow, conn)
	}
	s.clients.Writes(50)
	n.Expect("200", streetNode, "PUT /blobs/quick", "x")
	for i, conn := range slow {
		if said, err := io.ReadAll(conn); err != nil || i%2 == 1 && !bytes.Contains(said, []byte("incomplete")) {
			t.Fatalf("slow client %d was told %q, %v", i, said, err)
		}
	}
	s.wentOn()
}

// No tenant can fill a disk this far, but something else on the machine can.
func TestAServiceCanBeDeletedFromDisksThatAreQuiteFull(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "2GiB", nil)
	keeper := b.Cluster.Deploy(rig.Quaystall(), "--primary", "paris")
	b.succeed(b.write(writerNode, "POST /blobs/secret?bytes=%d", 400*mebibyte))
	b.Verify()
	for _, node := range b.Cluster.Nodes() {
		b.Cluster.Must(b.Cluster.FillDisk(t.Context(), node.Name, 0))
	}
	keeper.Expect("503 full", writerNode, bookStall, aBooking)
	b.Cluster.Run("delete", b.Name, "--yes", "--force")
	b.Cluster.Eventually("the neighbour to have room again", func() error {
		if answer := keeper.Send(writerNode, bookStall, aBooking); answer.Outcome() != "201" {
			return errors.New(answer.Body)
		}
		return nil
	})
}
