package requestlog

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

var shop, noise = Owner{"alice", "shop", 7}, Owner{"mallory", "noise", 0}

func newLog(dir string, maxBytes int64) *Log {
	return New(Config{
		Dir: dir, MaxBytes: maxBytes, IsGone: func(Owner) bool { return false }, Logger: slog.New(slog.DiscardHandler),
		RoomBytes: func() int64 { return maxBytes }, IsOutside: func(Owner) bool { return false },
	})
}

func (l *Log) noteNamed(owner Owner, o Outcome, name string) {
	l.Note(owner, o, func() Entry { return Entry{Service: owner.Service, Route: name} })
}

// all pages through a search, and returns where it ended.
func (l *Log) all(t *testing.T, owner Owner, s Search) (found []Entry, next Position) {
	t.Helper()
	for page := (Page{HasMore: true}); page.HasMore; s.After = page.Next {
		page = testkit.Must(l.Search(t.Context(), owner, s))
		found = append(found, page.Entries...)
	}
	return found, s.After
}

func routes(found []Entry) (names []string) {
	for _, e := range found {
		names = append(names, e.Route)
	}
	return names
}

func diskBytes(dir string) (total int64) {
	for _, item := range testkit.Must(os.ReadDir(dir)) {
		total += file{bytes: testkit.Must(item.Info()).Size()}.diskBytes()
	}
	return total
}

func TestSlowIsJudgedAgainstWhatIsUsualForReadsAndForWrites(t *testing.T) {
	l := newLog(t.TempDir(), 1<<20)
	for range 100 {
		l.noteNamed(shop, Outcome{Wait: 2 * time.Millisecond}, "")
		l.noteNamed(shop, Outcome{Write: true, Wait: 300 * time.Millisecond}, "")
	}
	_, start := l.all(t, shop, Search{})
	l.noteNamed(shop, Outcome{Wait: 90 * time.Millisecond}, "a read that nobody notices")
	l.noteNamed(shop, Outcome{Wait: 150 * time.Millisecond}, "slow read")
	l.noteNamed(shop, Outcome{Write: true, Wait: 600 * time.Millisecond}, "a far write")
	l.noteNamed(shop, Outcome{Write: true, Wait: time.Second}, "slow write")
	l.noteNamed(shop, Outcome{Failed: true}, "failure")
	found, _ := l.all(t, shop, Search{After: start, Kinds: []Kind{Slow, Failed}})
	if got, want := routes(found), []string{"slow read", "slow write", "failure"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAFloodIsCountedAndHidesNoOtherKind(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		l := newLog(t.TempDir(), 1<<20)
		const flood = 3 * troubleBurst
		for range flood {
			l.noteNamed(shop, Outcome{Failed: true}, "")
		}
		l.noteNamed(shop, Outcome{Wait: time.Minute}, "slow")
		found, _ := l.all(t, shop, Search{})
		if last := found[len(found)-1]; last.Route != "slow" || len(found)-1+last.Skipped != flood {
			t.Errorf("%d entries end with %+v", len(found), last)
		}
		counts := testkit.Must(l.Periods(t.Context(), shop, time.Now()))
		if len(counts) != 1 || counts[0].Failed != flood || counts[0].Slow != 1 || counts[0].LongestMillis != 60_000 {
			t.Errorf("the counts are %+v", counts)
		}
	})
}

func TestATenantsFloodErasesNoOthersRecordNorItsOwnCounts(t *testing.T) {
	const bound = 256 << 10
	dir := t.TempDir()
	l := newLog(dir, bound)
	for range 200 {
		l.noteNamed(shop, Outcome{Failed: true}, "")
	}
	for i := range 10 {
		for range troubleBurst / 4 {
			l.noteNamed(Owner{noise.Tenant, fmt.Sprint("noise-", i), 0}, Outcome{Failed: true}, "")
		}
		l.endPeriods()
		testkit.Check(t, l.save())
		if size := diskBytes(dir); size > bound {
			t.Fatalf("the files take %d bytes", size)
		}
	}
	l = newLog(dir, bound)
	if found, _ := l.all(t, shop, Search{}); len(found) != 200 {
		t.Errorf("the neighbour has %d entries left", len(found))
	}
	if counts := testkit.Must(l.Periods(t.Context(), Owner{noise.Tenant, "noise-0", 0}, time.Time{})); len(counts) == 0 {
		t.Error("the flood has displaced its counts")
	}
	if found, _ := l.all(t, Owner{noise.Tenant, shop.Service, shop.DeployedAs}, Search{}); len(found) != 0 {
		t.Errorf("another tenant with that name sees %d entries", len(found))
	}
}

func TestAHungDiskDelaysNoRequestAndBoundsMemory(t *testing.T) {
	l := newLog(t.TempDir(), 1<<20)
	l.noteNamed(shop, Outcome{Failed: true}, "first")
	l.files.load()
	// Opening a pipe waits for its reader.
	pipe := l.files.path(shelf{shop, entries}, l.services[shop].unsaved[entries][0].At)
	testkit.Check(t, syscall.Mkfifo(pipe, 0o600))
	saved := make(chan error)
	go func() { saved <- l.save() }()
	for i := range 2 * maxUnsaved {
		l.noteNamed(Owner{Service: strconv.Itoa(i % 40)}, Outcome{Failed: true}, "")
	}
	if found, _ := l.all(t, shop, Search{}); len(found) != 1 {
		t.Errorf("meanwhile %d entries were found", len(found))
	}
	l.mu.Lock()
	if l.unsaved > maxUnsaved {
		t.Errorf("%d entries are in memory", l.unsaved)
	}
	l.mu.Unlock()
	testkit.Must(os.ReadFile(pipe))
	testkit.Check(t, <-saved)
}

func TestTheFilesOfADeletedServiceAndOfLastWeekAreRemoved(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		l, deleteAt := newLog(dir, 1<<20), time.Now().Add(time.Hour)
		l.cfg.IsGone = func(owner Owner) bool { return owner == noise && time.Now().After(deleteAt) }
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go l.Run(ctx)
		l.noteNamed(shop, Outcome{}, "")
		l.noteNamed(noise, Outcome{}, "")
		for _, step := range []struct {
			sleep time.Duration
			files int
		}{{2 * countsInterval, 4}, {time.Hour - 2*countsInterval + saveInterval, 2}, {keepFor, 0}} {
			time.Sleep(step.sleep)
			synctest.Wait()
			if files := testkit.Must(os.ReadDir(dir)); len(files) != step.files {
				t.Errorf("after %v more there are %v", step.sleep, files)
			}
		}
		if len(l.services) != 0 {
			t.Errorf("%d idle services are still in memory", len(l.services))
		}
	})
}

func TestPathsAndKeysAreErasedOnceTheSitesExcludeTheNode(t *testing.T) {
	l := newLog(t.TempDir(), 1<<20)
	failed := Outcome{Failed: true}
	l.noteNamed(shop, failed, "GET /saved")
	l.noteNamed(noise, failed, "GET /another")
	testkit.Check(t, l.save())
	l.Note(shop, failed, func() Entry { return Entry{Service: "shop/unsaved"} })
	l.noteNamed(shop, failed, "")
	for range 2 { // The second is after a restart.
		l.cfg.IsOutside = func(owner Owner) bool { return owner == shop }
		l.eraseOutside()
		testkit.Check(t, l.save())
		l = newLog(l.cfg.Dir, 1<<20)
		own, _ := l.all(t, shop, Search{})
		others, _ := l.all(t, noise, Search{})
		if len(own) != 1 || own[0].Service != "shop" || own[0].Route != "" || len(others) != 1 {
			t.Errorf("the files have %+v and %+v", own, others)
		}
	}
}

// Requests, saves, failures to save, restarts and torn files come in any order, beside a follower.
func TestAFollowerSeesEachEntryOnceAndTheCountsAddUp(t *testing.T) {
	for seed := range uint64(30) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "requests")
		l := newLog(dir, 64<<20)
		var sent, followed []string
		var position Position
		follow := func() {
			found, next := l.all(t, shop, Search{After: position})
			followed, position = append(followed, routes(found)...), next
		}
		for range 40 {
			switch random.IntN(7) {
			case 0, 1:
				for range min(1<<random.IntN(11), troubleBurst-len(sent)) {
					sent = append(sent, strconv.Itoa(len(sent)))
					l.noteNamed(shop, Outcome{Failed: true}, sent[len(sent)-1])
				}
			case 2:
				testkit.Check(t, l.save())
			case 3:
				l.endPeriods()
			case 4:
				follow()
			case 5:
				l.failToSave(t)
			case 6:
				l.endPeriods()
				testkit.Check(t, l.save())
				tearFiles(t, dir)
				time.Sleep(time.Until(time.UnixMicro(int64(l.last)))) // No restart takes less than a few microseconds.
				l = newLog(dir, 64<<20)
			}
		}
		follow()
		whole, _ := l.all(t, shop, Search{})
		last, _ := l.all(t, shop, Search{Last: 700})
		hasAll := slices.Equal(followed, sent) && slices.Equal(routes(whole), sent)
		if !hasAll || !slices.Equal(routes(last), sent[max(0, len(sent)-700):]) {
			t.Fatalf("seed %d: of %d entries, %d were followed, %d found, and %d the last",
				seed, len(sent), len(followed), len(whole), len(last))
		}
		var sum Period
		for _, period := range testkit.Must(l.Periods(t.Context(), shop, time.Time{})) {
			sum.Add(period)
		}
		if sum.Failed != len(sent) || sum.Total() != len(sent) {
			t.Fatalf("seed %d: %d requests were counted as %+v", seed, len(sent), sum)
		}
	}
}

// failToSave has a file stand in the directory's place for one save.
func (l *Log) failToSave(t *testing.T) {
	dir := l.cfg.Dir
	l.files.load()
	testkit.Check(t, os.MkdirAll(dir, 0o700))
	testkit.Check(t, os.Rename(dir, dir+".away"))
	testkit.Check(t, os.WriteFile(dir, nil, 0o600))
	if l.save() == nil && len(l.allUnsaved()) > 0 {
		t.Error("a failure was not reported")
	}
	testkit.Check(t, os.Remove(dir))
	testkit.Check(t, os.Rename(dir+".away", dir))
}

func tearFiles(t *testing.T, dir string) {
	for _, path := range testkit.Must(filepath.Glob(filepath.Join(dir, "*"))) {
		testkit.Check(t, os.WriteFile(path, append(testkit.Must(os.ReadFile(path)), `{"at":1,"ent`...), 0o600))
	}
}

func BenchmarkNote(b *testing.B) {
	for name, o := range map[string]Outcome{"usual": {Wait: time.Millisecond}, "refused": {Failed: true}} {
		b.Run(name, func(b *testing.B) {
			l := newLog(b.TempDir(), 1<<20)
			for b.Loop() {
				l.Note(shop, o, func() Entry { return Entry{Route: Route("GET", "/stalls/17/bookings?page=2")} })
			}
		})
	}
	b.Run("kept and saved", func(b *testing.B) {
		l := newLog(b.TempDir(), 1<<20)
		for i := 1; b.Loop(); i++ {
			l.Note(shop, Outcome{Failed: true}, func() Entry { return Entry{Route: Route("GET", "/stalls/17/bookings?page=2")} })
			if i%1000 == 0 {
				testkit.Check(b, l.save())
				clear(l.services)
			}
		}
	})
}

// A disk that is full makes every write fail, and each of those gets an entry.
func TestTheRecordDoesNotGrowOnADiskThatIsShort(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		l := newLog(dir, 128<<20)
		l.cfg.RoomBytes = func() int64 { return -1 }
		for range 5 {
			for range troubleBurst {
				l.noteNamed(shop, Outcome{Failed: true}, "")
			}
			testkit.Check(t, l.save())
			time.Sleep(time.Minute)
		}
		if bytes := diskBytes(dir); bytes > leastBoundBytes || bytes < leastBoundBytes/2 {
			t.Errorf("the record takes %d bytes", bytes)
		}
	})
}

func TestEntriesThatWereSavedBeforeAFailureAreNotSavedAgain(t *testing.T) {
	const count = 100
	for blocked := 1; blocked < count; blocked++ {
		l := newLog(t.TempDir(), 32*blockBytes)
		for i := range count {
			l.noteNamed(shop, Outcome{Failed: true}, strconv.Itoa(i))
		}
		l.files.load()
		path := l.files.path(shelf{shop, entries}, l.services[shop].unsaved[entries][blocked].At)
		testkit.Check(t, os.Mkdir(path, 0o700))
		_ = l.save() // It fails if a file begins with that entry.
		testkit.Check(t, os.Remove(path))
		testkit.Check(t, l.save())
		if found, _ := l.all(t, shop, Search{}); len(found) != count {
			t.Fatalf("with a failure at entry %d, the record has %v", blocked, routes(found))
		}
	}
}
