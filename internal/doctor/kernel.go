package doctor

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/disk/loop"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
)

// wantedOpenFiles leaves room for some 30,000 clients.
const wantedOpenFiles = 1 << 16

// leastTCPMemoryPercent is a little below the half that is recommended, since a machine's memory varies between boots.
const leastTCPMemoryPercent = 45

func checkRoot() Finding {
	if os.Geteuid() != 0 {
		return failure("a node runs containers and mounts their state, and so do these checks", "run it with sudo")
	}
	return okf("running as root")
}

func checkFUSE() Finding {
	if err := capture.CheckKernel(); err != nil {
		return failure(err, "use Linux 6.1 or later, and run `modprobe fuse`, or in a container pass the device in")
	}
	return okf("a mount can be made, with the writeback cache")
}

func checkDirtyPages() Finding {
	if err := capture.CheckDirtyLimit(); err != nil {
		return warning(fmt.Sprint("a flood of writes will make large cuts, and can restart an app at its quota: ", err),
			"use Linux 6.2 or later, or put `vm.dirty_bytes = 3200000000` "+
				"in /etc/sysctl.d/driftwell.conf and run `sysctl --system`")
	}
	return okf("the kernel keeps at most 32 MiB of an app's writes to itself")
}

func checkCgroups() Finding {
	if cgroups.IsCgroup2UnifiedMode() {
		if err := cgroup.Obtain(); err != nil {
			return warning(fmt.Sprint("containers have no limits on memory, CPU or processes, so tenants are refused: ", err),
				"run the node under systemd, or alone in a control group that has the cpu, memory and pids controllers")
		}
		return okf("version 2, and a node started from here can limit its containers")
	}
	present, err := cgroups.GetAllSubsystems()
	if err != nil {
		return failure(err, "mount control groups at /sys/fs/cgroup")
	}
	needed := []string{"cpu", "memory", "pids", "freezer"}
	missing := slices.DeleteFunc(slices.Clone(needed), func(name string) bool { return slices.Contains(present, name) })
	if len(missing) > 0 {
		return failure("version 1, without "+strings.Join(missing, ", "),
			"enable them on the kernel's command line, with cgroup_enable")
	}
	return okf("version 1, with %s", strings.Join(needed, ", "))
}

// The build tag seccomp is off in a plain `go build`, as the container library has it, since it needs libseccomp.
// It filters system calls and makes syncs return at once, so always turn it on, as the Makefile does.
// No journal entry measures that gain. See journal/containers.md, "System calls".
func checkSeccomp() Finding {
	if !seccomp.Enabled {
		return warning("this program cannot filter containers' system calls", "build it with `make build`")
	}
	if _, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); err != nil {
		return failure(err, "use a kernel with CONFIG_SECCOMP_FILTER")
	}
	return okf("containers' system calls are filtered")
}

func checkUserNamespaces(dir string) Finding {
	if err := container.CheckUserNamespaces(dir); err != nil {
		return warning(fmt.Sprint("root in a container is this machine's root, so tenants are refused: ", err),
			"use Linux 6.12 or later, on ext4, XFS or Btrfs, or give the node --trust-tenants if you trust all their apps")
	}
	return okf("root in a container is nobody on this machine")
}

func checkScratchDisks() Finding {
	if err := loop.Check(); err != nil {
		return warning(fmt.Sprint("services with scratch directories cannot run: ", err), "install e2fsprogs, and run `modprobe loop`")
	}
	return okf("mkfs.ext4 and loop devices are there")
}

func checkLockTracing() Finding {
	if err := locks.Check(); err != nil {
		return warning(fmt.Sprint("live readers cannot see an app's file locks: ", err),
			"use a kernel with BPF and BTF, or only snapshot readers")
	}
	return okf("live readers can see an app's file locks")
}

func checkExitTracing() Finding {
	if err := container.CheckExits(); err != nil {
		return warning(fmt.Sprint("live readers will wait for `health` after each change under an flock: ", err),
			"use a kernel with tracefs and BPF, and mount the cgroup v2 hierarchy")
	}
	return okf("the exits of apps' processes are counted")
}

func checkWriteLog() Finding {
	programs, err := writelog.Load()
	if err == nil {
		err = programs.Close()
	}
	if err != nil {
		return warning(fmt.Sprint("a busy database's writes will wait some milliseconds longer: ", err),
			"use Linux 6.17 or later on amd64, with BPF and BTF")
	}
	return okf("write calls can be logged in the kernel")
}

func checkHeldSyncs() Finding {
	if err := container.CheckHeldSyncs(); err != nil {
		return warning(fmt.Sprint("ports with `hold: sync` will be as slow as with `hold: output`: ", err),
			"use a kernel with BPF, and mount the cgroup v2 hierarchy")
	}
	return okf("the signals that can end a held sync are counted")
}

func checkCrashTracing() Finding {
	if err := container.CheckFaults(); err != nil {
		return warning(fmt.Sprint("an answer with neither a length nor chunks may look whole though its worker crashed: ", err), "use a kernel with tracefs and perf events, or only apps that give one or the other")
	}
	if err := container.CheckHangUps(); err != nil {
		return warning(fmt.Sprint("an answer with neither a length nor chunks may look whole though its worker was killed: ", err), "use Linux 5.15 or later with BPF and CONFIG_FTRACE_SYSCALLS, or only apps that give one or the other")
	}
	if err := container.CheckSocketUsers(); err != nil {
		return warning(fmt.Sprint("an answer with neither a length nor chunks may be taken for cut short, if the app has thousands of connections: ", err), "use a kernel with CONFIG_DEBUG_INFO_BTF, or only apps that give one or the other")
	}
	return okf("the crashes of apps' workers are counted")
}

func checkOpenFiles() Finding {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil || limit.Max < wantedOpenFiles {
		return warning(fmt.Sprintf("a node started from here may open %d, half of them for clients", limit.Max), "use the systemd unit, or raise `ulimit -Hn`")
	}
	return okf("up to %d", limit.Max)
}

func checkShares() Finding {
	if err := container.CheckListeners(); err != nil {
		return warning(fmt.Sprint("connections that an app does not accept cannot be counted against its tenant: ", err), "run `modprobe tcp_diag`, or run only apps that you trust")
	}
	shares := container.MachineShares()
	return okf("a tenant's containers may have %s of memory, %s of socket buffers and %d processes, and all tenants' twice that",
		spec.FormatSize(shares.Memory.Each), spec.FormatSize(shares.Sockets.Each), shares.Processes.Each)
}

func checkTCPMemory() Finding {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_mem")
	if err != nil {
		return warning(err, "run this in the machine's own network namespace")
	}
	return judgeTCPMemory(string(setting), container.MachineBytes()/int64(os.Getpagesize()))
}

// judgeTCPMemory takes net.ipv4.tcp_mem, whose last number is the most pages that all of a machine's
// sockets may hold. By default that is under a tenth of its memory, which one container's limit may exceed.
func judgeTCPMemory(setting string, machinePages int64) Finding {
	var low, pressure, most int64
	_, _ = fmt.Sscan(setting, &low, &pressure, &most) // what cannot be read counts as too little
	percent := 100 * most / machinePages
	if percent < leastTCPMemoryPercent {
		return warning(fmt.Sprintf("all sockets share %d%% of the memory, so a tenant that takes that much at once slows every connection until it is stopped", percent),
			fmt.Sprintf("put `net.ipv4.tcp_mem = %d %d %d` in /etc/sysctl.d/driftwell.conf and run `sysctl --system`",
				machinePages*3/8, machinePages*7/16, machinePages/2))
	}
	return okf("all sockets share %d%% of the memory", percent)
}
