package container

// Under [Config.HoldSyncs] the calls that sync wait for the node. Each first process and each command has a listener,
// and a goroutine that reads it until all its processes are gone. Each waiting call has a goroutine too.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/intercept"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/procstat"
)

// SyncHolder decides when the syncs of an app, its sidecars and their commands return.
type SyncHolder interface {
	// AwaitSync returns nil when a sync that began before the call may succeed. After an error it never returns.
	AwaitSync() error
	// ExpectSyncedWrites is told of a write that syncs though its file was not opened so, before that begins.
	ExpectSyncedWrites()
}

const rangeWaits = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WAIT_AFTER

// heldSyncs has the calls that wait for the [SyncHolder], whichever file they name.
var heldSyncs = []intercept.Rule{
	{Number: unix.SYS_FSYNC}, {Number: unix.SYS_FDATASYNC}, {Number: unix.SYS_SYNC}, {Number: unix.SYS_SYNCFS},
	{Number: unix.SYS_SYNC_FILE_RANGE, Flags: rangeWaits, FlagsAt: 3},
	{Number: unix.SYS_MSYNC, Flags: unix.MS_SYNC, FlagsAt: 2},
}

var syncedWrite = intercept.Rule{Number: unix.SYS_PWRITEV2, Flags: unix.RWF_SYNC | unix.RWF_DSYNC, FlagsAt: 5}

// syncHoldingRules leave no way to sync that the node does not hear of.
func syncHoldingRules() []specs.LinuxSyscall {
	return []specs.LinuxSyscall{
		// A filter cannot see what io_submit asks for. Programs fall back to plain calls, as they do for a tenant.
		returning(unix.ENOSYS, []string{"io_setup"}),
		returning(0, []string{"sync_file_range"}, argumentIs(3, rangeWaits, 0)), // only a hint to begin writing
	}
}

// syncs are those of an app, its sidecars and their commands.
type syncs struct {
	// holder may be read once hasHolder is closed.
	holder    SyncHolder
	hasHolder chan struct{}
	waiting   atomic.Int32

	interruptions groupCount
}

// HoldSyncs gives a container with [Config.HoldSyncs] its holder, once. Until then its syncs succeed without waiting.
func (c *Container) HoldSyncs(holder SyncHolder) {
	c.syncs.holder = holder
	close(c.syncs.hasHolder)
}

// answerCalls takes the listener of a process that holds syncs. If it fails, the containers end.
func (c *Container) answerCalls(listener *os.File, limits cgroups.Resources) {
	defer func() { _ = listener.Close() }()
	if err := c.dispatchCalls(listener, limits); !errors.Is(err, io.EOF) && !c.Killed() {
		c.fate.blame(fmt.Errorf("the app was stopped, because its syncs could not be answered: %w", err))
		_ = c.killProcesses() // Close tries again and reports
	}
}

// dispatchCalls returns [io.EOF] once no process is left that could call.
func (c *Container) dispatchCalls(listener *os.File, limits cgroups.Resources) error {
	var toCopier *os.File
	defer func() { _ = toCopier.Close() }() // which ends the copier, if there is one
	for {
		call, err := nextCall(listener)
		if err != nil {
			return err
		}
		switch call.Number {
		case unix.SYS_SENDFILE:
			if toCopier == nil {
				if toCopier, err = c.startRelayedCopier(listener, limits); err != nil {
					return err
				}
			}
			if err := binary.Write(toCopier, binary.NativeEndian, call); err != nil {
				return err
			}
		case syncedWrite.Number:
			go c.announceWrite(listener, call)
		default:
			go c.holdSync(listener, call)
		}
	}
}

// startRelayedCopier gives the copier a descriptor of its own, since either may be the first to close the listener.
func (c *Container) startRelayedCopier(listener *os.File, limits cgroups.Resources) (toCopier *os.File, err error) {
	fd, err := unix.FcntlInt(listener.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	own := os.NewFile(uintptr(fd), listener.Name())
	relayed, toCopier, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, own.Close())
	}
	c.answerSendfile(own, relayed, limits)
	return toCopier, nil
}

// nextCall takes no thread while it waits.
func nextCall(listener *os.File) (call intercept.Call, err error) {
	for err = unix.ENOENT; errors.Is(err, unix.ENOENT); {
		if err = awaitCall(listener); err == nil {
			err = os.ErrClosed
			withListener(listener, func(l intercept.Listener) { call, err = l.Receive() })
		}
	}
	return call, err
}

// withListener does nothing once the listener is closed, when no call waits any longer.
func withListener(listener *os.File, use func(intercept.Listener)) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(intercept.Listener(fd)) })
	}
}

func (c *Container) holdSync(listener *os.File, call intercept.Call) {
	c.syncs.waiting.Add(1)
	if notify.Closed(c.syncs.hasHolder) && c.syncs.holder.AwaitSync() != nil {
		return // Some programs ignore a sync's error, so this one waits to be killed.
	}
	withListener(listener, func(l intercept.Listener) { l.Answer(call, 0, 0) })
	c.syncs.waiting.Add(-1)
}

func (c *Container) announceWrite(listener *os.File, call intercept.Call) {
	select {
	case <-c.syncs.hasHolder:
	case <-c.Done():
		return
	}
	c.syncs.holder.ExpectSyncedWrites()
	withListener(listener, func(l intercept.Listener) { l.Allow(call) })
}

// onlySyncsRun reports whether all that keeps a freeze from finishing is threads in held syncs. They may be waiting
// for the very cut that freezes them. They touch no file meanwhile, and stop as they return.
func (c *Container) onlySyncsRun() bool {
	if c.syncs.waiting.Load() == 0 {
		return false
	}
	threads, err := c.cgroup.Threads()
	return err == nil && !slices.ContainsFunc(threads, func(thread int) bool {
		if procstat.Frozen(thread) {
			return false
		}
		number, blocked := procstat.BlockedIn(thread)
		isSync := slices.ContainsFunc(heldSyncs, func(rule intercept.Rule) bool { return rule.Number == number })
		return !blocked || !isSync
	})
}
