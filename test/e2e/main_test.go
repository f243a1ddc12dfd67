// Package e2e_test runs clusters of real processes, and judges them by what their clients see.
package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
