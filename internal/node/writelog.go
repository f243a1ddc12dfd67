package node

import (
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
)

// The values of [Config.WriteLog]. An empty one means off.
const (
	WriteLogOff     = "off"
	WriteLogOn      = "on"
	WriteLogCompare = "compare"
)

// platform loads the write log's programs if the node is to use them. It must come before any container starts.
func (n *node) platform(runtime *container.Runtime) (platform sandbox.Linux) {
	if n.WriteLog != WriteLogOn && n.WriteLog != WriteLogCompare {
		return platform
	}
	runtime.NoAIO = true
	allowed, err := runtime.AllowedCalls()
	if err == nil {
		platform.WriteLog, err = writelog.Load(allowed)
	}
	if err != nil {
		runtime.NoAIO = false
		n.Logger.Warn("this machine cannot have a write log, so cuts flush every file", "error", err)
		return platform
	}
	platform.CompareWriteLog = n.WriteLog == WriteLogCompare
	n.Logger.Info("write calls are logged in the kernel", "mode", n.WriteLog)
	return platform
}
