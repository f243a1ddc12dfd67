package chain

// What the app leaves outside its own log.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"
)

// SyncMeans are the calls by which the app can sync.
var SyncMeans = []string{"fsync", "fdatasync", "directory", "msync", "sync_file_range", "O_DSYNC"}

// Hearer is a second service of the same app, to whose log a [Telling] write adds two entries.
// Both have that write's name. The attempt of the first is Begins, and that of the second is a [Place].
const (
	Hearer     = "hearer"
	HearerPort = 9090
	Begins     = "begins"
)

// Outside is the address of a server of the check's own, which takes the [Hearer]'s calls as lines at [HearerPort],
// and as names in DNS queries. It is set aside for documents, and exists only in a scenario's private network.
const Outside = "203.0.113.2"

// MigrationsFile is in the state, and has a line for each run of a deploy's job.
const MigrationsFile = "migrations"

// Place names a history in one word.
func Place(length int, hash string) string { return fmt.Sprint(length, "/", hash) }

// JobsFile is in the state, and has each [JobMark] as a line of JSON. The job prints the same lines.
const JobsFile = "jobs"

// JobPeriod is the time from each of the job's times to the next.
const JobPeriod = time.Second

// IsLongRun reports whether the run for a time takes [LongRun].
func IsLongRun(due time.Time) bool { return due.Unix()%20 == 0 }

// LongRun is long enough for a fault to be aimed at it.
const LongRun = 6 * JobPeriod

// JobMark is what a run of the scheduled job leaves as it begins, and again as it ends.
type JobMark struct {
	Due, At time.Time
	Ends    bool `json:",omitempty"`
}

const countAttribute = "user.count"

// SetCountAttribute keeps a number in an extended attribute.
func SetCountAttribute(path string, count int) error {
	return syscall.Setxattr(path, countAttribute, binary.BigEndian.AppendUint64(nil, uint64(count)), 0)
}

// CountAttribute returns that number, or 0 if the file has none.
func CountAttribute(path string) (int, error) {
	var value [8]byte
	_, err := syscall.Getxattr(path, countAttribute, value[:])
	if errors.Is(err, syscall.ENODATA) {
		return 0, nil
	}
	return int(binary.BigEndian.Uint64(value[:])), err
}
