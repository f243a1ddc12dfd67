package container

import (
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// CheckLimits reports why containers can have no limits on memory, CPU and processes. It calls [cgroup.Vacate].
func CheckLimits() error {
	if limits, err := cgroup.Vacate(); limits || err != nil {
		return err
	}
	if err := cgroup.Obtain(); err != nil {
		return err
	}
	return errors.New("the kernel refused to pass controllers on from this control group")
}

// CheckTenants reports why a runtime with its images on the filesystem of dir could not confine tenants.
func CheckTenants(dir string) error { return whyUnconfined(CheckLimits(), CheckUserNamespaces(dir)) }

func whyUnconfined(noLimits, noUsers error) error {
	switch {
	case noLimits != nil:
		return fmt.Errorf("its containers have no limits: %w", noLimits)
	case noUsers != nil:
		return fmt.Errorf("root in its containers is the machine's root: %w", noUsers)
	}
	return nil
}
