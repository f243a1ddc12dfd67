package telemetry

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// A node keeps an eighth of its limit on open files, within these bounds, and
	// spareMemoryBytes, for the members that it has.
	minSpareFiles, maxSpareFiles = 128, 4096
	spareMemoryBytes             = 128 << 20
	// limitsTTL is how long a reading is used, since counting open files takes time.
	limitsTTL = time.Second
)

// Limits tells whether this node is too near its limit of open files or memory to take
// another member. The zero Limits is ready to use, and is safe for concurrent use.
type Limits struct {
	mu      sync.Mutex
	readAt  time.Time
	reached string
}

// Reached says which limit the node is at. It is empty if it is at neither.
func (l *Limits) Reached() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.readAt) >= limitsTTL {
		l.reached, l.readAt = limitReached(), time.Now()
	}
	return l.reached
}

// LimitAt asks a node for [Limits.Reached] and its free disk. A node that does not answer is at no limit.
func LimitAt(ctx context.Context, peers *peer.Mesh, node id.Node) (reached string, freeDiskBytes int64) {
	ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
	defer cancel()
	v, err := peer.CallJSON[vitals](ctx, peers, node, methodVitals, struct{}{})
	if err != nil {
		return "", math.MaxInt64
	}
	return v.LimitReached, v.Free.DiskBytes
}

func limitReached() string {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		open, err := openFiles()
		if errors.Is(err, syscall.EMFILE) || open+min(max(limit.Cur/8, minSpareFiles), maxSpareFiles) > limit.Cur {
			return fmt.Sprintf("it is near its limit of %d open files", limit.Cur)
		}
	}
	if free := freeOfMachine().MemoryBytes; free > 0 && free < spareMemoryBytes {
		return fmt.Sprintf("it has less than %d MiB of memory free", spareMemoryBytes>>20)
	}
	return ""
}

func openFiles() (uint64, error) {
	const dir = "/proc/self/fd"
	// Since Linux 6.2 the directory's size is the count.
	if info, err := os.Stat(dir); err == nil && info.Size() > 0 {
		return uint64(info.Size()), nil
	}
	entries, err := os.ReadDir(dir)
	return uint64(len(entries)), err
}

// FreeMemoryBytes returns how much more memory the node can take, or zero if the kernel will not say.
func FreeMemoryBytes() int64 { return freeOfMachine().MemoryBytes }
