package placement

import (
	"os"
	"strconv"
	"time"
)

// knob reads a setting of a trial from the environment. The defaults leave the planner as it was.
func knob(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

var (
	kPace    = knob("PACE", 1)
	kSettled = knob("SETTLED", 150)
	kH       = knob("H", 0)
	kUsual   = int(knob("USUAL", 4))
	kTurn    = knob("TURN", 0.3)
	kNow     = knob("NOW", 0.3)
	kComing  = knob("COMING", 0.5)
	kFail    = knob("FAIL", 0.1)
	kEx      = knob("EX", 300)
	kSki     = knob("SKI", 0)
	kShare   = knob("SHARE", 0.05)
	kBudget  = knob("BUDGET", 0)
	kLeft    = knob("LEFT", 0)
	kSpell0  = knob("SPELL0", 600)
	kScale   = knob("SCALE", 0)
	kPow     = knob("POW", 0.5)
	kMinSave = knob("MINSAVE", 0.001)
	kTurn2   = knob("TURN2", 0)
	kLead    = knob("LEAD", 18)
	kAge     = knob("AGE", 1)
	kBack    = knob("BACK", 18)
	kSm      = time.Duration(knob("SM", 4))
	kTurn3   = knob("TURN3", 0)
	kSum     = knob("SUM", 0.8)
	kC       = knob("C", 0.625)
	kFull    = knob("FULL", 0)
	kIrr     = knob("IRR", 0)
	kGrace   = knob("GRACE", 0)
	kUpTo    = knob("UPTO", 600)
	kBig     = knob("BIG", 0)
	kMove    = knob("MOVE", 0.003)
)
