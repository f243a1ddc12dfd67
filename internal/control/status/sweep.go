package status

// What a command says of its release, once that has been brought to the instances.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
)

// someKeys returns the first of several keys, and a list of the first few.
func someKeys(all []string) (first, list string) {
	const mostKeys = 10
	keys := slices.Sorted(slices.Values(all))
	if len(keys) > mostKeys {
		keys = append(keys[:mostKeys], "and more")
	}
	return keys[0], strings.Join(keys, ", ")
}

// DescribeFailures says in which instances of a service its release has failed, and what to do.
func (s Standing) DescribeFailures(name string) string {
	outcome, advice := "was halted", ""
	if len(s.Failed) > 0 {
		first, keys := someKeys(s.Failed)
		if outcome = fmt.Sprintf("failed in %d of the instances (%s)", len(s.Failed), keys); s.Halted {
			outcome = "was halted, because it " + outcome
		}
		advice = fmt.Sprintf("`driftwell releases %s` says why. ", id.InstanceOf(name, first))
	}
	return fmt.Sprintf("release %d %s. It runs in %d of %d, and the others keep their releases. %sDeploy a fix, "+
		"go back with `driftwell rollback %s`, or try it in all of them by deploying it again",
		cmp.Or(s.Change, s.Release), outcome, s.Current, s.Instances, advice, name)
}

// Command is one that has asked for the service's current release.
type Command struct {
	// OnlyPower marks a stop, a start or a restart. Unchanged says that the release was serving already.
	OnlyPower, Unchanged bool
}

// Outcome returns that of a command whose sweep has ended.
func (s Standing) Outcome(name string, asked Command) (warnings []string, _ error) {
	if asked.Unchanged { // Those are of an earlier command.
		s.Warnings = nil
	}
	var failures []string
	if leavesSomeOut := s.Halted || len(s.Failed) > 0; leavesSomeOut && !asked.OnlyPower {
		failures = append(failures, s.DescribeFailures(name))
	} else if leavesSomeOut {
		warnings = append(warnings, s.DescribeFailures(name)+".")
	}
	if len(s.Unstarted) > 0 {
		first, keys := someKeys(s.Unstarted)
		failures = append(failures, fmt.Sprintf("the app did not start in %d of the instances (%s). `driftwell releases %s` "+
			"says why, and `driftwell restart %s` tries again", len(s.Unstarted), keys, id.InstanceOf(name, first), name))
	}
	if s.Owed > 0 {
		warnings = append(warnings, s.DescribeOwed(name)+".")
	}
	if s.Unproven != "" {
		warnings = append(warnings, s.DescribeUnproven(name)+".")
	}
	if warnings = append(warnings, s.Warnings...); len(failures) > 0 {
		return nil, errors.New(strings.Join(append(failures, warnings...), ". Also, "))
	}
	return warnings, nil
}
