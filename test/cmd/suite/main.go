// Suite runs the tests of `make test`, or some of its stages, side by side. Run it from the repository's root.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"

	"github.com/driftwell/driftwell/test/suite"
)

func main() {
	only := new(regexp.Regexp)
	flag.TextVar(only, "only", regexp.MustCompile(""), "run only the jobs whose names match this `pattern`")
	record := flag.Bool("record", false, "rewrite the costs of the jobs that pass")
	cores := flag.Int("cores", runtime.NumCPU(), "start as many jobs as a machine with this `number` of cores would")
	flag.Parse()
	log.SetFlags(0)

	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	options := suite.Options{Stages: flag.Args(), Only: only, Record: *record, Cores: *cores, Out: os.Stdout}
	err := suite.Run(ctx, options)
	if err != nil {
		log.Fatal(err)
	}
}
