// Package zaplog puts the messages of libraries that log with zap into the
// program's own log, in its format. It starts no goroutines.
package zaplog

import (
	"context"
	"log/slog"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// perMinute bounds each kind of message, since clients and outages can provoke floods.
const perMinute = 10

// New returns a logger that passes on what is at least of that level.
func New(logger *slog.Logger, least slog.Leveler) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(core{logger, least}, time.Minute, perMinute, 0))
}

type core struct {
	logger *slog.Logger
	least  slog.Leveler
}

// slogLevel rests on both scales having info at zero.
func slogLevel(level zapcore.Level) slog.Level { return slog.Level(level) * slog.LevelWarn }

func attributes(fields []zapcore.Field) (args []any) {
	encoded := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoded)
		args = append(args, field.Key, encoded.Fields[field.Key])
	}
	return args
}

func (c core) Enabled(level zapcore.Level) bool {
	return slogLevel(level) >= c.least.Level() && c.logger.Enabled(context.Background(), slogLevel(level))
}

func (c core) With(fields []zapcore.Field) zapcore.Core {
	return core{c.logger.With(attributes(fields)...), c.least}
}

func (c core) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	return checked.AddCore(entry, c)
}

func (c core) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), slogLevel(entry.Level), entry.Message, attributes(fields)...)
	return nil
}

func (core) Sync() error { return nil }
