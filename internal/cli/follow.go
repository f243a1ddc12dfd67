package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/notify"
)

const followInterval = 500 * time.Millisecond

// sinceFlag returns the time that --since names, or zero.
func sinceFlag(cmd *cobra.Command) (time.Time, error) {
	flag := cmd.Flags().Lookup("since")
	if !flag.Changed {
		return time.Time{}, nil
	}
	from, err := parseTimeFlag("since", flag.Value.String())
	if from.Ago != nil {
		from.At = time.Now().Add(-*from.Ago)
	}
	return from.At, err
}

// keepFollowing shows what is new until the command is interrupted. It outlasts an outage of the cluster, but not the
// service or the token.
func keepFollowing[T any](cmd *cobra.Command, next func() ([]T, error), show func([]T) error) error {
	for reachable := true; notify.Sleep(cmd.Context(), followInterval); {
		items, err := next()
		switch failure, _ := errors.AsType[*admin.Error](err); {
		case cmd.Context().Err() != nil:
			return nil
		case failure != nil && failure.Code == admin.Unavailable:
			if reachable {
				note(cmd, "Waiting for the cluster: %v", err)
			}
		case err != nil:
			return err
		}
		reachable = err == nil
		if err := show(items); err != nil {
			return err
		}
	}
	return nil
}
