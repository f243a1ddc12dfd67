// Hostile runs one of the apps in test/apps.
//
//	hostile APP [--listen :8080] [--data /data]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"

	"github.com/driftwell/driftwell/test/apps"
)

const exitTorn = 70

func main() {
	if len(os.Args) >= 2 && os.Args[1] == apps.Shell {
		os.Exit(apps.RunShell(os.Args[2:]))
	}
	err := run(os.Args[1:])
	fmt.Fprintln(os.Stderr, "hostile:", err)
	if errors.Is(err, apps.ErrTorn) {
		os.Exit(exitTorn)
	}
	os.Exit(1)
}

func run(args []string) error {
	if len(args) == 0 {
		return errors.New("usage: hostile APP [--listen ADDR] [--data DIR]")
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	listen := flags.String("listen", ":8080", "address to serve on")
	dir := flags.String("data", "/data", "directory of the state")
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	return apps.Serve(args[0], *dir, *listen)
}
