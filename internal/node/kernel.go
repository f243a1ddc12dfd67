package node

import (
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/doctor"
)

// lacks is what a node's machine cannot do for its containers, as the catalog has it.
type lacks struct {
	noLimits  bool
	noTenants string
}

// tryKernel runs the checks that `driftwell doctor` makes of the kernel.
func (n *node) tryKernel() error {
	n.lacks.noLimits = container.CheckLimits() != nil
	for _, f := range doctor.ExamineKernel(n.Dir) {
		switch f.Verdict {
		case doctor.Failure:
			return fmt.Errorf("this machine cannot run a node: %s: %s; %s", f.Check, f.Detail, f.Remedy)
		case doctor.Warning:
			n.warnOf(f)
		case doctor.OK:
		}
	}
	if err := container.CheckTenants(n.Dir); err != nil && !n.TrustTenants {
		n.lacks.noTenants = err.Error()
	}
	n.prepareTracing()
	return nil
}

func (n *node) warnOf(f doctor.Finding) {
	n.Logger.Warn(f.Detail, "check", f.Check, "remedy", f.Remedy)
}

// prepareTracing loads the kernel's programs beside the rest of the start. Only the first container may wait for that.
func (n *node) prepareTracing() {
	var preparing sync.WaitGroup
	preparing.Go(func() {
		for _, f := range doctor.ExamineTracing() {
			if f.Verdict != doctor.OK {
				n.warnOf(f)
			}
		}
	})
	n.closers = append(n.closers, func() error {
		preparing.Wait()
		return nil
	})
}
