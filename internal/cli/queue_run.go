package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/queue"
)

// runExpired has the named writes delivered again, or with no names all that have expired.
func runExpired(cmd *cobra.Command, client *admin.Client, service string, listing queue.Listing, names []string) error {
	chosen, err := chooseExpired(listing, names)
	if err != nil {
		return err
	}
	revival, err := client.RunExpired(cmd.Context(), service, chosen)
	if err != nil {
		return err
	}
	err = printResult(cmd, revival, func(cmd *cobra.Command, r queue.Revival) error {
		note(cmd, "Expired writes that wait to be delivered again: %d. See `driftwell queue %s`.", len(r.Waiting), service)
		if len(listing.Unreachable) > 0 {
			note(cmd, "These nodes did not answer, and may hold more: %v", listing.Unreachable)
		}
		return nil
	})
	switch left := len(chosen) - len(revival.Waiting); {
	case err != nil || left == 0:
		return err
	case len(revival.Unreachable) > 0:
		return fmt.Errorf("%d of the writes may still be expired, since %v did not answer or are not upgraded; "+
			"see `driftwell queue %s`", left, revival.Unreachable, service)
	default:
		return fmt.Errorf("%d of the writes were not run: they are no longer expired, "+
			"or were accepted for an earlier service that had the name %s", left, service)
	}
}

// chooseExpired returns the IDs of the expired writes with the given keys or IDs, or of all if none is given.
func chooseExpired(listing queue.Listing, names []string) (chosen []queue.ID, _ error) {
	endedOtherwise := func(r queue.Listed) bool { return r.State != queue.Expired }
	expired := slices.DeleteFunc(slices.Clone(listing.Ended), endedOtherwise)
	if len(names) == 0 {
		for _, r := range expired {
			chosen = append(chosen, r.ID)
		}
	}
	for _, name := range names {
		var found []queue.ID
		for _, r := range expired {
			if isNamed(r, name) {
				found = append(found, r.ID)
			}
		}
		switch {
		case len(found) == 0:
			return nil, whyNotExpired(listing, name)
		case len(found) > 1: // Callers choose their keys, so two may have the same.
			return nil, fmt.Errorf("%d expired writes have the key %q, so nothing was run; name one by its ID, "+
				"which --json shows: %s", len(found), name, found)
		case !slices.Contains(chosen, found[0]):
			chosen = append(chosen, found[0])
		}
	}
	return chosen, nil
}

func isNamed(r queue.Listed, name string) bool { return r.Key == name || r.ID.String() == name }

func whyNotExpired(listing queue.Listing, name string) error {
	for _, r := range slices.Concat(listing.Waiting, listing.Ended) {
		if isNamed(r, name) {
			return fmt.Errorf("the write %q is %s, so nothing was run; only an expired write can be run", name, r.State)
		}
	}
	if len(listing.Unreachable) > 0 {
		return fmt.Errorf("no expired write has the key or ID %q, so nothing was run; %v did not answer, and may hold it",
			name, listing.Unreachable)
	}
	return fmt.Errorf("no expired write has the key or ID %q, so nothing was run", name)
}
