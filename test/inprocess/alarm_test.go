package inprocess

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
)

func TestAFailoverDoesNotSilenceTheAlarmAboutFilesOutsideTheState(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		first := c.machines[1]
		c.change(c.awaitRedundant(), mover.MovePrimary, first.Site)
		c.awaitRedundantAt(first)
		c.book(first, "ann")
		first.platform.litter()
		time.Sleep(time.Minute)
		c.powerOff(first)
		warns := func(s status.Service) bool { return strings.Contains(fmt.Sprint(s.Warnings), "/srv/upload") }
		c.await("the next primary's warning", func(s status.Service) bool {
			return s.Primary.Node != first.Name && warns(s) && c.count("files-lost") == 1
		})
		c.changePower(release.Restart)
		c.await("the end of the warning", func(s status.Service) bool { return s.Primary.Node != "" && !warns(s) })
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
