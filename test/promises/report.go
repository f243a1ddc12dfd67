package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/rules"
	"github.com/driftwell/driftwell/test/promises/scenario"
)

// A run with less traffic than this proves nothing.
const leastSaved, leastReads = 10, 100

// outcome is how one scenario ended.
type outcome struct {
	name string
	seed uint64
	took time.Duration
	figures
	// broken counts the breaches of rules and claims under each promise.
	broken map[int]int
	// err says why the run is inconclusive.
	err error
}

type figures struct {
	attempts, saved, queued, reads, readsAtCopies int
	refused, inDoubt, faults, operations          int
	longestStop                                   time.Duration // between two saved writes
}

func measure(r *record.Record) figures {
	f := figures{attempts: len(r.Attempts), faults: len(r.Faults), operations: len(r.Operations)}
	var lastSaved time.Duration
	for _, a := range r.Attempts {
		switch {
		case a.Saved() && !a.Replayed:
			f.saved++
			if lastSaved != 0 {
				f.longestStop = max(f.longestStop, a.End-lastSaved)
			}
			lastSaved = a.End
		case a.Kind == record.Write && a.Queued:
			f.queued++
		case a.Kind == record.Read && a.View != nil:
			f.reads++
			if a.ServedBy != a.Primary {
				f.readsAtCopies++
			}
		case a.Code == "in-doubt":
			f.inDoubt++
		case a.Code != "" && a.Status == 503:
			f.refused++
		}
	}
	for _, instance := range r.Instances {
		of := measure(instance)
		f.attempts, f.saved, f.reads = f.attempts+of.attempts, f.saved+of.saved, f.reads+of.reads
		f.refused, f.inDoubt = f.refused+of.refused, f.inDoubt+of.inDoubt
	}
	return f
}

func promises(numbers []int) string {
	var names []string
	for _, n := range numbers {
		names = append(names, fmt.Sprint("P", n))
	}
	return strings.Join(names, " ")
}

// play runs and judges one scenario, and prints what was found.
func play(ctx context.Context, out io.Writer, s scenario.Scenario, setting scenario.Setting) outcome {
	fmt.Fprintf(out, "=== %s (seed %d): %s\n", s.Name, setting.Seed, s.About)
	o := outcome{name: s.Name, seed: setting.Seed, broken: map[int]int{}}
	setting.Dir, o.err = os.MkdirTemp("", s.Name+"-")
	if o.err != nil {
		return o
	}
	story, err := os.Create(filepath.Join(setting.Dir, "story.txt"))
	o.err = err
	if err != nil {
		return o
	}
	defer story.Close()
	setting.Logf = func(format string, args ...any) {
		fmt.Fprintf(story, format+"\n", args...)
		if *verbose {
			fmt.Fprintf(out, format+"\n", args...)
		}
	}

	began := time.Now()
	r, err := scenario.Run(ctx, s, setting)
	o.took, o.figures, o.err = time.Since(began), measure(r), err
	o.judge(out, r)
	if len(s.MustBreak) > 0 {
		if slices.ContainsFunc(s.MustBreak, func(n int) bool { return o.broken[n] == 0 }) {
			o.err = errors.Join(o.err, fmt.Errorf("it should have broken %s", promises(s.MustBreak)))
		}
		clear(o.broken)
		fmt.Fprintln(out, "    This scenario breaks promises on purpose, so those do not count.")
	}
	fmt.Fprintf(out, "    %s\n", o.verdict())

	if len(o.broken) == 0 && o.err == nil && !*keep {
		_ = os.RemoveAll(setting.Dir)
	} else if data, err := json.Marshal(r); err == nil && os.WriteFile(filepath.Join(setting.Dir, "record.json"), data, 0o644) == nil {
		fmt.Fprintf(out, "    The story, the record and the logs are in %s\n", setting.Dir)
	}
	return o
}

func (o *outcome) judge(out io.Writer, r *record.Record) {
	for _, v := range rules.Judge(r) {
		if v.Breaches == 0 {
			if *verbose && v.Judged > 0 {
				fmt.Fprintf(out, "    held    P%d: %s (%d)\n", v.Promise, v.Name, v.Judged)
			}
			continue
		}
		fmt.Fprintf(out, "    BROKEN  P%d: %s (fails %d of %d)\n", v.Promise, v.Name, v.Breaches, v.Judged)
		for _, example := range v.Examples {
			fmt.Fprintf(out, "            %.700s\n", strings.ReplaceAll(example, "\n", " "))
		}
		o.broken[v.Promise] += v.Breaches
	}
	planted, blind := rules.Doubt(r)
	fmt.Fprintf(out, "    Of %d breaches planted in this record, %d were found.\n", planted, planted-len(blind))
	if len(blind) > 0 {
		o.err = errors.Join(o.err, fmt.Errorf("these rules missed their planted breach: %q", blind))
	}
	if o.err == nil && (o.saved < leastSaved || o.reads < leastReads || !r.HasLog) {
		o.err = errors.New("too little traffic, or no final log")
	}
}

func (o *outcome) verdict() string {
	switch {
	case len(o.broken) > 0 && o.err != nil:
		return fmt.Sprintf("BROKEN: %s; and %v", promises(slices.Sorted(maps.Keys(o.broken))), o.err)
	case len(o.broken) > 0:
		return "BROKEN: " + promises(slices.Sorted(maps.Keys(o.broken)))
	case o.err != nil:
		return fmt.Sprint("INCONCLUSIVE: ", o.err)
	}
	return "held"
}

// summarize prints a table of the outcomes, and returns the exit code.
func summarize(outcomes []outcome) int {
	fmt.Println()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tSEED\tTOOK\tATTEMPTS\tSAVED\tQUEUED\tREADS\tAT COPIES\t503\tIN DOUBT\tFAULTS\tCOMMANDS\tLONGEST STOP\tVERDICT")
	code, broken := allHeld, map[int]int{}
	for _, o := range outcomes {
		fmt.Fprintf(table, "%s\t%d\t%.0fs\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.1fs\t%.200s\n", o.name, o.seed, o.took.Seconds(), o.attempts, o.saved, o.queued,
			o.reads, o.readsAtCopies, o.refused, o.inDoubt, o.faults, o.operations, o.longestStop.Seconds(), strings.ReplaceAll(o.verdict(), "\n", "; "))
		for n, count := range o.broken {
			broken[n] += count
		}
		if o.err != nil {
			code = inconclusive
		}
	}
	_ = table.Flush()
	if len(broken) == 0 {
		return code
	}
	fmt.Print("\nBreaches, by promise:")
	for _, n := range slices.Sorted(maps.Keys(broken)) {
		fmt.Printf(" P%d×%d", n, broken[n])
	}
	fmt.Println()
	return breach
}
