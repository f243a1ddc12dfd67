//go:build linux

package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

// logFlags are those of a command that runs until it is stopped.
type logFlags struct {
	level  slog.Level
	asJSON bool
}

func (f *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	cmd.Flags().Func("log-format", "the `format` of the log: text (the default) or json", func(format string) error {
		f.asJSON = format == "json"
		if !f.asJSON && format != "text" {
			return fmt.Errorf("%q is neither text nor json", format)
		}
		return nil
	})
}

// logger also takes over the standard logger, to which some libraries write.
func (f *logFlags) logger(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	logger := slog.New(slog.NewTextHandler(out, options))
	if f.asJSON {
		logger = slog.New(slog.NewJSONHandler(out, options))
	}
	slog.SetDefault(logger)
	return logger
}
