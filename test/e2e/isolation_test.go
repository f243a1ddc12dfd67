package e2e_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Many images keep pages for their own machine, as Debian's Apache does with /server-status.
// Under Docker no client's connection comes from the container's loopback.
func TestKioskDoesNotTakeAClientForItsOwnMachine(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	for _, node := range []string{"london-1", "rome-1"} {
		if answer := s.Send(node, "GET /admin", ""); answer.Outcome() != "403" {
			t.Errorf("a stranger at %s got %s, want 403: %s", node, answer.Outcome(), answer.Body)
		}
	}
}

// The node is the parent of an app's first process and of each command, and waits only for those. A thread that
// has itself traced by that parent, or a process that is started with CLONE_PARENT, is the node's to wait for too.
// Nothing does, so the kernel never reports the end of the container, and whatever waits for that waits for ever.
func TestAnAppCannotWedgeItsNode(t *testing.T) {
	t.Parallel()
	for _, trial := range []struct {
		name     string
		mischief func(*rig.Service)
	}{
		{"control", func(s *rig.Service) { s.Cluster.Run("exec", s.Name, "--", "/prowler", "child") }},
		{"traceme", func(s *rig.Service) { s.Expect("200", prowlerNode, "POST /traceme", "") }},
		{"clone-parent", func(s *rig.Service) { s.Cluster.Run("exec", s.Name, "--", "/prowler", "sibling") }},
	} {
		t.Run(trial.name, func(t *testing.T) {
			c := prowlerUp(t)
			node := c.Nodes()[0]
			alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
			alice.Deploy(prowlerSpec("diary"))
			trial.mischief(mallory.Deploy(prowlerSpec("wedge")))
			mallory.Run("delete", "wedge", "--force")

			alice.Run("delete", "diary")
			erased := func() bool {
				left, _ := filepath.Glob(filepath.Join(node.Dir, "services", "diary*"))
				return len(left) == 0
			}
			if !prowlerWithin(38*time.Second, erased) { // a container that cannot be killed is given up after 33 s
				t.Error("38 s after another tenant deleted its service, the node still has its files")
			}

			c.Must(syscall.Kill(node.Pid, syscall.SIGTERM))
			if !prowlerWithin(10*time.Second, func() bool { return !c.Nodes()[0].Up }) {
				t.Error("the node does not stop when it is asked to")
				c.Must(c.Kill(t.Context(), prowlerNode))
			}
		})
	}
}

// Libcontainer opens some of a container's own files while it sets it up. If one is a named pipe, the
// set-up lasts until its watchdog ends it, and holds one of the node's few turns to start a primary.
func TestAnImageThatHangsItsSetUpDelaysNoOtherTenant(t *testing.T) {
	t.Parallel()
	for _, trial := range []struct {
		name, state string
		entries     []*tar.Header
	}{
		{"control", "/data", []*tar.Header{{Typeflag: tar.TypeReg, Name: "etc/passwd", Mode: 0o644}}},
		{"passwd", "/data", []*tar.Header{{Typeflag: tar.TypeFifo, Name: "etc/passwd", Mode: 0o644}}}, // which is read for an empty HOME
		{"state-over-dev", "/mnt", []*tar.Header{{Typeflag: tar.TypeFifo, Name: "dev/null", Mode: 0o666}, {Typeflag: tar.TypeSymlink, Name: "mnt", Linkname: "/dev"}}},
	} {
		t.Run(trial.name, func(t *testing.T) {
			c := prowlerUp(t)
			alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
			shop := alice.Deploy(prowlerSpec("shop").With(rig.Spec{"sleep": "1s"}))
			c.Eventually("the shop to sleep", func() error {
				if !bytes.Contains(alice.Run("events", "shop"), []byte("asleep")) {
					return errors.New("it is awake")
				}
				return nil
			})

			hanging := rig.Spec{"image": prowlerImageWith(c, trial.entries...), "state": trial.state}.WithEnv("HOME", "")
			var deploys sync.WaitGroup
			defer deploys.Wait()
			for i := range 2 { // one for each of the node's cores
				path := c.WriteSpec(prowlerSpec(fmt.Sprint("hang-", i)).With(hanging))
				deploys.Go(func() { _, _ = mallory.Try("deploy", path) }) // it may well be refused
			}
			time.Sleep(4 * time.Second)

			began := time.Now()
			answer := shop.Send(prowlerNode, "GET /", "")
			if took := time.Since(began); answer.Status != 200 || took > 8*time.Second {
				t.Errorf("another tenant's sleeping service answered %s after %v: %s", answer.Outcome(), took, answer.Body)
			}
		})
	}
}

// A primary that keeps failing is handed over, and each new leader writes the service's
// whole record to the catalog. No allowance is charged for that, and etcd keeps every revision for minutes.
func TestAFailingAppCannotFloodTheCatalog(t *testing.T) {
	t.Parallel()
	const services, watch = 8, 30 * time.Second
	c := prowlerUp(t, "paris", "rome")
	mallory, cache := c.Tenant("mallory"), filepath.Join(c.Nodes()[0].Dir, "catalog-cache", "records")
	var failing []*rig.Service
	for i := range services {
		spec := prowlerSpec(fmt.Sprint("flap-", i)).With(rig.Spec{"f": 1, "sleep": "never"}).WithEnv("PADDING", strings.Repeat("x", 60<<10))
		failing = append(failing, mallory.Deploy(spec))
	}
	revisions := func() (sum int) {
		records, err := os.ReadFile(cache)
		c.Must(err)
		latest := map[string]int{}
		for _, match := range regexp.MustCompile(`service\.(flap-\d+) .*?"revision":(\d+)`).FindAllSubmatch(records, -1) {
			latest[string(match[1])], _ = strconv.Atoi(string(match[2]))
		}
		for _, revision := range latest {
			sum += revision
		}
		return sum
	}
	for _, s := range failing {
		s.Expect("200", prowlerNode, "POST /arm", "")
	}
	before := revisions()
	time.Sleep(watch)
	const allowedKiB = 1024 + 16*int(watch/time.Second) // what a node allows a tenant
	if written := revisions() - before; written*60 > allowedKiB {
		t.Errorf("with no call of their tenant's, %d services wrote %d records of over 60 KiB to the catalog in %v", services, written, watch)
	}
}

// Errors can quote what an app wrote, as tables and logs do.
func TestAnAppCannotSteerTheOperatorsTerminal(t *testing.T) {
	t.Parallel()
	c := prowlerUp(t, "paris")
	s := c.Tenant("mallory").Deploy(prowlerSpec("sly"), "--primary", prowlerSite)
	s.Expect("200", prowlerNode, "POST /escape", "")
	_, err := c.Try(deployArgs(c, c.Rebuilt(s.Spec, "2"))...)
	if err == nil || !strings.Contains(err.Error(), "hello") || strings.ContainsRune(err.Error(), '\x1b') {
		t.Errorf("the operator's terminal was sent %q", err)
	}
	if shown := c.Run("events", "sly"); !bytes.Contains(shown, []byte("hello")) || bytes.ContainsRune(shown, '\x1b') {
		t.Errorf("the events are %q", shown)
	}
}
