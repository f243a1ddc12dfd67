package queue

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/wire"
)

// The readings of other nodes' clocks are good for as long as this machine's own runs, so a file hands them to its next process.
// That is never synced, since it means nothing after a loss of power. Without it a write may expire early, and nothing worse.

const (
	clockFileSuffix   = ".clocks"
	maxClockFileBytes = 1 << 20
	clockSumBytes     = 8
)

// clockFile has each node's readings, oldest first.
type clockFile []reading

func (f *clockFile) code(c wire.Codec) {
	wire.List(c, (*[]reading)(f), func(r *reading) {
		r.theirs.code(c)
		wire.Signed(c, &r.asked)
		wire.Signed(c, &r.mine)
	})
}

// clockSum fails for a file of another boot, as it does for one that is damaged.
func (q *Queue) clockSum(data []byte) []byte {
	var w wire.Writer
	w.Fixed64(xxh3.HashSeed(data, q.cfg.Boot))
	return w
}

// saveClocks does nothing unless there is a new reading.
func (q *Queue) saveClocks() {
	if !q.clocks.unsaved.Swap(false) {
		return
	}
	var all clockFile
	q.clocks.mu.Lock()
	for node, last := range q.clocks.readings {
		all = append(append(all, q.clocks.earlier[node]...), last)
	}
	q.clocks.mu.Unlock()
	data := encode(&all)
	data = slices.Concat(q.clockSum(data), data)
	file, err := q.cfg.FS.Create(q.cfg.Dir + clockFileSuffix)
	if err == nil {
		_, err = file.WriteAt(data, 0)
		err = errors.Join(err, file.Truncate(int64(len(data))), file.Close())
	}
	if err != nil {
		q.cfg.Logger.Debug("cannot save the readings of other nodes' clocks", "error", err)
	}
}

func (q *Queue) loadClocks() {
	file, err := q.cfg.FS.Open(q.cfg.Dir + clockFileSuffix)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	size, err := file.Size()
	if err != nil || size < clockSumBytes || size > maxClockFileBytes {
		return
	}
	data, all := make([]byte, size), clockFile{}
	if _, err := file.ReadAt(data, 0); err != nil {
		return
	}
	if sum, data := data[:clockSumBytes], data[clockSumBytes:]; bytes.Equal(sum, q.clockSum(data)) && decode(data, &all) == nil {
		for _, r := range all {
			if r.theirs.node != "" {
				q.clocks.keep(r.theirs.node, r)
			}
		}
	}
}
