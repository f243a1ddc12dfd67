package main

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// job sometimes outlasts its next times.
func job() {
	due := must(time.Parse(time.RFC3339, os.Getenv("DRIFTWELL_SCHEDULED_TIME")))
	with("/data/"+chain.JobsFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, func(f *os.File) {
		marks := json.NewEncoder(io.MultiWriter(os.Stdout, f))
		check(marks.Encode(chain.JobMark{Due: due, At: time.Now().UTC()}))
		if chain.IsLongRun(due) {
			time.Sleep(chain.LongRun)
		} else if rand.N(6) == 0 {
			time.Sleep(chain.JobPeriod * 5 / 2)
		}
		check(marks.Encode(chain.JobMark{Due: due, At: time.Now().UTC(), Ends: true}))
	})
}

func migrate(name string) {
	with("/data/"+chain.MigrationsFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, func(f *os.File) {
		must(f.WriteString(name + "\n"))
	})
}
