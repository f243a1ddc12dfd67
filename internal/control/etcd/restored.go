package etcd

import (
	"os"
	"strings"

	"go.uber.org/zap/zapcore"
)

// explainer is called where etcd would panic. Raft does that when its leader counts on entries that this member has lost.
type explainer struct{ Config }

func (e explainer) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	if strings.HasPrefix(entry.Message, "tocommit(") {
		e.Logger.Error("this member's data is older than what it has told the others, as after a restore from a snapshot; "+
			"empty its directory, and start it with --enter-through and the others' addresses", "dir", e.Dir)
		os.Exit(1)
	}
	zapcore.WriteThenPanic.OnWrite(entry, fields)
}
