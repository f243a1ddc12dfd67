package bench

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
