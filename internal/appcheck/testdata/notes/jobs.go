package main

import (
	"net/http"
	"os"
	"sync"
	"time"
)

const jobPath = "/data/job"

var (
	jobMu  sync.Mutex
	jobEnd = time.AfterFunc(time.Hour, func() { setJob("done") })
)

// startJob begins a job, in place of any other, that takes as long as ?for= says.
func startJob(w http.ResponseWriter, r *http.Request) {
	length, err := time.ParseDuration(r.FormValue("for"))
	must(err)
	setJob("running")
	jobEnd.Reset(length)
	w.WriteHeader(http.StatusAccepted)
}

func setJob(state string) {
	jobMu.Lock()
	defer jobMu.Unlock()
	replace(jobPath, []byte(state))
}

func showJob(w http.ResponseWriter, _ *http.Request) {
	state, _ := os.ReadFile(jobPath)
	_, _ = w.Write(state)
}
