package e2e_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

// coldBlob returns a directory to import, with a blob named "cold" that no app has read yet.
func coldBlob(t *testing.T) (dir string, blob []byte) {
	dir, blob = t.TempDir(), make([]byte, 1<<20)
	_, _ = rand.Read(blob) // never fails
	sum := sha256.Sum256(blob)
	path := filepath.Join(dir, "blobs", hex.EncodeToString([]byte("cold")))
	if err := os.Mkdir(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, append(blob[:len(blob):len(blob)], sum[:]...), 0o644); err != nil {
		t.Fatal(err)
	}
	return dir, blob
}

// flipOneBitOf damages a node's copy in the middle of blob.
func flipOneBitOf(c *rig.Cluster, node string, blob []byte) {
	c.T.Helper()
	status, err := c.Status(c.T.Context())
	c.Must(err)
	paths, _ := filepath.Glob(filepath.Join(status.Node(node).Dir, "services/*/volume/blocks"))
	if len(paths) != 1 {
		c.T.Fatalf("the block files of %s are %v", node, paths)
	}
	blocks, err := os.ReadFile(paths[0])
	c.Must(err)
	at := bytes.Index(blocks, blob[len(blob)/2:][:64])
	if at < 0 {
		c.T.Fatalf("%s does not hold the blob", node)
	}
	c.Must(faults.FlipBits(paths[0], int64(at)*8))
}

// awaitRebuild demands the events of damage found and of a new copy that kept the sound blocks.
func awaitRebuild(s *rig.Service, node string) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("a rebuilt copy", func() error {
		var story []string
		damaged := false
		for _, e := range s.Cluster.Events(s.Name) {
			if string(e.Node) != node {
				continue
			}
			story, damaged = append(story, e.Message), damaged || e.Kind == "copy-damaged"
			if damaged && e.Kind == "copied" && !strings.Contains(e.Message, " 0 reused") {
				return nil
			}
		}
		return fmt.Errorf("the events of %s are %q", node, story)
	})
}

func TestAReadNeverShowsAFlippedBit(t *testing.T) {
	t.Parallel()
	dir, blob := coldBlob(t)
	s := besiegeFrom(t, rig.Hostile("blobs"), dir)
	s.clients.Writes(50)
	primary := s.Member(status.RolePrimary)
	flipOneBitOf(s.cluster, primary, blob)
	// The app would answer 500 for a failed read or a wrong byte, and no client may see that either.
	if answer := s.service.Expect("200", primary, "GET /blobs/cold", ""); answer.Body != string(blob) {
		t.Error("the blob has changed")
	}
	awaitRebuild(s.service, primary)
	s.judge()
}

func TestTheScrubFindsAFlippedBitThatNobodyReads(t *testing.T) {
	t.Parallel()
	dir, blob := coldBlob(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("blobs"), "--import", dir)
	s.Verify()
	for _, m := range s.AwaitRedundant().Members {
		if m.Role == status.RoleBackup {
			flipOneBitOf(c, string(m.Node), blob)
			awaitRebuild(s, string(m.Node))
		}
	}
	s.Verify()
}

func TestAPrimaryThatCannotStartTheAppHandsOver(t *testing.T) {
	t.Parallel()
	s := besiege(t, rig.Quaystall())
	old := s.Member(status.RolePrimary)
	reported, err := s.cluster.Status(t.Context())
	s.cluster.Must(err)
	// A file takes the place of the directory in which the node sets up its containers.
	containers := filepath.Join(reported.Node(old).Dir, "containers")
	s.cluster.Must(errors.Join(os.Rename(containers, containers+".gone"), os.WriteFile(containers, nil, 0o600)))
	s.Strike(faults.AppCrash, old)
	s.service.Await("another primary", func(reported status.Service) bool { return reported.Redundant && string(reported.Primary.Node) != old })
	s.judge()
}

func TestAnAppThatFailsEverywhereIsNotPassedRoundForEver(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal"))
	for _, node := range c.Nodes() {
		containers := filepath.Join(node.Dir, "containers")
		c.Must(errors.Join(os.Rename(containers, containers+".gone"), os.WriteFile(containers, nil, 0o600)))
	}
	s.Send("rome-1", "POST /faults/crash", "")
	// Only a primary that stays put backs off this far.
	c.Eventually("the longest back-off", func() error {
		if !slices.ContainsFunc(c.Events(s.Name), func(e event.Event) bool { return strings.HasSuffix(e.Message, "again in 10s") }) {
			return errors.New("it has not been reached")
		}
		return nil
	})
}

// Every checksum of such a copy is right. Only the log can tell that it is of another history.
func TestADivergedCopyIsFoundAndRebuilt(t *testing.T) {
	t.Parallel()
	c, s := trio(t)
	stranger := c.Deploy(rig.Quaystall().With(rig.Spec{"name": "stranger"}), "--primary", "paris")
	book(stranger, "paris-1", 2, "theirs")
	// A clean stop would hand over, and the new term would give the copy away.
	c.Must(c.Kill(t.Context(), "paris-1"))
	// The log must reach past where the stranger's copy stands.
	for i := range 30 {
		book(s, "london-1", 1, fmt.Sprint(i))
	}
	status, err := c.Status(t.Context())
	c.Must(err)
	volumeOf := func(name string) string {
		return testkit.Must(filepath.Glob(filepath.Join(status.Node("paris-1").Dir, "services", name+"@*", "volume")))[0]
	}
	own := volumeOf(s.Name)
	c.Must(errors.Join(os.RemoveAll(own), os.Rename(volumeOf(stranger.Name), own)))
	c.Must(c.Start(t.Context(), "paris-1"))

	c.Eventually("the divergence to be found", func() error {
		if events := c.Events(s.Name); !slices.ContainsFunc(events, func(e event.Event) bool { return e.Kind == "copy-damaged" }) {
			return fmt.Errorf("the events are %+v", events)
		}
		return nil
	})
	s.Verify()
	c.Must(c.Kill(t.Context(), "london-1"))
	book(s, "paris-1", 3, "after")
	if ours, theirs := countBookings(s, "paris-1", 1), countBookings(s, "paris-1", 2); ours != 30 || theirs != 0 {
		t.Errorf("the rebuilt copy has %d of our bookings and %d of the stranger's", ours, theirs)
	}
}
