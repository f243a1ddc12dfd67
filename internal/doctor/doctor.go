// Package doctor finds out whether a machine can run a node, and says what to do
// if not. Where it can, it tries a thing rather than ask about it.
//
// It leaves nothing behind, does not disturb a node that is running, and starts
// no goroutines.
package doctor

import (
	"context"
	"fmt"
	"slices"
)

// Verdict is how much a finding matters.
type Verdict string

// The verdicts.
const (
	OK Verdict = "ok"
	// Warning means that a node would run, but lack something or be slow.
	Warning Verdict = "warning"
	// Failure means that a node would not run, or not be safe.
	Failure Verdict = "failure"
)

// Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	// Remedy is empty if the verdict is [OK].
	Remedy string `json:"remedy,omitempty"`
}

// Config is what the node is, or will be, given.
type Config struct {
	Dir, CredentialsDir string
	// Listen lists its TCP addresses.
	Listen []string
	// Catalog lists the members' addresses, as host:port.
	Catalog []string
}

type check struct {
	name string
	run  func() Finding
}

// Examine runs every check.
func Examine(ctx context.Context, c Config) []Finding {
	kernel := kernelChecks(c.inScratch(checkUserNamespaces))
	return run(slices.Concat([]check{{"root", checkRoot}}, kernel, tracing, []check{
		{"open files", checkOpenFiles}, {"tenants' shares", checkShares}, {"TCP memory", checkTCPMemory},
		{"directory", c.checkDirectory}, {"filesystem", c.inScratch(checkFilesystem)},
		{"overlays", c.inScratch(checkOverlays)}, {"scratch disks", checkScratchDisks}, {"write log", checkWriteLog},
		{"held syncs", checkHeldSyncs},
		{"free space", c.inScratch(checkSpace)}, {"disk syncs", c.inScratch(checkSyncs)},
		{"ports", c.checkPorts}, {"credentials", c.checkCredentials},
		{"catalog", func() Finding { return c.checkCatalog(ctx) }},
	}))
}

// ExamineKernel tries what a node in the directory dir assumes of the kernel. It writes nothing to the disk.
func ExamineKernel(dir string) []Finding {
	return run(kernelChecks(func() Finding { return checkUserNamespaces(dir) }))
}

var tracing = []check{
	{"exit tracing", checkExitTracing}, {"crash tracing", checkCrashTracing}, {"lock tracing", checkLockTracing},
}

// ExamineTracing is apart from [ExamineKernel] since it is slow, and a node can start without its results.
func ExamineTracing() []Finding { return run(tracing) }

func kernelChecks(userNamespaces func() Finding) []check {
	return []check{
		{"cgroups", checkCgroups}, // first, since it may move the process
		{"fuse", checkFUSE}, {"dirty pages", checkDirtyPages},
		{"seccomp", checkSeccomp}, {"user namespaces", userNamespaces},
	}
}

func run(checks []check) (findings []Finding) {
	for _, check := range checks {
		finding := check.run()
		finding.Check = check.name
		findings = append(findings, finding)
	}
	return findings
}

func okf(format string, args ...any) Finding {
	return Finding{Verdict: OK, Detail: fmt.Sprintf(format, args...)}
}

func warning(detail any, remedy string) Finding {
	return Finding{Verdict: Warning, Detail: fmt.Sprint(detail), Remedy: remedy}
}

func failure(detail any, remedy string) Finding {
	return Finding{Verdict: Failure, Detail: fmt.Sprint(detail), Remedy: remedy}
}
