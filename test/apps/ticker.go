package apps

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// EnvTicker gives any app a background writer. Its value is one of [TickerMeans] and a period,
// as in "mapped 5ms". Each tick saves a random tag, so a second instance's ticks differ from the
// primary's. GET /tick answers with the latest, as "NUMBER TAG", and GET /tick?n=NUMBER with an earlier one.
const EnvTicker = "TICKER"

// EnvTickAtStart, if set, makes the first tick come at once, and not after a period.
const EnvTickAtStart = "TICK_AT_START"

// EnvTickWhenSetUp, if set, holds all ticks back until POST /setup has been saved. The app then also writes a
// pid file at each start, unless its ticks are mapped. In that case it writes a header through the mapping,
// and until it is set up, each process that finds no other running formats the file. An app whose
// ticks are alternating does the same with the first of its files, and alternates only once it is set up.
const EnvTickWhenSetUp = "TICK_WHEN_SET_UP"

// TickerMeans are the ways in which ticks can be saved.
var TickerMeans = []string{
	"mapped",      // by stores to a mapping, whose file is closed
	"rebuilt",     // the same, in a file that each start reads, truncates and fills again
	"alternating", // the same, in one of two files; each start truncates the other unread, and moves to it
	"swapped",     // the same, but the two files then exchange their names
	"prepared",    // the same, but each start renames the other into place, and makes a new spare
	"written",     // by pwrite
	"linked",      // as a new symbolic link each
}

const tickFileBytes = 1 << 20

// headerWord is in the same page as the first ticks. The tick of that number overwrites it.
const headerWord = 500

// A ticker keeps numbered words. Word 0 is the number of the latest tick.
type ticker struct {
	mu  sync.Mutex
	get func(n int64) (int64, error)
	set func(n, value int64) error
	// setUpFile, if not empty, must exist before there are any ticks.
	setUpFile string
}

func startTicker(dir string) (*ticker, error) {
	means, periodText, wanted := strings.Cut(os.Getenv(EnvTicker), " ")
	if !wanted {
		return nil, nil
	}
	period, errPeriod := time.ParseDuration(periodText)
	open := openTicker
	if os.Getenv(EnvTickWhenSetUp) != "" {
		open = openTickerToSetUp
	}
	t, errOpen := open(dir, means)
	if err := cmp.Or(errPeriod, errOpen); err != nil {
		return nil, err
	}
	if os.Getenv(EnvTickAtStart) != "" {
		if err := t.tick(); err != nil {
			return nil, err
		}
	}
	go func() {
		for range time.Tick(period) {
			if err := t.tick(); err != nil {
				slog.Error("a tick failed", "err", err)
			}
		}
	}()
	return t, nil
}

func openTicker(dir, means string) (*ticker, error) {
	switch means {
	case "mapped":
		return mappedTicker(dir, "ticks")
	case "rebuilt":
		if err := copyTicks(dir, "ticks", "ticks"); err != nil {
			return nil, err
		}
		return mappedTicker(dir, "ticks")
	case "alternating":
		return alternatingTicker(dir)
	case "swapped":
		return swappedTicker(dir)
	case "prepared":
		return preparedTicker(dir)
	case "written":
		f, err := openOrCreate(dir, "ticks")
		return &ticker{
			get: func(n int64) (int64, error) { return readCounter(f, n) },
			set: func(n, value int64) error { return writeCounter(f, n, value) },
		}, err
	case "linked":
		return linkedTicker(filepath.Join(dir, "ticks"))
	}
	return nil, fmt.Errorf("there is no ticker called %q", means)
}

func openTickerToSetUp(dir, means string) (*ticker, error) {
	setUpFile := filepath.Join(dir, "set-up")
	var t *ticker
	var err error
	switch setUp := exists(setUpFile); {
	case means == "mapped":
		t, err = formattedTicker(dir, "ticks", !setUp)
	case means == "alternating" && !setUp:
		t, err = formattedTicker(dir, "ticks-a", true)
	case means == "alternating":
		t, err = openTicker(dir, means)
	default:
		t, err = openTicker(dir, means)
		err = cmp.Or(err, os.WriteFile(filepath.Join(dir, "pid"), fmt.Appendln(nil, os.Getpid()), 0o644))
	}
	if err != nil {
		return nil, err
	}
	t.setUpFile = setUpFile
	return t, nil
}

func formattedTicker(dir, name string, mayFormat bool) (*ticker, error) {
	if err := joinOrFormat(dir, name, mayFormat); err != nil {
		return nil, err
	}
	t, err := mappedTicker(dir, name)
	if err != nil {
		return nil, err
	}
	return t, t.set(headerWord, 1)
}

// joinOrFormat takes a shared lock for the life of the process. The first to come may empty the file of ticks.
func joinOrFormat(dir, name string, mayFormat bool) error {
	lock, err := unix.Open(filepath.Join(dir, "lock"), unix.O_RDWR|unix.O_CREAT, 0o644)
	if err == nil && mayFormat && unix.Flock(lock, unix.LOCK_EX|unix.LOCK_NB) == nil {
		err = os.WriteFile(filepath.Join(dir, name), nil, 0o644)
	}
	return cmp.Or(err, unix.Flock(lock, unix.LOCK_SH))
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

func (t *ticker) setUp(http.ResponseWriter, *http.Request) (any, error) {
	return true, os.WriteFile(t.setUpFile, nil, 0o644)
}

// copyHeader is a read that stores no new value: it copies the header to the word that its query names.
func (t *ticker) copyHeader(_ http.ResponseWriter, r *http.Request) (any, error) {
	to, errNumber := number(r.URL.Query().Get("to"))
	header, errHeader := t.get(headerWord)
	if err := cmp.Or(errNumber, errHeader); err != nil {
		return nil, err
	}
	return header, t.set(to, header)
}

func mappedTicker(dir, name string) (*ticker, error) {
	words, err := mapFile(dir, name, tickFileBytes)
	return &ticker{
		get: func(n int64) (int64, error) { return int64(binary.NativeEndian.Uint64(words[8*n:])), nil },
		set: func(n, value int64) error { binary.NativeEndian.PutUint64(words[8*n:], uint64(value)); return nil },
	}, err
}

func copyTicks(dir, from, to string) error {
	words, err := os.ReadFile(filepath.Join(dir, from))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.WriteFile(filepath.Join(dir, to), words, 0o644)
}

func alternatingTicker(dir string) (*ticker, error) {
	pointer, from, to := filepath.Join(dir, "ticks"), "ticks-a", "ticks-b"
	if current, _ := os.Readlink(pointer); current == to {
		from, to = to, from
	}
	_ = os.Remove(pointer + ".new") // which a kill may have left
	if err := errors.Join(copyTicks(dir, from, to), os.Symlink(to, pointer+".new"), os.Rename(pointer+".new", pointer)); err != nil {
		return nil, err
	}
	return mappedTicker(dir, to)
}

// swappedTicker truncates a file of the same name at every start, but never the same file twice in a row.
func swappedTicker(dir string) (*ticker, error) {
	if err := copyTicks(dir, "ticks", "spare"); err != nil {
		return nil, err
	}
	spare, current := filepath.Join(dir, "spare"), filepath.Join(dir, "ticks")
	err := unix.Renameat2(unix.AT_FDCWD, spare, unix.AT_FDCWD, current, unix.RENAME_EXCHANGE)
	if errors.Is(err, fs.ErrNotExist) { // at the first start
		err = os.WriteFile(current, nil, 0o644)
		err = errors.Join(err, os.Truncate(spare, tickFileBytes))
	}
	if err != nil {
		return nil, err
	}
	return mappedTicker(dir, "ticks")
}

// preparedTicker keeps its ticks in a file that was called "spare" when the start first changed it.
func preparedTicker(dir string) (*ticker, error) {
	spare := filepath.Join(dir, "spare")
	err := errors.Join(copyTicks(dir, "ticks", "spare"), os.Rename(spare, filepath.Join(dir, "ticks")), os.WriteFile(spare, make([]byte, 8), 0o644))
	if err != nil {
		return nil, err
	}
	return mappedTicker(dir, "ticks")
}

// linkedTicker changes no file that exists. The latest tick is the number of links.
func linkedTicker(dir string) (*ticker, error) {
	return &ticker{
		get: func(n int64) (int64, error) {
			if n == 0 {
				links, err := os.ReadDir(dir)
				return int64(len(links)), err
			}
			tag, err := os.Readlink(filepath.Join(dir, fmt.Sprint(n)))
			if err != nil {
				return 0, nil // never written
			}
			return strconv.ParseInt(tag, 10, 64)
		},
		set: func(n, value int64) error {
			if n == 0 {
				return nil
			}
			return os.Symlink(fmt.Sprint(value), filepath.Join(dir, fmt.Sprint(n)))
		},
	}, os.MkdirAll(dir, 0o755)
}

func (t *ticker) tick() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.setUpFile != "" && !exists(t.setUpFile) {
		return nil
	}
	last, err := t.get(0)
	if err != nil || 8*(last+2) > tickFileBytes {
		return err
	}
	if err := t.set(last+1, rand.Int64()); err != nil {
		return err
	}
	return t.set(0, last+1)
}

func (t *ticker) answer(_ http.ResponseWriter, r *http.Request) (any, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, errLast := t.get(0)
	n, errNumber := number(cmp.Or(r.URL.Query().Get("n"), fmt.Sprint(last)))
	if err := cmp.Or(errLast, errNumber); err != nil || n == 0 || n > last {
		return "0 0", err
	}
	tag, err := t.get(n)
	return fmt.Sprint(n, tag), err
}
