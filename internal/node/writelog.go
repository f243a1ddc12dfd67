package node

import (
	"sync"

	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
)

// The values of [Config.WriteLog]. An empty one means off.
const (
	WriteLogOff = "off"
	// WriteLogOn gives a log to each primary while it is busy, and WriteLogAlways from its start.
	WriteLogOn     = "on"
	WriteLogAlways = "always"
	// WriteLogCompare is like that, but each cut also flushes every file, and fails if the log was wrong.
	WriteLogCompare = "compare"
)

// platform offers mounts the write log, if the node is to use it.
func (n *node) platform() (platform sandbox.Linux) {
	if n.WriteLog == WriteLogOff || n.WriteLog == "" {
		return platform
	}
	platform.WriteLog = sync.OnceValue(n.loadWriteLog)
	platform.CompareWriteLog, platform.AlwaysLog = n.WriteLog == WriteLogCompare, n.WriteLog != WriteLogOn
	return platform
}

// loadWriteLog takes about 0.2 s of CPU, which a node with no busy primary is spared.
func (n *node) loadWriteLog() *writelog.Programs {
	programs, err := writelog.Load()
	if err != nil {
		n.Logger.Info("this machine cannot have a write log, so cuts flush every file", "error", err)
		return nil
	}
	n.Logger.Info("write calls are logged in the kernel", "mode", n.WriteLog)
	return programs
}
