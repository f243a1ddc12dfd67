package capacity

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Prices have no unit. For scale, one more core costs about 2.5 at a node that is 80% busy, and 0.03 at 30%.
const (
	// bytesPerCore is the memory or disk that weighs as much as one core.
	bytesPerCore = 4 << 30
	// evenness is a slight price at any load, which decides between nodes that are equally near.
	evenness = 0.05
	// crowding is the price of use above comfortable, and overload a further one above tight.
	crowding, comfortable, overload, tight = 4.0, 0.5, 40.0, 0.85
	// risk is the price of what a lost site would add above survivable. It must be far below overload,
	// or nodes are overloaded today to be safe from a loss that may never come.
	risk, survivable = 1.0, 0.7
	// delayPrice is for a millisecond added to the requests of one core. A sleeping service counts as idleCores.
	delayPrice, idleCores = 0.1, 0.01
	// A move must gain movePrice, and a copy copyPrice more for each bytesPerCore. Lower prices move more for less.
	movePrice, copyPrice = 0.005, 0.2
	// doubt is the share by which the rise at the nodes that take on work is overstated, since loads are estimates.
	// Without it, demand that swings keeps services moving between nodes that are about as busy.
	doubt = 0.5
	// diskLimit is the share of a disk beyond which a node takes no copy, so that its services can still grow.
	diskLimit = 0.9
)

// MaxDetour is the farthest that crowding sends a copy out of its way. Beyond it lies another region.
const MaxDetour = 30 * time.Millisecond

// BackupDiscount divides a backup's distance. A nearer witness commits in its place, so only a failover feels it.
const BackupDiscount = 4

// newcomer stands for a service of which nothing is known yet.
var newcomer = Resources{Cores: 0.02, MemoryBytes: 32 << 20}

// View holds the last account heard from each node that is up.
type View map[id.Node]*Account

// Demand is what a service uses at its primary's node, and at a backup's.
type Demand struct{ Primary, Backup Resources }

// BackupCharge returns what the service puts on its backup's account, when its primary is at that site.
func (d Demand) BackupCharge(primary id.Site) Charge {
	// A backup with a busy reader may use more than its primary.
	more := d.Primary.Plus(-1, d.Backup)
	return Charge{Uses: d.Backup, Inherits: Resources{max(more.Cores, 0), max(more.MemoryBytes, 0), 0}, From: primary}
}

// Placement says where a service's copies are. A copy that is lost or not yet made has no node.
type Placement struct {
	Primary, Backup id.Node
	// Delay is the network's part in a write: from the clients to the primary, and on to its quorum.
	// It includes the backup's distance, by [BackupDiscount].
	Delay time.Duration
}

func (p Placement) holds(node id.Node) bool { return node == p.Primary || node == p.Backup }

// Charge returns what a service with that placement puts on a node's account.
func (v View) Charge(d Demand, p Placement, node id.Node) Charge {
	switch node {
	case p.Primary:
		return Charge{Uses: d.Primary}
	case p.Backup:
		if primary := v[p.Primary]; primary != nil {
			return d.BackupCharge(primary.Site)
		}
		return Charge{Uses: d.Backup}
	}
	return Charge{}
}

// Cost returns how much worse the fleet is if a service changes from one placement to another. A gain is negative.
// For a founding, from is the zero Placement, and for a repair it lacks the lost copy.
//
// The cost is infinite if the new placement has both copies at one site, a node that is not in the view,
// or a new copy on a disk with no room for it.
func Cost(v View, d Demand, from, to Placement) float64 {
	primary, backup := v[to.Primary], v[to.Backup]
	if primary == nil || to.Backup != "" && (backup == nil || backup.Site == primary.Site) {
		return math.Inf(1)
	}
	cost := movePrice + delayPrice*(d.Primary.Cores+idleCores)*(to.Delay-from.Delay).Seconds()*1000
	for i, node := range [...]id.Node{to.Primary, to.Backup, from.Primary, from.Backup} {
		account, counted := v[node], i >= 2 && to.holds(node)
		if account == nil || counted {
			continue
		}
		rise := account.rise(v.Charge(d, from, node), v.Charge(d, to, node))
		cost += max(rise, (1+doubt)*rise)
		if !from.holds(node) {
			cost += copyPrice * d.Backup.DiskBytes / bytesPerCore
		}
	}
	return cost
}

// asDelay returns the delay of each of a service's requests that costs as much as a price, up to a limit.
func (d Demand) asDelay(price float64, limit time.Duration) time.Duration {
	millis := price / (delayPrice * (d.Primary.Cores + idleCores))
	return time.Duration(min(max(millis*float64(time.Millisecond), 0), float64(limit)))
}

// A toll is the part of [Cost] that comes from the accounts, as the delay that would cost as much. Founding, repair
// and the planner each add it to the distances that they know. It is zero for a node that is not in the view.

// FoundingToll is for a new service's primary. It is zero unless the node is crowded.
func (v View) FoundingToll(node id.Node) time.Duration {
	return v.tollIfCrowded(Demand{Primary: newcomer}, Charge{Uses: newcomer}, node, MaxDetour)
}

// BackupToll is for a new backup, whose primary is at a site. It is zero unless the node would then be crowded,
// so a calm cluster's placement never depends on what has been measured. It is finite: a repair must go somewhere.
func (v View) BackupToll(d Demand, primary id.Site, node id.Node) time.Duration {
	if d.Primary.Cores < newcomer.Cores {
		d.Primary.Cores = newcomer.Cores // It may wake.
	}
	return BackupDiscount * v.tollIfCrowded(d, d.BackupCharge(primary), node, MaxDetour/BackupDiscount)
}

func (v View) tollIfCrowded(d Demand, c Charge, node id.Node, limit time.Duration) time.Duration {
	a := v[node]
	if a == nil || !a.With(c).Crowded() {
		return 0
	}
	return d.asDelay(a.rise(Charge{}, c), limit)
}

// MoveToll is for a move of a service's primary. It keeps the planner from taking back what a node has shed.
// It is zero if the service would be dominant there.
func (v View) MoveToll(service string, d Demand, from, to id.Node) time.Duration {
	source, target := v[from], v[to]
	if source == nil || target == nil || from == to {
		return 0
	}
	if target.Dominant == service || d.Primary.Cores >= dominance*(d.Primary.Cores+target.ServiceCores) {
		return 0
	}
	role := Charge{Uses: Resources{Cores: d.Primary.Cores, MemoryBytes: d.Primary.MemoryBytes}}
	// A primary that was shed is within MaxDetour of its users, so no greater toll is needed to keep it there.
	return d.asDelay(target.rise(Charge{}, role)+source.rise(role, Charge{}), 2*MaxDetour)
}

// WouldFill reports whether a new copy would leave a node's disk so full that it would shed.
func (v View) WouldFill(node id.Node, d Demand) bool {
	a := v[node]
	return a != nil && a.booked().DiskBytes+d.Backup.DiskBytes > highPressure*a.limits().DiskBytes
}

// Lot returns the share of its usual weight that a node with such a toll has, in a lot between nodes that are equally
// near. If all choices went to the cheapest, a burst of them would crowd that one before its account showed it.
func Lot(toll time.Duration) float64 { return 1 / (1 + float64(toll)/float64(time.Millisecond)) }

// rise returns how much the account's price goes up if one charge is replaced by another.
func (a *Account) rise(old, next Charge) float64 {
	before, limits := a.booked(), a.limits()
	after := before.Plus(-1, old.Uses).Plus(1, next.Uses)
	if next.Uses.DiskBytes > old.Uses.DiskBytes && after.DiskBytes > diskLimit*limits.DiskBytes {
		return math.Inf(1)
	}
	var space [16]Inheritance
	inherits := inherit(inherit(append(space[:0], a.Inherits...), -1, old), 1, next)
	return price(limits, after, inherits) - price(limits, before, a.Inherits)
}

// price is convex in each resource and scaled by its capacity, so the cheapest fleet has equal shares in use.
func price(capacity, used Resources, inherits []Inheritance) float64 {
	total := evenness*excess(capacity, used, 0) + crowding*excess(capacity, used, comfortable)
	total += overload * excess(capacity, used, tight)
	already := excess(capacity, used, survivable)
	for _, h := range inherits {
		total += risk * (excess(capacity, used.Plus(1, h.Resources), survivable) - already)
	}
	return total
}

// excess sums the squares of the shares in use above a threshold, weighted by capacity.
func excess(capacity, used Resources, threshold float64) float64 {
	of := func(capacity, used float64) float64 {
		if over := used - threshold*capacity; over > 0 {
			return over * over / capacity
		}
		return 0
	}
	bytes := of(capacity.MemoryBytes, used.MemoryBytes) + of(capacity.DiskBytes, used.DiskBytes)
	return of(capacity.Cores, used.Cores) + bytes/bytesPerCore
}
