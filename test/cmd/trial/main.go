// Command trial compares rules for stolen time: trial TRACES.json SEED DAYS RULES...
package main

import (
	"encoding/json"
	"fmt"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

func main() {
	var traces [][]float64
	b, _ := os.ReadFile(os.Args[1])
	json.Unmarshal(b, &traces)
	first, _ := strconv.Atoi(os.Args[2])
	n, _ := strconv.Atoi(os.Args[3])
	for _, limp.Trial = range os.Args[4:] {
		line := fmt.Sprintf("%-8s", limp.Trial)
		for _, kind := range []string{"drawn", "real"} {
			var w, r, wr, sp, sv float64
			var mv, cp, vt, bo int
			for seed := uint64(first); seed < uint64(first+n); seed++ {
				d := placesim.Shared(days.Generate(days.Reference(), seed, 30*time.Minute))
				d.Peak, d.WriteShare, d.StateBytes, d.Linearizable = 6000, 0.2, 8<<30, seed%2 == 0
				if kind == "real" {
					p := rand.New(rand.NewPCG(seed, 1)).Perm(len(traces))
					d.Withholds = func(m int, at time.Duration) float64 {
						t := traces[p[m]]
						i := int(at/time.Second/10) % (2 * len(t))
						return t[min(i, 2*len(t)-1-i)]
					}
				}
				o, err := d.Play()
				if err != nil {
					panic(err)
				}
				w += o.Planner
				r += o.Requests
				wr += o.Writes
				sp += o.StarvedPrimary
				sv += o.StarvedVoter
				vt += o.Votes
				cp += len(o.Of(placement.AddCopy))
				ms := o.Of(placement.Move)
				mv += len(ms)
				for i := 1; i < len(ms); i++ {
					if ms[i].At-ms[i-1].At < time.Minute {
						bo++
					}
				}
			}
			line += fmt.Sprintf(" | %s %.1fms sp %.2f sv %.2f mv %d quick %d cp %d votes %d", kind, 1000*w/r, 100*sp/wr, 100*sv/wr, mv, bo, cp, vt)
		}
		fmt.Println(line)
	}
}
