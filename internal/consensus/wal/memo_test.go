package wal_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// machine has a log "a" with a memo, whose process has just been killed.
type machine struct {
	t            *testing.T
	disk, memory *crashdisk.Disk
	life         uint64
	old          *crashdisk.Disk // the disk before the last sync
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, disk: crashdisk.New(1), memory: crashdisk.New(2)}
	w := m.open()
	m.write(w, "first")
	testkit.Check(t, w.Log("a").SetMemo([]byte("memo")))
	m.old = m.disk.Clone()
	m.write(w, "second")
	return m
}

func (m *machine) open() *wal.WAL {
	memos := &wal.MemoFile{FS: m.memory, Path: "memos", Life: m.life}
	return testkit.Must(wal.Open(m.disk, "log", wal.Options{SegmentBytes: 4 << 10, Salt: 1, Memos: memos}))
}

func (m *machine) write(w *wal.WAL, states ...string) {
	for _, state := range states {
		testkit.Check(m.t, w.Log("a").SetState([]byte(state)))
		testkit.Check(m.t, w.Sync())
	}
}

// writeUnseen changes the disk, and not the memory.
func (m *machine) writeUnseen(states ...string) {
	m.write(testkit.Must(wal.Open(m.disk, "log", wal.Options{SegmentBytes: 4 << 10, Salt: 1})), states...)
}

func TestAMemoOutlivesOnlyADiskThatIsAsItWasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*machine)
		kept      bool
	}{
		"nothing happens":         {func(*machine) {}, true},
		"a clean close":           {func(m *machine) { testkit.Check(m.t, m.open().Close()) }, true},
		"a kill in a sync":        {func(m *machine) { m.writeUnseen("third") }, true},
		"two kills in syncs":      {func(m *machine) { m.writeUnseen("third"); m.open(); m.writeUnseen("fourth") }, true},
		"the front is reclaimed":  {reclaimFront, true},
		"an old disk":             {func(m *machine) { m.disk = m.old }, false},
		"an empty disk":           {func(m *machine) { m.disk = crashdisk.New(3) }, false},
		"another history":         {func(m *machine) { m.disk = m.old; m.writeUnseen("SECOND") }, false},
		"a run without memos":     {func(m *machine) { m.writeUnseen("third", "fourth") }, false},
		"a reboot":                {func(m *machine) { m.life++ }, false},
		"an old disk, then back":  {func(m *machine) { d := m.disk; m.disk = m.old; m.open(); m.disk = d }, false},
		"a found frame, then not": {loseFoundFrame, false},
		"the log is removed":      {func(m *machine) { testkit.Check(m.t, m.open().Remove("a")) }, false},
		"memory fails":            {failMemory, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			c.meanwhile(m)
			if memo := m.open().Log("a").Memo(); c.kept && string(memo) != "memo" || !c.kept && memo != nil {
				t.Errorf("the memo is %q", memo)
			}
		})
	}
}

// loseFoundFrame takes away a frame that was never noted by its writer, after another process has relied on it.
func loseFoundFrame(m *machine) {
	before := m.disk.Clone()
	m.writeUnseen("third")
	m.open()
	m.disk = before
}

func reclaimFront(m *machine) {
	w := m.open()
	for i := range 200 {
		m.write(w, fmt.Sprint(i))
		testkit.Check(m.t, w.Reclaim())
	}
}

// failMemory loses the note of one frame, and then has the disk go back to the frame that was last noted.
func failMemory(m *machine) {
	w, before, failed := m.open(), m.disk.Clone(), false
	m.memory.SetFault(func(crashdisk.Op, string) error {
		if failed {
			return nil
		}
		failed = true
		return syscall.ENOSPC
	})
	m.write(w, "third")
	m.disk = before
}

func TestEachLogKeepsItsOwnMemo(t *testing.T) {
	m := newMachine(t)
	want := map[string]string{"a": "memo"}
	for round := range 3 {
		w := m.open()
		for i := range 20 {
			name := fmt.Sprint("log", i)
			want[name] = fmt.Sprint(name, round)
			if (i+round)%3 == 0 {
				want[name] = ""
			}
			testkit.Check(t, w.Log(name).SetMemo([]byte(want[name])))
		}
		testkit.Check(t, w.Log("log1").SetMemo(make([]byte, 1000))) // too large, so the earlier one must go
		want["log1"] = ""
		w = m.open()
		for name, memo := range want {
			if got := string(w.Log(name).Memo()); got != memo {
				t.Errorf("round %d: %s has the memo %q, want %q", round, name, got, memo)
			}
		}
	}
}

func TestAMemoIsRefusedForADiskThatOnlyEndsAlike(t *testing.T) {
	m := newMachine(t)
	other := m.disk.Clone()
	m.write(m.open(), "third", "fourth", "fifth")
	m.disk = other
	m.writeUnseen("THIRD", "fourth", "fifth")
	if m.open().Log("a").Memo() != nil {
		t.Error("another history has the memo")
	}
}

// The previous release writes only the start of the first slot, and leaves the rest empty or as it was.
func TestAMemoOutlivesAnUpgrade(t *testing.T) {
	const written, slot = 26, 512
	for _, wentBack := range []bool{false, true} {
		m, rest := newMachine(t), make([]byte, slot-written)
		file := testkit.Must(m.memory.Open("memos"))
		if wentBack {
			testkit.Must(file.ReadAt(rest, written))
		}
		m.write(m.open(), "third")
		testkit.Must(file.WriteAt(rest, written))
		if m.open().Log("a").Memo() == nil {
			t.Errorf("the memo is gone; it is %t that this release ran first", wentBack)
		}
	}
}
