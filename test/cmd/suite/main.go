// Suite runs the tests of `make test`, or some of its stages, side by side. Run it from the repository's root.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/driftwell/driftwell/test/suite"
)

func main() {
	only := new(regexp.Regexp)
	flag.TextVar(only, "only", regexp.MustCompile(""), "run only the jobs whose names match this `pattern`")
	record := flag.Bool("record", false, "rewrite the costs of the jobs that pass")
	flag.Parse()
	log.SetFlags(0)

	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := suite.Run(ctx, suite.Options{Stages: flag.Args(), Only: only, Record: *record, Out: os.Stdout})
	if err != nil {
		log.Fatal(err)
	}
}
