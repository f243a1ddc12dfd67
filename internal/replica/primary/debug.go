package primary

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture"
)

var dbg struct {
	sync.Mutex
	m    map[string][]time.Duration
	last time.Time
	st   capture.Stats
}

func (p *Primary) dbg(name string, d time.Duration) {
	dbg.Lock()
	defer dbg.Unlock()
	if time.Since(dbg.last) > 2*time.Second {
		f, _ := os.OpenFile(os.Getenv("DRIFTWELL_STATS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		st := p.cfg.Mount.(interface{ Stats() capture.Stats }).Stats()
		s := fmt.Sprintf("n%d p%d f%d", len(dbg.m["seal"]), st.Passes-dbg.st.Passes, st.Freezes-dbg.st.Freezes)
		for _, k := range []string{"seal", "enc", "com"} {
			if v := dbg.m[k]; len(v) > 0 {
				slices.Sort(v)
				s += fmt.Sprintf(" %d/%d", v[len(v)/2].Microseconds(), v[len(v)*9/10].Microseconds())
			}
		}
		fmt.Fprintln(f, s)
		f.Close()
		dbg.m, dbg.last, dbg.st = map[string][]time.Duration{}, time.Now(), st
	}
	dbg.m[name] = append(dbg.m[name], d)
}
