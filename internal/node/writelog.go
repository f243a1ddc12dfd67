package node

import (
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

// platform loads the write log's programs if the node is to use them.
func (n *node) platform() (platform sandbox.Linux) {
	if n.WriteLog == WriteLogOff || n.WriteLog == "" {
		return platform
	}
	var err error
	if platform.WriteLog, err = writelog.Load(); err != nil {
		n.Logger.Warn("this machine cannot have a write log, so cuts flush every file", "error", err)
		return platform
	}
	platform.CompareWriteLog, platform.AlwaysLog = n.WriteLog == WriteLogCompare, n.WriteLog != WriteLogOn
	n.Logger.Info("write calls are logged in the kernel", "mode", n.WriteLog)
	return platform
}
