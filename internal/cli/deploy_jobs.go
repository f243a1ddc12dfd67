package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/spec"
)

// jobChoices say what becomes of a spec's deploy jobs after an import. Imported data has no record of those that have
// run on it, and a seed would replace it.
type jobChoices struct{ run, skip []string }

func addJobFlags(cmd *cobra.Command) *jobChoices {
	var c jobChoices
	cmd.Flags().StringSliceVar(&c.run, "run-job", nil, "with --import, a `job` with at_deploy to run on that data")
	cmd.Flags().StringSliceVar(&c.skip, "skip-job", nil, "with --import, a `job` with at_deploy that has run on it")
	return &c
}

// check returns an error unless each job has exactly one choice, or there is no import and none has.
func (c jobChoices) check(s spec.Spec, imports bool) error {
	undecided := s.DeployJobs()
	for _, name := range slices.Concat(c.run, c.skip) {
		i := slices.Index(undecided, name)
		switch {
		case !imports:
			return usagef("--run-job and --skip-job go with --import")
		case !slices.Contains(s.DeployJobs(), name):
			return usagef("the spec has no sidecar %s with at_deploy", printable(name))
		case i < 0:
			return usagef("the job %s is named twice", name)
		}
		undecided = slices.Delete(undecided, i, i+1)
	}
	if imports && len(undecided) > 0 {
		return usagef("these jobs would run on the imported data, and a seed could erase it: %s. Name each with "+
			"--skip-job if it has run on that data already, or with --run-job if it is a worker or is safe to repeat",
			strings.Join(undecided, ", "))
	}
	return nil
}
