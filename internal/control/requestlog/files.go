package requestlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// keepFor is the age at which a file is removed, and fillFor is how long one is added to.
	keepFor, fillFor = 7 * 24 * time.Hour, 24 * time.Hour
	maxFileBytes     = 256 << 10
	// leastBoundBytes lets the record say something even of a disk that is full.
	leastBoundBytes = 2 << 20
	// blockBytes is what the smallest file takes of the disk.
	blockBytes = 4 << 10
	// nameFormat has the three parts of an [Owner], the contents and the position of the first line.
	nameFormat = "%s@%s@%d@%d@%d.jsonl"
)

// contents is what a file holds. Periods have files of their own, so that a flood of entries does not displace them.
type contents int

const (
	entries contents = iota
	periods
	shelves
)

// shelf names a series of files.
type shelf struct {
	owner Owner
	of    contents
}

// file has the lines from first on, and none after last.
type file struct {
	first, last Position
	bytes       int64
	// isOpen is set while the file is known to end in a whole line.
	isOpen bool
}

func (f file) diskBytes() int64 { return (f.bytes + blockBytes - 1) / blockBytes * blockBytes }

// files is a directory of shelves. One goroutine changes it, and any may read it.
type files struct {
	dir      string
	maxBytes int64
	load     func()

	// mu is never held across a call to the disk.
	mu      sync.Mutex
	shelves map[shelf][]file // oldest first
	bytes   int64
	// boundBytes is less than maxBytes on a disk that is short. It is zero until [files.growBy] is called.
	boundBytes int64
}

func newFiles(dir string, maxBytes int64) *files {
	f := &files{dir: dir, maxBytes: maxBytes, shelves: map[shelf][]file{}}
	f.load = sync.OnceFunc(f.list)
	return f
}

func (f *files) path(at shelf, first Position) string {
	name := fmt.Sprintf(nameFormat, at.owner.Service, at.owner.Tenant, at.owner.DeployedAs, at.of, first)
	return filepath.Join(f.dir, name)
}

// list finds the files of earlier runs. Its names sort by position, which has 16 digits.
func (f *files) list() {
	found, _ := os.ReadDir(f.dir) // A directory that cannot be read cannot be written either, and that is reported.
	for _, item := range found {
		var at shelf
		var first Position
		service, rest, _ := strings.Cut(item.Name(), "@")
		tenant, rest, _ := strings.Cut(rest, "@")
		_, err := fmt.Sscanf(rest, "%d@%d@%d.jsonl", &at.owner.DeployedAs, &at.of, &first)
		info, statErr := item.Info()
		if err == nil && statErr == nil {
			at.owner.Tenant, at.owner.Service = id.Tenant(tenant), service
			// A file's time comes from a coarser clock than positions do.
			f.put(at, file{first: first, last: PositionAt(info.ModTime().Add(time.Second)), bytes: info.Size()})
		}
	}
}

// of returns a shelf's files, oldest first.
func (f *files) of(at shelf) []file {
	f.load()
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.shelves[at])
}

// put notes a shelf's newest file.
func (f *files) put(at shelf, newest file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	list := f.shelves[at]
	if n := len(list); n > 0 && list[n-1].first == newest.first {
		f.bytes -= list[n-1].diskBytes()
		list = list[:n-1]
	}
	f.shelves[at] = append(list, newest)
	f.bytes += newest.diskBytes()
}

// add writes lines, whose positions rise. After an error, those beyond the first saved may be added again.
func (f *files) add(at shelf, lines []line) (saved int, _ error) {
	total := len(lines)
	var target file
	if list := f.of(at); len(list) > 0 {
		target = list[len(list)-1]
	}
	for len(lines) > 0 {
		if !target.isOpen || target.bytes >= f.fileBytes() || target.first < PositionAt(time.Now().Add(-fillFor)) {
			target = file{first: lines[0].At}
		}
		var text bytes.Buffer
		for encoder := json.NewEncoder(&text); len(lines) > 0 && target.bytes+int64(text.Len()) < f.fileBytes(); {
			_ = encoder.Encode(lines[0]) // Nothing in a line can fail to be encoded.
			target.last, lines = lines[0].At, lines[1:]
		}
		flags := os.O_APPEND
		if target.bytes == 0 {
			flags = os.O_TRUNC
		}
		target.bytes += int64(text.Len())
		err := errors.Join(os.MkdirAll(f.dir, 0o700), disk.WriteFile(f.path(at, target.first), flags, 0o600, &text))
		target.isOpen = err == nil
		f.put(at, target)
		f.makeRoom()
		if err != nil {
			return saved, err
		}
		saved = total - len(lines)
		if list := f.of(at); len(list) == 0 {
			target = file{} // It has had to go itself.
		}
	}
	return saved, nil
}

// growBy lets the files grow by roomBytes at most. While that is negative they keep their size, and only turn over.
func (f *files) growBy(roomBytes int64) {
	f.load()
	f.mu.Lock()
	defer f.mu.Unlock()
	if roomBytes >= 0 || f.boundBytes == 0 {
		f.boundBytes = min(f.maxBytes, max(leastBoundBytes, f.bytes+max(0, roomBytes)))
	}
}

// fileBytes keeps files small beside the bound, since room is made a file at a time.
func (f *files) fileBytes() int64 { return min(maxFileBytes, max(blockBytes, f.maxBytes/32)) }

// makeRoom removes the oldest files of the tenant that has the most, and of that tenant's largest shelf.
func (f *files) makeRoom() {
	for {
		at, isOver := f.largest()
		if !isOver {
			return
		}
		f.removeOldest(at)
	}
}

func (f *files) largest() (largest shelf, isOver bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bytes <= f.boundBytes {
		return largest, false
	}
	ofTenant, ofShelf := map[id.Tenant]int64{}, map[shelf]int64{}
	for at, list := range f.shelves {
		for _, one := range list {
			ofTenant[at.owner.Tenant] += one.diskBytes()
			ofShelf[at] += one.diskBytes()
		}
	}
	var most [2]int64
	for at := range ofShelf {
		if size := [2]int64{ofTenant[at.owner.Tenant], ofShelf[at]}; slices.Compare(size[:], most[:]) > 0 {
			largest, most = at, size
		}
	}
	return largest, true
}

func (f *files) removeOldest(at shelf) {
	f.mu.Lock()
	oldest := f.shelves[at][0]
	f.shelves[at] = f.shelves[at][1:]
	if len(f.shelves[at]) == 0 {
		delete(f.shelves, at)
	}
	f.bytes -= oldest.diskBytes()
	f.mu.Unlock()
	_ = os.Remove(f.path(at, oldest.first)) // One that stays is found again by the next run.
}

func (f *files) allShelves() []shelf {
	f.load()
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.shelves))
}

// removeUnwanted removes the files that are too old, and those of services that are gone.
func (f *files) removeUnwanted(isGone func(Owner) bool) {
	tooOld := PositionAt(time.Now().Add(-keepFor))
	for _, at := range f.allShelves() {
		for _, one := range f.of(at) {
			if one.last > tooOld && !isGone(at.owner) {
				break
			}
			f.removeOldest(at)
		}
	}
}

// read returns a file's whole lines. A file that has just been removed has none.
func (f *files) read(at shelf, one file) (lines []line, _ error) {
	text, err := os.ReadFile(f.path(at, one.first))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for encoded := range bytes.Lines(text) {
		var l line
		if json.Unmarshal(encoded, &l) == nil && (at.of == entries && l.Entry != nil || at.of == periods && l.Period != nil) {
			lines = append(lines, l)
		}
	}
	return lines, nil
}
