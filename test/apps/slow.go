package apps

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"
)

// A slowStore has writes in flight at nearly every moment, some of them half
// done, and its files never stop changing even when it has no requests.
type slowStore struct{ orderedStore }

func openSlow(dir string) (store, error) {
	files, errFiles := openPlainFiles(dir)
	tick, errTick := openOrCreate(dir, "tick")
	tock, errTock := openOrCreate(dir, "tock")
	if err := cmp.Or(errFiles, errTick, errTock); err != nil {
		return nil, err
	}
	ticks, errTick := readCounter(tick, 0)
	tocks, errTock := readCounter(tock, 0)
	if err := cmp.Or(errTick, errTock); err != nil {
		return nil, err
	}
	if ticks != tocks && ticks != tocks+1 {
		return nil, torn("the background writer has %d ticks and %d tocks", ticks, tocks)
	}
	go keepTime(tick, tock, tocks)
	return slowStore{orderedStore{dawdlingFiles{files}}}, nil
}

// keepTime counts in two files for as long as the process lives. The first is
// never behind the second, and never more than one ahead.
func keepTime(tick, tock *os.File, count int64) {
	for range time.Tick(2 * time.Millisecond) {
		err := writeCounter(tick, 0, count+1)
		if err == nil {
			err = writeCounter(tock, 0, count+1)
		}
		if err != nil {
			slog.Error("background write failed", "err", err)
			continue
		}
		count++
	}
}

// linger delays the answer to a booking that is already saved. It holds no lock.
func (slowStore) linger() {
	if rand.N(100) == 0 {
		time.Sleep(500 * time.Millisecond)
	}
	time.Sleep(rand.N(20 * time.Millisecond))
}

// dawdlingFiles sometimes pauses between a booking's record and its commit.
type dawdlingFiles struct{ medium }

func (d dawdlingFiles) setRecord(ticket int64, record []byte) error {
	err := d.medium.setRecord(ticket, record)
	if rand.N(50) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
