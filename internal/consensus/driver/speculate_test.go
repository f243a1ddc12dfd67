package driver

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABackupRejoinsThoughItsLogIsDamagedAfterItsCheckpoint(t *testing.T) {
	c := formed(t, 3, 1)
	primary, backup := c.primary(), c.nodes[1]
	c.whole()
	backup.machine.checkpoint()
	payload := []byte("the entry that will rot")
	must(t, primary.driver.Propose(primary.machine.term(), payload))
	c.await("the entry", func() bool { return backup.machine.get().entries > backup.machine.durable.entries })
	backup.isolate(true)
	backup.driver.Stop(false)
	must(t, backup.wal.Sync())

	disk := backup.disk.(*crashdisk.Disk)
	for _, path := range disk.Files() {
		file := testkit.Must(disk.Open(path))
		if at := bytes.Index(testkit.Must(io.ReadAll(io.NewSectionReader(file, 0, 1<<30))), payload); at >= 0 {
			must(t, disk.FlipBit(path, int64(at), 0))
		}
		must(t, file.Close())
	}
	log := backup.driver.log
	if _, err := group.ReadEntries(log, log.Last(), log.Last()); !errors.Is(err, wal.ErrDamaged) {
		t.Fatalf("reading the entry gives %v", err)
	}

	config := backup.driver.config // The node goes on, and so its log stays open.
	config.Mark = backup.machine.reopen()
	config.Speculate = func([]byte, Entry) (bool, error) { return false, nil }
	next := testkit.Must(Start(config))
	next.runSpeculation()
	backup.change(func() { backup.driver, backup.isolated = next, false })
	if next.ctx.Err() != nil {
		t.Fatal("the next run has ended on the damage that it knew of")
	}
	c.whole()
}
