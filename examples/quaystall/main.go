// Quaystall takes bookings for the stalls of a harbour market.
//
// It is an ordinary single-machine web app: one process, one SQLite database,
// no cache, and no deduplication, so a booking that is sent twice is made twice.
//
//	quaystall serve [--listen :8080] [--data /data]
//	quaystall seed --size 8GiB [--data /data]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"
)

const usage = "usage: quaystall serve|seed [flags]"

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "quaystall:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	dir := flags.String("data", env("QUAYSTALL_DATA", "/data"), "directory of the database")
	switch args[0] {
	case "serve":
		listen := flags.String("listen", env("QUAYSTALL_LISTEN", ":8080"), "address to serve on")
		journal := flags.String("journal", env("QUAYSTALL_JOURNAL", "wal"), "SQLite's journal_mode")
		synchronous := flags.String("synchronous", env("QUAYSTALL_SYNCHRONOUS", "full"), "SQLite's synchronous")
		if err := flags.Parse(args[1:]); err != nil {
			return err
		}
		return serve(*listen, settings{dir: *dir, journal: *journal, synchronous: *synchronous})
	case "seed":
		size := flags.String("size", "1GiB", "how large the database should become")
		if err := flags.Parse(args[1:]); err != nil {
			return err
		}
		bytes, err := parseSize(*size)
		if err != nil {
			return err
		}
		return seed(*dir, bytes, os.Stderr)
	}
	return errors.New(usage)
}

func env(name, fallback string) string {
	if value := os.Getenv(name); value != "" {
		return value
	}
	return fallback
}

func serve(addr string, s settings) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The live heap is tiny, so by default a busy server would collect it dozens of times a second.
	debug.SetGCPercent(800)

	store, err := openStore(s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()

	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	slog.Info("the market is open", "addr", listener.Addr(), "journal", s.journal, "synchronous", s.synchronous)
	server := &http.Server{Handler: newHandler(store), ReadHeaderTimeout: 30 * time.Second}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		grace, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		return server.Shutdown(grace)
	}
}
