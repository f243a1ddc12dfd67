// Driftload puts a booking app under load through its gateways, records every
// attempt, and checks the record against Driftwell's promises.
//
//	driftload run --host quaystall --level session --rate 6000 --for 1m london=http://10.0.0.1:80 tokyo=http://10.0.1.1:80
//	driftload check [--json] load.record
//
// run checks its own record when it ends, which an interrupt makes it do early.
// The exit status is 0 if every promise held, 1 if one did not, and 2 if there is no verdict.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

var (
	errUsage  = errors.New("usage: driftload run [flags] [SITE=]URL... | driftload check [flags] RECORD")
	errBroken = errors.New("promises were broken")
)

func main() {
	err := errUsage
	if len(os.Args) > 1 && os.Args[1] == "run" {
		err = run(os.Args[2:])
	} else if len(os.Args) > 1 && os.Args[1] == "check" {
		err = recheck(os.Args[2:])
	}
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "driftload:", err)
	if errors.Is(err, errBroken) {
		os.Exit(1)
	}
	os.Exit(2)
}

func run(args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	verdict := newVerdict(flags)
	config := load.Config{Mix: load.DefaultMix}
	flags.StringVar(&config.Host, "host", "quaystall", "the service's name")
	flags.StringVar(&config.Path, "out", "load.record", "where to save the record")
	flags.Float64Var(&config.Rate, "rate", 1000, "requests a second, over all sites; with --day, at the one whose noon it is")
	flags.Float64Var(&config.Mix.Writes, "writes", config.Mix.Writes, "the share of requests that are writes")
	flags.Float64Var(&config.Mix.Hops, "hops", config.Mix.Hops, "the share of requests whose client changes site")
	flags.Float64Var(&config.Mix.ReadAfterWrite, "read-after-write", config.Mix.ReadAfterWrite, "the share of writes that are read back at once")
	flags.Uint64Var(&config.Seed, "seed", 0, "the workload's seed (default random)")
	flags.Float64Var(&config.RealBrowsers, "browsers", 0, "the share of clients that are browsers")
	flags.StringVar(&config.Home, "home", "", "the host at which browsers know the service (default HOST.localhost)")
	flags.BoolVar(&config.Bare, "bare", false, "the URL is the app's own, with no Driftwell before it")
	flags.BoolVar(&config.Impatient, "impatient", false, "abandon attempts after 0.3 to 3 s and retry, often at another site")
	day := flags.Duration("day", 0, "make demand follow the sun, which passes the sites in their order once in this time")
	length := flags.Duration("for", 30*time.Second, "how long to keep the load up")
	if err := flags.Parse(args); err != nil || flags.NArg() == 0 {
		return errUsage
	}
	for _, arg := range flags.Args() {
		site, url, named := strings.Cut(arg, "=")
		if !named {
			url = arg
		}
		config.Gateways = append(config.Gateways, load.Gateway{Site: site, URL: strings.TrimSuffix(url, "/")})
	}
	if *day > 0 {
		config.Demand = followTheSun(config.Gateways, config.Rate, *day)
	}
	config.Level, config.Staleness = verdict.options.Level, verdict.options.Staleness

	// The live heap is tiny, so by default the collector would run often enough to make requests late.
	gcPercent := debug.SetGCPercent(1000)
	r, err := load.Start(context.Background(), config)
	if err != nil {
		return err
	}
	showProgress(r, *length)
	errFinish := r.Finish()
	debug.SetGCPercent(gcPercent)
	return errors.Join(errFinish, verdict.give(config.Path))
}

// followTheSun gives each site a noon, at which it sends the peak rate, and a night of a twentieth of that.
func followTheSun(gateways []load.Gateway, peak float64, day time.Duration) func(string, time.Duration) float64 {
	const night = 0.05
	var sites []string
	for _, g := range gateways {
		if !slices.Contains(sites, g.Site) {
			sites = append(sites, g.Site)
		}
	}
	return func(site string, at time.Duration) float64 {
		noon := float64(slices.Index(sites, site)) / float64(len(sites))
		sun := max(0, math.Cos(2*math.Pi*(at.Seconds()/day.Seconds()-noon)))
		return peak * (night + (1-night)*sun*sun)
	}
}

// showProgress returns when the time is up, or at the first interrupt.
func showProgress(r *load.Run, length time.Duration) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	fmt.Fprintln(os.Stderr, "seed", r.Seed())
	for ticks := time.Tick(5 * time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			fmt.Fprintf(os.Stderr, "%4.0f s: %d writes, %d reads\n", r.Elapsed().Seconds(), r.Writes(), r.Reads())
		}
	}
}

func recheck(args []string) error {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	verdict := newVerdict(flags)
	if err := flags.Parse(args); err != nil || flags.NArg() != 1 {
		return errUsage
	}
	return verdict.give(flags.Arg(0))
}

type verdict struct {
	options check.Options
	asJSON  bool
}

func newVerdict(flags *flag.FlagSet) *verdict {
	v := &verdict{}
	flags.StringVar(&v.options.Level, "level", "", "the service's level (default: the record's, or linearizable)")
	flags.DurationVar(&v.options.Staleness, "staleness", 0, "the bound, for bounded-staleness")
	flags.IntVar(&v.options.MinWrites, "min-writes", 100, "fail unless this many writes succeeded")
	flags.IntVar(&v.options.MinReads, "min-reads", 100, "fail unless this many reads succeeded")
	flags.BoolVar(&v.options.AppMayFail, "app-may-fail", false, "allow the app's own 500s")
	flags.DurationVar(&v.options.Timeout, "timeout", 5*time.Minute, "give up on a check that takes longer")
	flags.BoolVar(&v.asJSON, "json", false, "print the report as JSON")
	return v
}

func (v *verdict) give(path string) error {
	report, err := check.File(context.Background(), path, v.options)
	if err != nil {
		return err
	}
	if v.asJSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report.Summary)
	}
	if broken := report.Err(); broken != nil {
		return fmt.Errorf("%w:\n%w", errBroken, broken)
	}
	fmt.Fprintln(os.Stderr, "every promise of", report.Level, "held")
	return err
}
