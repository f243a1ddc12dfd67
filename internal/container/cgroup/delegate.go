package cgroup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	systemd "github.com/coreos/go-systemd/v22/dbus"
	"github.com/godbus/dbus/v5"
	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs2"
)

const (
	// systemdDir exists if systemd manages the machine.
	systemdDir     = "/run/systemd/system"
	systemdTimeout = 30 * time.Second
	// caller is how systemd is told of the process that asks, in whatever pid namespace that is.
	caller = 0
)

// Obtain sees to it that the caller is in a group whose children can be given limits, or says why it is not.
//
// On v2 such a group has the controllers, and no other process. Under systemd it must also be delegated, or systemd
// would take the limits away at its next reload. If the caller's is not, it asks systemd for a new scope,
// and moves there. The scope ends with its last process. A caller that is pid 1 stays where its parent put it.
func Obtain() error { return obtain() }

var obtain = sync.OnceValue(func() error {
	if !cgroups.IsCgroup2UnifiedMode() {
		return nil
	}
	Affinity() // before any move
	unfit := checkHome()
	if _, err := os.Stat(systemdDir); err != nil || os.Getpid() == 1 {
		return unfit
	}
	ctx, cancel := context.WithTimeout(context.Background(), systemdTimeout)
	defer cancel()
	conn, err := systemd.NewSystemdConnectionContext(ctx)
	if err == nil {
		defer conn.Close()
		if unfit == nil && isDelegated(ctx, conn) {
			return nil
		}
		err = enterScope(ctx, conn)
	}
	if unfit = checkHome(); unfit != nil && err != nil {
		return fmt.Errorf("%w, and systemd gave it no other: %w", unfit, err)
	}
	return unfit
})

// checkHome says why the caller's group on v2 cannot pass controllers to its children.
func checkHome() error {
	home, err := home()
	if err != nil {
		return err
	}
	name := "the control group " + strings.TrimPrefix(home, fs2.UnifiedMountpoint)
	offered, err := cgroups.ReadFile(home, "cgroup.controllers")
	if err != nil {
		return err
	}
	for _, controller := range strings.Fields(strings.ReplaceAll(controllers, "+", "")) {
		if !slices.Contains(strings.Fields(offered), controller) {
			return fmt.Errorf("%s lacks the %s controller", name, controller)
		}
	}
	pids, err := cgroups.GetPids(home)
	if !isRoot(home) && slices.ContainsFunc(pids, func(pid int) bool { return pid != os.Getpid() }) {
		return errors.New(name + " holds other processes")
	}
	return err
}

// isRoot reports whether dir is the root of the v2 hierarchy, which may hold processes beside its children.
func isRoot(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "cgroup.type"))
	return err != nil
}

// isDelegated takes the caller's unit to be so unless systemd says otherwise.
func isDelegated(ctx context.Context, conn *systemd.Conn) bool {
	unit, err := conn.GetUnitNameByPID(ctx, caller)
	if err != nil {
		return true
	}
	kind := "Service"
	if strings.HasSuffix(unit, ".scope") {
		kind = "Scope"
	}
	delegate, err := conn.GetUnitTypePropertyContext(ctx, unit, kind, "Delegate")
	return err != nil || delegate.Value.Value() == true
}

func enterScope(ctx context.Context, conn *systemd.Conn) error {
	name, done := "driftwell-"+strings.ToLower(rand.Text()[:12])+".scope", make(chan string, 1)
	_, err := conn.StartTransientUnitContext(ctx, name, "fail", []systemd.Property{
		systemd.PropDescription("Driftwell and its containers"), systemd.PropPids(caller),
		{Name: "Delegate", Value: dbus.MakeVariant(true)},
		{Name: "TasksMax", Value: dbus.MakeVariant(uint64(math.MaxUint64))},
		{Name: "CollectMode", Value: dbus.MakeVariant("inactive-or-failed")},
	}, done)
	if err != nil {
		return err
	}
	select {
	case result := <-done:
		if result != "done" {
			return fmt.Errorf("the start of %s ended as %q", name, result)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
