// Promises plays scenarios against a driftwell program, and judges each by the promises. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/test/promises/scenario"
)

// The exit codes.
const (
	allHeld      = 0
	breach       = 1
	inconclusive = 2
)

var (
	app     = flag.String("app", "", "the static `program` that is built from ./app")
	old     = flag.String("old", "", "the `program` of the last release, from which the scenarios upgrade-* begin")
	seed    = flag.Uint64("seed", 0, "the seed of the faults (default: a new one for each scenario)")
	verbose = flag.Bool("v", false, "print each fault as it is struck, and each rule that held")
	jobs    = flag.Int("jobs", 1, "how many scenarios to play side by side; each needs three or four cores")
	keep    = flag.Bool("keep", false, "keep the record and the logs even of a run that held")
)

// size is that of the scenarios scale-*.
var size = scenario.FullSize

func main() {
	if scenario.IsApart() {
		os.Exit(playApart())
	}
	flag.IntVar(&size.Rate, "rate", size.Rate, "the `requests` a second of the scenarios scale-*")
	flag.IntVar(&size.StateMiB, "state-mib", size.StateMiB, "the `size` of their state")
	flag.IntVar(&size.Sites, "sites", size.Sites, "the `number` of their sites")
	flag.Usage = usage
	flag.Parse()
	err := size.Check()
	if err != nil {
		fmt.Fprintln(os.Stderr, "-rate, -state-mib and -sites:", err)
		os.Exit(inconclusive)
	}
	chosen, ok := choose(flag.Args()[min(1, flag.NArg()):])
	driftwell, err := filepath.Abs(flag.Arg(0))
	if flag.NArg() == 0 || !ok || *jobs < 1 || err != nil {
		usage()
		os.Exit(inconclusive)
	}
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)

	if *jobs > 1 {
		slices.SortStableFunc(chosen, longestFirst)
	}
	os.Exit(summarize(playAll(ctx, chosen, driftwell)))
}

// playApart is the process that [scenario.Run] starts for a scenario that needs a network of its own.
func playApart() int {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if err := scenario.PlayApart(ctx); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return inconclusive
	}
	return allHeld
}

// playAll begins the scenarios in their order. Side by side, each one's report is printed whole when it ends.
func playAll(ctx context.Context, chosen []scenario.Scenario, driftwell string) []outcome {
	outcomes, turns := make([]outcome, len(chosen)), make(chan struct{}, *jobs)
	var wg sync.WaitGroup
	for i, s := range chosen {
		turns <- struct{}{}
		if ctx.Err() != nil {
			outcomes[i] = outcome{name: s.Name, err: ctx.Err()}
			<-turns
			continue
		}
		setting := scenario.Setting{Driftwell: driftwell, Old: *old, App: *app, Seed: *seed}
		if setting.Seed == 0 {
			setting.Seed = 1 + rand.Uint64N(1e6)
		}
		wg.Go(func() {
			defer func() { <-turns }()
			var held heldOutput
			out := io.Writer(&held)
			if *jobs == 1 {
				out = os.Stdout
			}
			outcomes[i] = play(ctx, out, s, setting)
			fmt.Print(held.text.String())
		})
	}
	wg.Wait()
	return outcomes
}

// heldOutput collects what a scenario's goroutines print.
type heldOutput struct {
	mu   sync.Mutex
	text strings.Builder
}

func (h *heldOutput) Write(p []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.text.Write(p)
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: run [FLAG...] PATH/TO/driftwell [SCENARIO...]")
	flag.PrintDefaults()
	fmt.Fprintln(os.Stderr, "\nScenarios, which patterns such as 'storm-*' also choose (default: all but scale-*):")
	for _, s := range choices() {
		fmt.Fprintf(os.Stderr, "  %-22s %s\n", s.Name, s.About)
	}
}

func choices() []scenario.Scenario { return append(scenario.All(), scenario.AtScale(size)...) }

// choose returns the scenarios that match each pattern in turn, and whether each matched any.
func choose(patterns []string) (chosen []scenario.Scenario, ok bool) {
	if len(patterns) == 0 {
		return scenario.All(), true
	}
	for _, pattern := range patterns {
		matches := slices.DeleteFunc(choices(), func(s scenario.Scenario) bool {
			matched, _ := path.Match(pattern, s.Name)
			return !matched
		})
		if len(matches) == 0 {
			return nil, false
		}
		chosen = append(chosen, matches...)
	}
	return chosen, true
}
