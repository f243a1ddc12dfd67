package capacity

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const gib = 1 << 30

// node returns the account of a machine of ten cores and ten GiB of disk, at a site of the same name.
func node(name id.Node, cores, diskGiB float64) *Account {
	return &Account{
		Node: name, Site: id.Site(name), Capacity: Resources{10, 10 * gib, 10 * gib},
		Used: Resources{Cores: cores, DiskBytes: diskGiB * gib},
	}
}

func viewOf(accounts ...*Account) View {
	v := View{}
	for _, a := range accounts {
		v[a.Node] = a
	}
	return v
}

func demand(cores, diskGiB float64) Demand {
	return Demand{Resources{Cores: cores, DiskBytes: diskGiB * gib}, Resources{DiskBytes: diskGiB * gib}}
}

func TestAnAccountNamesItsWorstLoss(t *testing.T) {
	a := node("heir", 2, 9)
	for _, from := range []id.Site{"paris", "oslo", "paris"} {
		a.Add(demand(3, 0).BackupCharge(from))
	}
	if site, share := a.WorstLoss(); site != "paris" || share != 0.8 || a.Pressure() != 0.9 {
		t.Errorf("the loss of %s would fill %v of it, and its pressure is %v", site, share, a.Pressure())
	}
}

func TestCostRulesOutWhatCannotBe(t *testing.T) {
	twin := node("twin", 0, 0)
	twin.Site = "a"
	v := viewOf(node("a", 0, 0), node("b", 0, 0), node("full", 0, 8.5), twin)
	for backup, possible := range map[id.Node]bool{"b": true, "": true, "full": false, "twin": false, "down": false} {
		cost := Cost(v, demand(1, 1), Placement{}, Placement{Primary: "a", Backup: backup})
		if math.IsInf(cost, 1) == possible {
			t.Errorf("a backup at %q costs %v", backup, cost)
		}
	}
}

func TestABackupGoesFartherOnlyWhenTheNearestWouldInheritTooMuch(t *testing.T) {
	v, d := viewOf(node("a", 9, 0), node("near", 4, 0), node("far", 4, 0)), demand(1, 0)
	lone, chosen := Placement{Primary: "a"}, ""
	for range 9 {
		to := Placement{"a", "near", 5 * time.Millisecond / BackupDiscount}
		far := Placement{"a", "far", 15 * time.Millisecond / BackupDiscount}
		if Cost(v, d, lone, far) < Cost(v, d, lone, to) {
			to = far
		}
		v[to.Backup].Add(d.BackupCharge("a"))
		chosen += string(to.Backup[0])
	}
	if _, share := v["near"].WorstLoss(); chosen[:3] != "nnn" || share > 0.9 {
		t.Errorf("the backups went %s, and a loss would fill %v of the near node", chosen, share)
	}
}

// With steady demand and true accounts, this is why moves come to an end.
func TestAMoveAndItsReverseNeverBothPay(t *testing.T) {
	const seed = 1
	random, names := rand.New(rand.NewPCG(seed, 0)), []id.Node{"a", "b", "c"}
	for trial := range 2000 {
		d := demand(2*random.Float64(), random.Float64())
		var places [2]Placement
		for i := range places {
			order := random.Perm(len(names))
			places[i] = Placement{names[order[0]], names[order[1]], time.Duration(random.IntN(20)) * time.Millisecond}
		}
		views := [2]View{{}, {}}
		for _, name := range names {
			cores, disk, inherited := 10*random.Float64(), 7*random.Float64(), demand(5*random.Float64(), 0)
			for _, v := range views {
				v[name] = node(name, cores, disk)
				v[name].Add(inherited.BackupCharge("a"))
			}
		}
		for i, v := range views {
			for _, name := range names {
				v[name].Add(v.Charge(d, places[i], name))
			}
		}
		there, back := Cost(views[0], d, places[0], places[1]), Cost(views[1], d, places[1], places[0])
		if there+back < 2*movePrice-1e-9 {
			t.Fatalf("seed %d, trial %d: %v costs %v, and the way back %v", seed, trial, places, there, back)
		}
	}
}

func askFrom(from id.Node, cores, bid float64) Ask {
	return Ask{Ticket: Ticket{From: from, Service: string(from)}, New: Charge{Uses: Resources{Cores: cores}}, Bid: bid}
}

func TestATargetRefusesTheSecondOfTwoWhoSawTheSameRoom(t *testing.T) {
	var b Book
	own := *node("target", 2, 0)
	if !b.Reserve(0, own, askFrom("a", 4, 1)) || b.Reserve(0, own, askFrom("b", 4, 1)) {
		t.Fatal("it should grant the first, and only the first")
	}
	if !b.Reserve(Lease-1, own, askFrom("a", 4, 1)) || b.Account(2*Lease-2, own).Reserved.Cores != 4 {
		t.Fatal("a renewal should hold the same room for longer")
	}
	if !b.Reserve(2*Lease, own, askFrom("b", 4, 1)) {
		t.Error("the room should be free once the first has fallen silent")
	}
}

func TestALateRenewalBooksNothingTwice(t *testing.T) {
	var b Book
	own, ask := *node("target", 0, 0), askFrom("a", 1, 1)
	b.Reserve(0, own, ask)
	b.Arrived("a")
	own.Add(ask.New)
	b.Reserve(time.Second, own, ask)
	if a := b.Account(time.Second, own); a.Pressure() != 0.1 {
		t.Errorf("the account is %+v", a)
	}
}

func TestABookNeverPromisesMoreDiskThanThereIs(t *testing.T) {
	const seed = 1
	random, own, granted := rand.New(rand.NewPCG(seed, 0)), *node("target", 0, 5), 0
	var b Book
	for now := time.Duration(0); now < time.Hour; now += time.Duration(random.IntN(8)) * time.Second {
		n := random.IntN(20)
		ask := askFrom(id.Node(fmt.Sprint(n)), 0, math.MaxFloat64)
		ask.New.Uses.DiskBytes = float64(n) / 8 * gib
		if b.Reserve(now, own, ask) {
			granted++
		}
		if a := b.Account(now, own); a.Pressure() > diskLimit || len(b.held) > maxReservations {
			t.Fatalf("seed %d: at %v it holds %d, and the account is %+v", seed, now, len(b.held), a)
		}
	}
	if granted < 100 {
		t.Errorf("seed %d: only %d asks were granted", seed, granted)
	}
}

func TestTheAlarmIgnoresABurstAndRingsUntilThereIsRelief(t *testing.T) {
	var a Alarm
	for i, step := range []struct {
		cores float64
		rings bool
	}{{9, false}, {7.5, false}, {9, false}, {9, true}, {7.5, true}, {6.9, false}, {7.5, false}, {7.5, false}} {
		if a.Rings(time.Duration(i)*dwell, nil, node("a", step.cores, 0), nil) != step.rings {
			t.Errorf("step %d: %+v", i, step)
		}
	}
}

// situation is that of a node with one member, whose primary is there and whose backup is at a busy node.
func situation(own *Account, d Demand, restsUntil time.Duration) Situation {
	member := Member{
		Service: "shop", Demand: d, Placement: Placement{Primary: own.Node, Backup: "backup"}, RestsUntil: restsUntil,
		Delay: func(_, _ id.Node) time.Duration { return 0 },
	}
	backup := node("backup", 9, 5)
	backup.Add(d.BackupCharge(own.Site))
	return Situation{
		Self: own.Node, View: viewOf(own, backup, node("new", 0, 0), node("other", 2, 2)),
		Neighbours: []id.Node{"backup", "new", "other"}, Members: func() []Member { return []Member{member} },
	}
}

// firstAsk ticks from a given time until the shedder asks, for at most an hour.
func firstAsk(s *Shedder, in Situation, from time.Duration) (ask Ask, found bool) {
	for now := from; now < from+time.Hour && !found; now += time.Second {
		ask, found = s.Tick(now, in)
	}
	return ask, found
}

func TestWhenANodeSheds(t *testing.T) {
	for name, c := range map[string]struct {
		in Situation
		at time.Duration
	}{
		"too busy":                    {situation(node("a", 9, 1), demand(1, 0.1), 0), dwell},
		"too full of sleepers":        {situation(node("a", 0, 9), demand(0, 1), 0), dwell},
		"beside an empty machine":     {situation(node("a", 6, 1), demand(1, 0.1), 0), dwell},
		"after the service has moved": {situation(node("a", 9, 1), demand(1, 0.1), Rest), Rest},
		"never, if it is calm":        {situation(node("a", 2, 1), demand(1, 0.1), 0), 0},
		"never, if that helps nobody": {situation(node("a", 9, 1), demand(9, 0.1), 0), 0},
	} {
		ask, found := firstAsk(&Shedder{}, c.in, 0)
		if found != (c.at > 0) || found && (ask.Ticket.At != c.at || ask.Ticket.Target != "new") {
			t.Errorf("%s: it asks %+v", name, ask)
		}
	}
}

func TestAGrantStartsOneMoveWhoseRoomIsRenewedUntilItEnds(t *testing.T) {
	var s Shedder
	in := situation(node("a", 9, 1), demand(1, 0.1), 0)
	ask, _ := firstAsk(&s, in, 0)
	if _, start := s.Answered(dwell, Ticket{From: "a", Target: "new", Service: "shop"}, true); start {
		t.Error("the answer to an older ask started a move")
	}
	if move, start := s.Answered(dwell, ask.Ticket, true); !start || move.To.Primary != "new" {
		t.Errorf("the grant gave %+v", move)
	}
	if _, start := s.Answered(dwell, ask.Ticket, true); start {
		t.Error("a repeated grant started a second move")
	}
	if again, send := s.Tick(time.Hour, in); !send || again != ask {
		t.Errorf("during the move it asks %+v", again)
	}
	s.Done()
	in.View["a"] = node("a", 1, 1)
	if again, send := s.Tick(time.Hour, in); send {
		t.Errorf("after the move it asks %+v", again)
	}
}

func TestATargetThatRefusesOrIsSilentIsPassedOver(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		var s Shedder
		in, now := situation(node("a", 9, 1), demand(1, 0.1), 0), dwell+askFor
		ask, _ := firstAsk(&s, in, 0)
		if refuses {
			now = dwell
			s.Answered(now, ask.Ticket, false)
		}
		if next, _ := firstAsk(&s, in, now); next.Ticket.Target != "other" {
			t.Errorf("refuses %v: it next asks %+v", refuses, next)
		}
		if _, start := s.Answered(now, ask.Ticket, true); start {
			t.Errorf("refuses %v: a late grant started a move", refuses)
		}
	}
}
