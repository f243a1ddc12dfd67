package rewind

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

const announced = "5,812,5200311,-;random: crng reseeded due to virtual machine fork\n"

// watch returns the writing end of a log that already holds an announcement.
func watch(t *testing.T, restored func()) (log *os.File, stop func()) {
	path := filepath.Join(t.TempDir(), "kmsg")
	testkit.Check(t, syscall.Mkfifo(path, 0o600))
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = log.Close() })
	_, err = log.WriteString(announced)
	testkit.Check(t, err)
	_, stop, err = Watch(path, Bookmark{}, restored)
	testkit.Check(t, err)
	return log, stop
}

func TestARestoreIsNoticed(t *testing.T) {
	noticed := make(chan struct{})
	log, stop := watch(t, func() { close(noticed) })
	defer stop()
	_, err := log.WriteString(announced)
	testkit.Check(t, err)
	<-noticed
}

// The node that is started afterwards would otherwise end too, for ever.
func TestAnEarlierRestoreIsNotNoticedAgain(t *testing.T) {
	log, stop := watch(t, func() { t.Error("it was noticed") })
	defer stop()
	var unread [1]byte
	raw, err := log.SyscallConn()
	testkit.Check(t, err)
	testkit.Check(t, raw.Control(func(fd uintptr) {
		if n, _ := syscall.Read(int(fd), unread[:]); n > 0 {
			t.Error("it is still to be read")
		}
	}))
}

func TestOnlyTheKernelCanAnnounceARestore(t *testing.T) {
	for _, forged := range []string{"1" + announced, "6,813,5200312,-;app[7]: segfault in " + announced, "6,813,5200312,-;app\n" + announced} {
		if announcement.MatchString(forged) {
			t.Errorf("it heeds %q", forged)
		}
	}
}

func TestEachRestoreBeginsAGeneration(t *testing.T) {
	generation := func(records string) uint64 {
		path := filepath.Join(t.TempDir(), "kmsg")
		testkit.Check(t, os.WriteFile(path, []byte(records), 0o600))
		generation, stop, err := Watch(path, Bookmark{}, func() {})
		testkit.Check(t, err)
		stop()
		return generation
	}
	none, first, again, second := generation("6,1,5,-;other\n"), generation(announced), generation(announced), generation(strings.Replace(announced, "812", "900", 1))
	if none != 0 || first == 0 || again != first || second == first {
		t.Errorf("got %d without a restore, %d and %d after one, and %d after another", none, first, again, second)
	}
}

func TestAGenerationOutlastsItsAnnouncementButNoUnreadRecords(t *testing.T) {
	for _, wary := range []bool{false, true} {
		log, bookmark := filepath.Join(t.TempDir(), "kmsg"), Bookmark{filepath.Join(t.TempDir(), "run", "place"), wary}
		generation := func(onlyRecord string) uint64 {
			testkit.Check(t, os.WriteFile(log, []byte(onlyRecord), 0o600))
			generation, stop, err := Watch(log, bookmark, func() {})
			testkit.Check(t, err)
			stop()
			return generation
		}
		first := generation(announced)
		if generation(announced) != first || generation("6,813,5200312,-;other\n") != first {
			t.Error("a crash loses the memos once the kernel has overwritten an old announcement")
		}
		if changed := generation("6,815,5200313,-;other\n") != first; changed != wary {
			t.Errorf("a record was overwritten unread; wary is %t, and changed is %t", wary, changed)
		}
	}
}
