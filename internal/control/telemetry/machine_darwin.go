package telemetry

import "github.com/driftwell/driftwell/internal/control/placement"

// freeOfMachine has nothing to offer, since no node runs on macOS.
func freeOfMachine() placement.Resources { return placement.Resources{} }
