package inprocess

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	listing "github.com/driftwell/driftwell/internal/replica/directory"
	"github.com/driftwell/driftwell/internal/testkit"
)

// litteredFor returns a primary whose app has had a file outside its state for so long. A write made it, just
// after a listing.
func litteredFor(t *testing.T, age time.Duration) (*cluster, *machine) {
	c := newCluster(t, 1, 3)
	c.create(awakeSpec(""))
	first := c.machines[1]
	c.change(c.awaitRedundant(), mover.MovePrimary, first.Site)
	c.awaitRedundantAt(first)
	time.Sleep(5 * time.Second)
	c.book(first, "ann")
	time.Sleep(2 * time.Second)
	c.send(first, http.MethodPost, litterPath, "")
	time.Sleep(age)
	return c, first
}

func warnsOfLitter(s status.Service) bool {
	return strings.Contains(fmt.Sprint(s.Warnings), "/srv/upload")
}

func TestAFailoverDoesNotSilenceTheAlarmAboutFilesOutsideTheState(t *testing.T) {
	for _, age := range []time.Duration{2 * time.Second, time.Minute} {
		t.Run(age.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, first := litteredFor(t, age)
				c.powerOff(first)
				c.await("the next primary's warning", func(s status.Service) bool {
					return s.Primary.Node != first.Name && warnsOfLitter(s) && c.count("files-lost") == 1
				})
				c.changePower(release.Restart)
				c.await("the end of the warning", func(s status.Service) bool {
					return s.Primary.Node != "" && !warnsOfLitter(s)
				})
			})
		})
	}
}

func TestTheAlarmCommitsWithTheWriteThatRaisedIt(t *testing.T) {
	const missed = "the file was erased in silence"
	if testkit.KnownBug(t, missed) {
		return
	}
	for i := range 3 { // A listing may happen to fall within the write.
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, first := litteredFor(t, 0)
				c.powerOff(first)
				if time.Sleep(time.Minute); c.count("files-lost") == 0 {
					t.Error(missed)
				}
			})
		})
	}
}

func TestAFileThatItsAppRemovedIsNotCalledLostByTheNextPrimary(t *testing.T) {
	for name, leave := range map[string]func(c *cluster, first *machine){
		"a move at once": func(c *cluster, first *machine) { c.change(first, mover.MovePrimary, c.machines[0].Site) },
		"a crash":        func(c *cluster, first *machine) { time.Sleep(2 * time.Second); c.powerOff(first) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, first := litteredFor(t, 11*time.Second)
				first.platform.setLittered(false)
				leave(c, first)
				time.Sleep(time.Minute)
				c.await("the next primary, with no warning", func(s status.Service) bool {
					return s.Primary.Node != first.Name && s.Primary.Node != "" && !warnsOfLitter(s)
				})
			})
		})
	}
}

func TestAFileThatWasRemovedJustBeforeACrashIsNotCalledLost(t *testing.T) {
	if testkit.KnownBug(t, "it is called lost") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c, first := litteredFor(t, 11*time.Second)
		first.platform.setLittered(false)
		c.powerOff(first)
		if time.Sleep(time.Minute); c.count("files-lost") > 0 {
			t.Error("it is called lost")
		}
	})
}

func TestAFileThatItsAppRemovedJustBeforeSleepIsNotCalledLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("3s", ""))
		at := c.awaitRedundant()
		c.book(at, "ann")
		at.platform.litter()
		time.Sleep(time.Minute)
		at.platform.setLittered(false)
		c.await("sleep", func(s status.Service) bool { return s.Asleep })
		time.Sleep(time.Minute)
		c.book(at, "bob")
		c.await("a status with no warning", func(s status.Service) bool { return !s.Asleep && len(s.Warnings) == 0 })
	})
}

func TestAServiceWithAnAlarmCanBeRestored(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, first := litteredFor(t, 2*time.Second)
		testkit.Check(t, c.stageFork(first))
	})
}

// stageFork goes as far as filling the volume of a fork.
func (c *cluster) stageFork(at *machine) error {
	restorer := &restore.Restorer{Operator: at.operator, Vault: at.host.Vault, Directory: listing.Restore}
	record, _ := c.registry.Service(serviceName)
	moment := testkit.Must(testkit.Must(restorer.Find(c.t.Context(), record)).Present())
	staged := testkit.Must(at.host.Stage(""))
	defer staged.Discard()
	_, err := moment.Fill(c.t.Context(), staged, func(operator.Progress) {})
	return err
}
