package main

import (
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const jobPath = "/data/job"

var (
	jobMu  sync.Mutex
	jobEnd = time.AfterFunc(time.Hour, func() { setJob("done") })
	// looksLeft counts down to the read before which the first job ends.
	looksLeft atomic.Int64
	firstJob  sync.Once
)

// startJob begins a job, in place of any other, that takes as long as ?for= says.
// With ?looks=, the first one ends just before that many reads of it, as it might on a busy machine.
func startJob(w http.ResponseWriter, r *http.Request) {
	length, err := time.ParseDuration(r.FormValue("for"))
	must(err)
	setJob("running")
	jobEnd.Reset(length)
	if looks, err := strconv.ParseInt(r.FormValue("looks"), 10, 64); err == nil {
		firstJob.Do(func() { looksLeft.Store(looks) })
	}
	w.WriteHeader(http.StatusAccepted)
}

func setJob(state string) {
	jobMu.Lock()
	defer jobMu.Unlock()
	replace(jobPath, []byte(state))
}

// showJob tells only whether a job is running if it has ?busy=, and then by its status.
func showJob(w http.ResponseWriter, r *http.Request) {
	if looksLeft.Add(-1) == 0 {
		setJob("done")
	}
	state, _ := os.ReadFile(jobPath)
	if r.FormValue("busy") != "" {
		if string(state) == "running" {
			w.WriteHeader(http.StatusAccepted)
		}
		return
	}
	_, _ = w.Write(state)
}
