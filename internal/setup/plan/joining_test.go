package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestANewMachineTakesEveryFlagThatIsNotOfOneMachine(t *testing.T) {
	w, wish := newWorld(t, testkit.NewRand(t), 3), firstWish()
	w.create(wish)
	shared := []Flag{
		{"outbound-deny", "11.0.0.0/24"}, {"outbound-deny", "12.0.0.0/24"}, {"outbound-allow", "10.9.0.0/24"},
		{"outbound-dns", "10.9.0.2"}, {"peer-timeout", "1s"}, {"request-deadline", "5s"}, {"of-a-later-release", "x"},
	}
	own := []Flag{{"trust-memory", ""}, {"trust-tenants", ""}, {"lease-host", "rack"}, {"location", "1,2"}}
	for _, m := range w.machines {
		m.Files.Node = m.Files.Node.replaceFlags(func(Flag) bool { return false }, slices.Concat(shared, own)...)
		m.running.node = m.nodeWouldRun()
	}
	w.addMachine()
	w.machines[3].Files.Node = "FLAGS=--outbound-deny 13.0.0.0/24 --peer-timeout 2s --dir /srv\n"
	w.create(wish)
	got := w.machines[3].Files.Node.Flags()
	for _, flag := range append(shared, Flag{"outbound-deny", "13.0.0.0/24"}, Flag{"dir", "/srv"}) {
		w.require(slices.Contains(got, flag), "%v lacks %v", got, flag)
	}
	for _, flag := range append(own, Flag{"peer-timeout", "2s"}) {
		w.require(!slices.Contains(got, flag), "%v has %v", got, flag)
	}
}

func TestAMachineWithAnEmptyDiskReturnsToItsSite(t *testing.T) {
	w, wish := newWorld(t, testkit.NewRand(t), 4), firstWish()
	m := w.machines[3]
	m.Site, m.IsSited = "m0", true
	w.create(wish)
	m.Found, m.Site = Found{}, "m1"
	err := w.run(wish)
	w.require(err != nil && strings.Contains(err.Error(), "is at the site m0"), "got %v", err)
	m.Site, m.IsSited = "m3", false
	w.create(wish)
	w.require(m.flag("site") == "m0", "it is at %s", m.flag("site"))
}
