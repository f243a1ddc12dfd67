package logkeeper_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/logkeeper"
	"github.com/driftwell/driftwell/internal/testkit"
)

type member struct {
	*logkeeper.Keeper
	output    app.Output
	other     *member
	full      bool
	sentBytes int
	readBytes int
}

// countingDisk adds what is read to a member's readBytes.
type countingDisk struct {
	disk.OS
	m *member
}

type countingFile struct {
	disk.File
	m *member
}

func (d countingDisk) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	return countingFile{file, d.m}, err
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.m.readBytes += len(p)
	return f.File.ReadAt(p, offset)
}

func newMember(dir string, other *member) *member {
	m := &member{other: other}
	m.Keeper = logkeeper.New(logkeeper.Config{
		Disk: countingDisk{m: m}, Dir: dir, Logger: slog.New(slog.DiscardHandler),
		HasRoom: func() bool { return !m.full },
		Send: func(_ context.Context, b applog.Batch) {
			m.sentBytes += len(b.Packed)
			if m.other != nil {
				m.other.Store(b)
			}
		},
		Fetch: func(_ context.Context, seen applog.Seen, since time.Time) []applog.Batch {
			return m.other.Unseen(seen, since, nil)
		},
	})
	m.output.OnLine = m.Hear
	return m
}

// print lets a second of the fake clock pass afterwards.
func (m *member) print(lines ...string) {
	for _, line := range lines {
		_, _ = fmt.Fprintln(m.output.From("primary"), line)
	}
	time.Sleep(time.Second)
	synctest.Wait()
}

func (m *member) texts(seen applog.Seen) (texts []string) {
	var lines []applog.Line
	for _, b := range m.Unseen(seen, time.Time{}, m.output.Lines()) {
		lines = append(lines, testkit.Must(b.Unpack())...)
	}
	applog.Sort(lines)
	for _, line := range lines {
		texts = append(texts, line.Text)
	}
	return texts
}

func (m *member) expect(t *testing.T, seen applog.Seen, want ...string) {
	t.Helper()
	if got := m.texts(seen); !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestLinesOutliveTheMemberThatHeardThem(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		voter := newMember(t.TempDir(), nil)
		newMember(t.TempDir(), voter).print("one", "two")
		newcomer := newMember(t.TempDir(), voter)
		newcomer.print("three")
		newcomer.CatchUp(t.Context())
		seen := applog.Seen{}
		newcomer.expect(t, seen, "one", "two", "three")
		newcomer.print("four")
		voter.expect(t, seen, "four")
	})
}

func TestATornFileAndAFullDiskCostOnlyTheirOwnLines(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		m, path := newMember(dir, nil), filepath.Join(dir, "output")
		m.print("kept")
		m.print("torn")
		testkit.Must(0, os.Truncate(path, testkit.Must(os.Stat(path)).Size()-9))
		m = newMember(dir, nil)
		m.print("after the crash")
		m.full = true
		m.print("only in memory")
		m.expect(t, applog.Seen{}, "kept", "after the crash", "only in memory")
		newMember(dir, nil).expect(t, applog.Seen{}, "kept", "after the crash")
	})
}

func TestAFloodIsBoundedOnTheDiskAndOnTheWireAndItsEndIsKept(t *testing.T) {
	for name, line := range map[string]func() string{
		"random":     func() string { return rand.Text() + rand.Text() + rand.Text() + rand.Text() },
		"repetitive": func() string { return strings.Repeat("a", 2000) },
	} {
		testkit.Bubble(t, func(t *testing.T) {
			const seconds = 80
			dir, lines := t.TempDir(), make([]string, 1000)
			for i := range lines {
				lines[i] = line()
			}
			m := newMember(dir, nil)
			m.print("the beginning")
			for range seconds {
				m.print(lines...)
			}
			m.print("the end")
			texts := newMember(dir, nil).texts(applog.Seen{})
			if texts[0] == "the beginning" || texts[len(texts)-1] != "the end" || len(texts) < 10_000 {
				t.Errorf("%s: %d lines are kept, from %.20q to %.20q", name, len(texts), texts[0], texts[len(texts)-1])
			}
			if used := disk.UsedBytes(dir); used > 4<<20 || m.sentBytes > (seconds*16+256)<<10 {
				t.Errorf("%s: %d bytes are kept, and %d were sent", name, used, m.sentBytes)
			}
		})
	}
}

func TestFollowersGetEachLineOnceAndReadLittleOfTheFile(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const rounds = 700 // in which the file is cut down once
		voter := newMember(t.TempDir(), nil)
		m, prompt, slow := newMember(t.TempDir(), voter), applog.Seen{}, applog.Seen{}
		var all []string
		for round := range rounds {
			lines := make([]string, 300)
			for i := range lines {
				lines[i] = rand.Text()
			}
			m.print(lines...)
			voter.expect(t, prompt, lines...)
			if all = append(all, lines...); round%2 == 1 {
				voter.expect(t, slow, all[len(all)-2*len(lines):]...)
			}
			if round == 50 {
				voter.expect(t, applog.Seen{}, all...)
			}
		}
		if perRound := voter.readBytes / rounds; perRound > 128<<10 {
			t.Errorf("each round has read %d bytes", perRound)
		}
		if kept := len(voter.texts(applog.Seen{})); kept == len(all) {
			t.Error("the file was never cut down")
		}
	})
}

func TestABurstOfShortLinesIsKeptWhole(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		dir, lines := t.TempDir(), slices.Repeat([]string{"one more row of the report has been written"}, 20_000)
		newMember(dir, nil).print(lines...)
		if kept := len(newMember(dir, nil).texts(applog.Seen{})); kept != len(lines) {
			t.Errorf("%d of %d lines are kept", kept, len(lines))
		}
	})
}
