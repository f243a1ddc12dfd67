// Package apps holds small web apps that are hard to replicate, each in its own way.
//
// All speak Quaystall's booking API, so one load generator and one checker serve
// for all. Each is correct by itself: it recovers from kill -9, and hands its
// data to the kernel before any answer shows it. Each also knows which states
// kill -9 can leave, and meets any other with "TORN STATE" in its log and either
// a 500 or, at start-up, exit status 70. A failure is therefore the platform's.
//
// Besides the booking API, every app serves:
//
//	GET  /audit         checks the whole state; start-up checks only the newest part
//	ANY  /echo          the request's method, URI, host, headers and body size, as JSON; ?log=TEXT prints that
//	ANY  /events        server-sent events without end, or ?count=N of them; ?type= disguises and ?pad= lengthens them
//	GET  /live/events   each new booking as a server-sent event; ?every=N sends one in N, and ?padded lengthens some
//	GET  /live/poll     the next booking, once there is one
//	GET  /live/socket   the same on a WebSocket, which also takes bookings and replies to them
//	GET  /release       which release is running, on the state of which; see [EnvSchema]
//	GET  /tick          what a background writer has saved; see [EnvTicker]
//	GET  /visit         a read that changes a file
//	GET  /locked        a read that opens an empty lock file for writing, which changes only its time
//	POST /faults/crash  exits without answering
//	POST /faults/hang   never answers
//	POST /faults/seize  never answers, nor anything after it, /healthz included
//	POST /faults/wedge  answers, and then answers nothing again, /healthz included
//
// A booking's path may begin with any one more segment, so that a spec can treat some bookings differently.
// A booking with "X-Fault: crash" or "X-Fault: hang" does that once it has been saved.
// With "X-Fault: dawdle" it then takes a second to answer.
package apps

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"
)

// A Kind is one app. Its name is the first argument of the hostile image.
type Kind struct {
	Name string
	// LiveReaders is whether its spec may say `readers: live`.
	LiveReaders bool

	open func(dir string) (store, error)
}

// Kinds are the apps that work.
var Kinds = []Kind{
	{"journal", true, openRollbackJournal}, // SQLite with a rollback journal and no syncs
	{"cached", false, openCached},          // reads each thing from its files at most once
	{"mmap", true, openMapped},             // changes files only by stores to memory, with no msync
	{"renames", true, openRenamed},         // changes files only by replacing them, with no fsync
	{"slow", false, openSlow},              // dawdles in mid-write, and writes in the background
	{"bolt", false, openBolt},              // bbolt: copy-on-write pages under an exclusive lock
	{"blobs", false, openBlobs},            // SQLite in WAL mode beside large files; see blobStore
}

// Apps that never serve, for tests of deploys that must fail.
const (
	CrashesAtStart = "crashes-at-start"
	NeverListens   = "never-listens"
	NeverHealthy   = "never-healthy"
)

// EnvStartTime is a duration that any app adds to its start.
const EnvStartTime = "START_TIME"

// ErrTorn reports a state in which kill -9 could not have left the files.
var ErrTorn = errors.New("TORN STATE")

func torn(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrTorn, fmt.Sprintf(format, args...))
}

// Serve runs the named app until it fails. There is no clean way to stop one
// but [Split], so every start is a recovery.
func Serve(name, dir, addr string) error {
	delay, _ := time.ParseDuration(os.Getenv(EnvStartTime)) // none, unless it is set
	time.Sleep(delay)
	handler, err := start(name, dir)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	slog.Info("serving", "app", name, "addr", listener.Addr())
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	return server.Serve(listener)
}

func start(name, dir string) (http.Handler, error) {
	switch name {
	case Neighbour:
		return startNeighbour(dir)
	case Split:
		return startSplit(dir)
	case SplitRecords:
		return startRecords(dir)
	case forkBomb:
		multiply()
	case CrashesAtStart:
		return nil, errors.New("crashing at start, as asked")
	case NeverListens:
		slog.Info("never listening, as asked")
		hang()
	case NeverHealthy:
		slog.Info("never becoming healthy, as asked")
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "still warming up", http.StatusServiceUnavailable)
		}), nil
	}
	for _, kind := range Kinds {
		if kind.Name == name {
			if err := migrate(dir); err != nil {
				return nil, err
			}
			m, err := openMarket(kind, dir)
			if err != nil {
				return nil, err
			}
			t, err := startTicker(dir)
			if err != nil {
				return nil, err
			}
			return withWorkers(newHandler(m, t, dir))
		}
	}
	return nil, fmt.Errorf("there is no app called %q", name)
}

// hang sleeps, because the runtime would report an empty select as a deadlock.
func hang() {
	for {
		time.Sleep(time.Hour)
	}
}
