package capacity

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const tick = 5 * time.Second

func nothingExpected(string) float64 { return 0 }

// run samples a steady load for so long, and returns the account of a node of two cores.
func run(m *Meter, length time.Duration, process, busy float64, holdings []Holding) Account {
	for end := m.at + length; m.at < end; {
		m.Follow(m.at+tick, holdings, nothingExpected)
		m.Sample(m.at+tick, process, busy, holdings)
	}
	a := Account{Capacity: Resources{Cores: m.Available(2)}}
	m.Fill(&a, holdings, nil)
	return a
}

func primary(name string, cores float64) Holding {
	return Holding{Service: name, Leads: true, Awake: true, Uses: Resources{Cores: cores}}
}

func near(a, b float64) bool { return math.Abs(a-b) < 0.01 }

func TestASteadyLoadIsBookedOnceWhoeverCausesIt(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	for trial := range 100 {
		var m Meter
		var holdings []Holding
		process := random.Float64()
		total := process
		for i := range random.IntN(5) {
			h := primary(string(rune('a'+i)), random.Float64()/4)
			h.Leads = random.IntN(2) == 0
			holdings, total = append(holdings, h), total+h.Uses.Cores
		}
		if a := run(&m, 5*time.Minute, process, total, holdings); !near(a.Used.Cores, total) || !near(a.Capacity.Cores, 2) {
			t.Fatalf("seed %d, trial %d: %v cores are booked as %+v", seed, trial, total, a)
		}
	}
}

func TestAGatewaysLoadIsNotTakenForASmallMembers(t *testing.T) {
	var m Meter
	small := primary("small", 0.01)
	run(&m, 5*time.Minute, 1.5, 1.51, []Holding{small})
	if m.Uses(small).Cores > 0.03 {
		t.Errorf("it is charged %v cores", m.Uses(small).Cores)
	}
}

func TestAPrimaryTakesItsLoadWithItAtOnce(t *testing.T) {
	var from, to Meter
	h := primary("shop", 1)
	run(&from, 5*time.Minute, 0, 1, []Holding{h})
	to.Follow(0, []Holding{h}, func(string) float64 { return from.Uses(h).Cores })
	h.Leads = false // Its app's last samples are still to come.
	left := run(&from, 2*tick, 0, 1, []Holding{h})
	if !near(to.Uses(h).Cores, 1) || !near(left.Used.Cores, backupShare) {
		t.Errorf("%v cores have arrived, and %v are left", to.Uses(h).Cores, left.Used.Cores)
	}
}

func TestOtherProgramsCrowdOnlyANodeThatIsBusy(t *testing.T) {
	for cores, crowded := range map[float64]bool{0.1: false, 1: true} {
		var m Meter
		if a := run(&m, 5*time.Minute, 0, 2, []Holding{primary("shop", cores)}); a.Crowded() != crowded {
			t.Errorf("with %v cores of its own, the account is %+v", cores, a)
		}
	}
}

func TestOnlyAServiceThatIsNearlyAllTheLoadIsDominant(t *testing.T) {
	for other, want := range map[float64]string{0.1: "main", 0.5: ""} {
		var m Meter
		if a := run(&m, time.Minute, 0, 0, []Holding{primary("main", 1), primary("other", other)}); a.Dominant != want {
			t.Errorf("beside %v cores, the dominant service is %q", other, a.Dominant)
		}
	}
}

func TestNodesKnowWhatTheyShare(t *testing.T) {
	shared := Sharing(map[id.Node]Hardware{
		"a":         {Machine: 1, CPUs: []byte{0b01}, Disk: 1},
		"b":         {Machine: 1, CPUs: []byte{0b11, 1}, Disk: 2},
		"confined":  {Machine: 1, CPUs: []byte{0, 2}, Disk: 2, OwnMemory: true},
		"elsewhere": {Machine: 2, CPUs: []byte{0b11}, Disk: 1},
	})
	for name, want := range map[id.Node]Shared{
		"a": {Cores: true, Memory: true}, "b": {true, true, true}, "confined": {Disk: true}, "elsewhere": {},
	} {
		if shared[name] != want {
			t.Errorf("%s shares %+v", name, shared[name])
		}
	}
}

func TestWhatIsSharedCrowdsNobodyAndDrawsNothing(t *testing.T) {
	full := node("a", 10, 1)
	full.Shared.Cores = true
	if full.Crowded() || viewOf(full).FoundingToll("a") != 0 {
		t.Errorf("%+v is crowded", full)
	}
	in := situation(node("a", 9, 1), demand(1, 0.1), 0)
	in.View["new"] = full.With(Charge{})
	in.View["new"].Site = "new"
	if ask, _ := firstAsk(&Shedder{}, in, 0); ask.Ticket.Target != "other" {
		t.Errorf("it asks %+v", ask)
	}
}

func TestTolls(t *testing.T) {
	heir, busy, alone := node("heir", 4, 0), node("busy", 9, 0), node("alone", 9, 0)
	heir.Add(demand(6, 0).BackupCharge("a"))
	busy.ServiceCores, alone.ServiceCores, alone.Dominant = 9, 9, "shop"
	v, d := viewOf(node("a", 7, 0), heir, busy, alone, node("full", 0, 8.9)), demand(1, 1)
	if !v.WouldFill("full", d) || v.WouldFill("a", d) || v.WouldFill("new", d) {
		t.Error("only the full node's disk should be filled")
	}
	for name, c := range map[string]struct {
		toll    time.Duration
		charged bool
	}{
		"a founding at a calm node":         {v.FoundingToll("a"), false},
		"a founding at a busy one":          {v.FoundingToll("busy"), true},
		"a founding at an unknown one":      {v.FoundingToll("new"), false},
		"a backup at its site's heir":       {v.BackupToll(d, "a", "heir"), true},
		"a backup on a full disk":           {v.BackupToll(d, "a", "full"), true},
		"a backup at a calm node":           {v.BackupToll(d, "heir", "a"), false},
		"a move to others' load":            {v.MoveToll("shop", d, "a", "busy"), true},
		"a move to the service's own load":  {v.MoveToll("shop", d, "a", "alone"), false},
		"a move to a node with no services": {v.MoveToll("shop", demand(9, 1), "busy", "heir"), false},
	} {
		if c.toll > 0 != c.charged || c.toll > 2*MaxDetour {
			t.Errorf("%s has a toll of %v", name, c.toll)
		}
	}
}
