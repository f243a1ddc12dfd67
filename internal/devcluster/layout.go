package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
)

const supervisorName = "supervisor"

// layout is a cluster's directory:
//
//	config.yaml       how commands reach the cluster
//	archive/          the cluster's store for archives
//	logs/NAME.log     kept after Down
//	supervisor.lock   locked while the supervisor lives, and holds its pid
//	machines/         everything else
type layout string

func (l layout) path(names ...string) string {
	return filepath.Join(string(l), filepath.Join(names...))
}

func (l layout) config() string             { return l.path("config.yaml") }
func (l layout) archive() string            { return l.path("archive") }
func (l layout) logs() string               { return l.path("logs") }
func (l layout) log(name string) string     { return l.path("logs", name+".log") }
func (l layout) lock() string               { return l.path("supervisor.lock") }
func (l layout) machines() string           { return l.path("machines") }
func (l layout) machine(name string) string { return l.path("machines", name) }
func (l layout) authority() string          { return l.path("machines", "authority") }
func (l layout) plan() string               { return l.path("machines", "plan.json") }

// withSocket passes use a short path to the supervisor's socket. The real one
// may be longer than a socket's address can hold.
func (l layout) withSocket(use func(path string) error) error {
	dir, err := os.Open(l.machines())
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	return use(fmt.Sprintf("/proc/self/fd/%d/supervisor.sock", dir.Fd()))
}

func (l layout) openLog(name string) (*os.File, error) {
	return os.OpenFile(l.log(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// savePlan is atomic, because Down must be able to read whatever it finds.
func (l layout) savePlan(p plan) error {
	return disk.Replace(l.plan(), func(file *os.File) error { return json.NewEncoder(file).Encode(p) })
}

func (l layout) loadPlan() (plan, error) {
	var p plan
	data, err := os.ReadFile(l.plan())
	if err != nil {
		return p, err
	}
	return p, json.Unmarshal(data, &p)
}

// lastLines returns the end of a log, to follow an error message.
func lastLines(path string) string {
	const maxBytes, maxLines = 4096, 10
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return ""
	}
	tail := make([]byte, maxBytes)
	n, _ := file.ReadAt(tail, max(info.Size()-maxBytes, 0)) // a short log ends early
	lines := strings.Split(strings.TrimSpace(string(tail[:n])), "\n")
	return fmt.Sprintf("\n%s ends with:\n  %s", path, strings.Join(lines[max(len(lines)-maxLines, 0):], "\n  "))
}
