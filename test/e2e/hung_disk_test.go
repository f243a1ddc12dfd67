package e2e_test

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

func awaitHealth(s *rig.Service, node, outcome string) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("the health of "+node+" to be "+outcome, func() error {
		if got := s.Send(node, "GET /.driftwell/health", "").Outcome(); got != outcome {
			return errors.New(got)
		}
		return nil
	})
}

func nodeWithRole(s *rig.Service, role status.Role) (node string) {
	for _, m := range s.AwaitRedundant().Members {
		if m.Role == role {
			node = string(m.Node)
		}
	}
	return node
}

// The others see no entry that fails to commit, because the primary hangs before it proposes one.
func TestAPrimaryWhoseDiskHangsWithNothingUncommittedIsReplaced(t *testing.T) {
	t.Parallel()
	for _, moment := range []string{"asleep", "restarting its app", "taking an upload"} {
		t.Run(moment, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			spec := rig.Hostile("blobs").With(rig.Spec{"sleep": "never"})
			if moment == "asleep" {
				spec["sleep"] = "2s"
			}
			b := &bounded{Service: c.Deploy(spec), t: t}
			primary, backup := b.Primary(), nodeWithRole(b.Service, status.RoleBackup)
			saved := b.succeed(b.write(primary, "POST /blobs/before?bytes=1000"))
			if moment == "asleep" {
				awaitShelved(c, b.Name)
			}

			c.Must(c.HangDisk(t.Context(), primary))
			switch moment {
			case "restarting its app":
				faults.SignalApps(c, primary, syscall.SIGKILL)
			case "taking an upload":
				b.inBackground(b.write(backup, "POST /blobs/upload?bytes=%d", 50*mebibyte))
			}
			b.succeed(b.write(backup, "POST /blobs/during?bytes=1000"))
			if got := b.succeed(b.write(backup, "GET /blobs/before/sum")); got.Body != saved.Body {
				t.Errorf("read %s, and %s was saved", got.Body, saved.Body)
			}
			awaitHealth(b.Service, primary, "503 disk-hung")
			b.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != primary })
			b.succeed(b.write(backup, "POST /blobs/elsewhere?bytes=1000"))

			c.Must(c.ThawDisk(t.Context(), primary))
			awaitHealth(b.Service, primary, "200")
			b.succeed(b.write(primary, "POST /blobs/after?bytes=1000"))
			b.Verify()
		})
	}
}

// Whoever opens the primary's volume waits for ever, while the rest of its disk works.
func TestAPrimaryWithOneFileThatHangsIsReplaced(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	b := &bounded{Service: c.Deploy(rig.Hostile("blobs").With(rig.Spec{"sleep": "2s"})), t: t}
	primary, backup := b.Primary(), nodeWithRole(b.Service, status.RoleBackup)
	b.succeed(b.write(primary, "POST /blobs/before?bytes=1000"))
	awaitShelved(c, b.Name)

	machine := c.Nodes()[slices.IndexFunc(c.Nodes(), func(m devcluster.Machine) bool { return m.Name == primary })]
	blocks := testkit.Must(filepath.Glob(filepath.Join(machine.Dir, "services", "*", "volume", "blocks")))[0]
	gate := testkit.Must(unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY))
	release := sync.OnceFunc(func() { _ = unix.Close(gate) })
	defer release()
	c.Must(unix.FanotifyMark(gate, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, unix.AT_FDCWD, blocks))

	b.succeed(b.write(backup, "POST /blobs/during?bytes=1000"))
	awaitHealth(b.Service, primary, "503 disk-hung")
	release()
	awaitHealth(b.Service, primary, "200")
	b.succeed(b.write(primary, "POST /blobs/after?bytes=1000"))
	b.Verify()
}

// More is written during the hang than the log can hold, so only a new copy lets it all be saved.
func TestAMemberWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, role := range []status.Role{status.RolePrimary, status.RoleBackup} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris", "madrid", "oslo"))
			b := &bounded{Service: c.Deploy(rig.Hostile("blobs").With(shortLog)), t: t}
			victim, gateway := nodeWithRole(b.Service, role), nodeWithRole(b.Service, status.RoleWitness)
			for i := range 100 {
				if i == 5 {
					c.Must(c.HangDisk(t.Context(), victim))
				}
				b.succeed(b.write(gateway, "POST /blobs/same?bytes=%d", 4*mebibyte))
			}
			awaitHealth(b.Service, victim, "503 disk-hung")
			b.Await("full redundancy without "+victim, func(s status.Service) bool { return s.Redundant && !memberAt(s, victim).Up })

			c.Must(c.ThawDisk(t.Context(), victim))
			awaitHealth(b.Service, victim, "200")
			b.succeed(b.write(victim, "POST /blobs/after?bytes=1000"))
			c.Eventually("identical copies", func() error { _, err := b.Compare(); return err })
		})
	}
}

func TestEachStalledDiskAlone(t *testing.T) {
	t.Parallel()
	for _, fault := range faults.Stalls {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			s := besiege(t, rig.Quaystall())
			for _, role := range []status.Role{status.RoleWitness, status.RolePrimary} {
				s.Alone(fault, role)
			}
			s.judge()
		})
	}
}

// Under writes a snapshot reader is always about to be replaced, so the hang meets the start of one.
func TestAReaderCatchesUpSoonAfterItsDiskThaws(t *testing.T) {
	t.Parallel()
	s := besiege(t, rig.Quaystall().With(rig.Spec{"consistency": "eventual", "readers": "snapshot"}))
	s.clients.Writes(200)
	hang := s.Strike(faults.HungDisk, s.Member(status.RoleBackup))
	hang.AwaitBite()
	s.clients.Writes(400)
	s.Settle()
	s.judge()
}
