// Package agent takes the steps of `driftwell cluster create` on one machine, as root.
//
// The command runs it through ssh, and sends it one [Request] after another on its standard input, so that no secret
// is in a command line. It ends with that input, and listens on no port. Each step can be cut short at any point and
// taken again, since files are replaced whole, and the one that marks a thing as done is written last.
// Its goroutines end with the step that started them.
package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

// Inspect is the action that only asks for the [Reply].
const Inspect plan.Action = "inspect"

const (
	lockPath  = "/run/driftwell-setup.lock"
	pollPause = 200 * time.Millisecond
)

// Request asks for one step. It may hold secrets.
type Request struct {
	Action plan.Action
	// Authority is the cluster's. No step touches a machine that has another.
	Authority string
	// Files are for Examine and Install.
	Files plan.Files
	// Others are the addresses of the other machines, for Examine.
	Others []netip.Addr
	// Credentials are the contents of a founder's files by name, for Entrust.
	Credentials map[string][]byte
	// Site and Settings are for Entrust, and Address, at which others reach the machine, for Join too.
	Site     id.Site
	Settings credentials.Settings
	Address  netip.Addr
	// Token is the invitation, for Join.
	Token string
	// Patience bounds Await.
	Patience time.Duration
}

// Reply says how the machine stands after a step.
type Reply struct {
	Error string
	// Program is the agent's own.
	Program plan.Build
	Found   plan.Found
	// Addresses are those of its interfaces, but for loopback and links.
	Addresses []netip.Addr
	Warnings  []string
}

// Machine is what the agent works on.
type Machine struct {
	// Root is the directory that stands for /.
	Root string
	// Program is the agent's own, and ProgramPath is where it can be read and run.
	Program     plan.Build
	ProgramPath string
	// Run runs a command, and returns its standard output even if it fails.
	Run func(ctx context.Context, name string, args ...string) ([]byte, error)

	// hash is that of the installed program, as long as that is the file hashed.
	hash   string
	hashed fs.FileInfo
}

// Serve answers requests until there are no more. Their end also stops a step that is waiting.
func (m *Machine) Serve(ctx context.Context, requests io.Reader, replies io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	decoded := make(chan Request)
	go func() { // A read cannot be interrupted, and ends with the process.
		defer stop()
		for decoder := json.NewDecoder(requests); ; {
			var request Request
			if decoder.Decode(&request) != nil {
				return
			}
			select {
			case decoded <- request:
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case request := <-decoded:
			reply, err := m.Take(ctx, request)
			if err != nil {
				reply.Error = err.Error()
			}
			if err := json.NewEncoder(replies).Encode(reply); err != nil {
				return err
			}
		}
	}
}

// Take takes one step.
func (m *Machine) Take(ctx context.Context, request Request) (reply Reply, err error) {
	lock, err := m.lock(ctx)
	if err != nil {
		return reply, err
	}
	defer lock.Close()
	reply.Program, reply.Addresses = m.Program, ownAddresses()
	reply.Found, err = m.inspect(ctx)
	if err != nil || request.Action == Inspect {
		return reply, err
	}
	found := reply.Found
	if found.Authority != "" && found.Authority != request.Authority {
		return reply, errors.New("another cluster has taken this machine meanwhile")
	}
	switch request.Action {
	case plan.Examine:
		reply.Warnings, err = m.examine(ctx, found, request)
		return reply, err
	case plan.Await:
		err = m.await(ctx, found, request.Patience)
	case plan.Install:
		err = m.install(found, request.Files)
	case plan.Entrust:
		err = m.entrust(found, request)
	case plan.Join:
		err = m.join(ctx, request)
	case plan.Start:
		err = m.start(ctx, found)
	case plan.Restart:
		err = m.restart(ctx, found, func(u plan.Unit) bool { return u.Stale })
	default:
		err = fmt.Errorf("there is no step %q", request.Action)
	}
	if err == nil {
		reply.Found, err = m.inspect(ctx)
	}
	return reply, err
}

// lock waits for any other agent's step, such as that of a run whose connection broke.
func (m *Machine) lock(ctx context.Context) (io.Closer, error) {
	file, err := os.OpenFile(m.path(lockPath), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || !notify.Sleep(ctx, pollPause) {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", lockPath, err), file.Close())
		}
	}
}
