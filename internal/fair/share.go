package fair

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Share bounds what cannot be refused when it is taken, and so has to be taken back: Each is for one tenant, and All for all together.
type Share struct{ Each, All int64 }

// Overdraft says why a holder must give up its bytes.
type Overdraft struct {
	Share
	// TenantBytes is what its tenant had, and TotalBytes what all had.
	TenantBytes, TotalBytes int64
}

// Explain returns a clause for the tenant, about a resource such as "memory".
func (o Overdraft) Explain(resource string) string {
	if o.TotalBytes > o.All {
		return fmt.Sprintf("tenants had %d MiB of %s at this node, where %d MiB is allowed, and its own had the most, %d MiB",
			o.TotalBytes>>20, resource, o.All>>20, o.TenantBytes>>20)
	}
	return fmt.Sprintf("its tenant had %d MiB of %s at this node, where %d MiB is allowed", o.TenantBytes>>20, resource, o.Each>>20)
}

// Overdrawn returns the holders that must go for the rest to be within share. It takes the largest of
// the tenant that has the most, again and again, and deletes each from held.
func Overdrawn[Tenant, Holder comparable](held map[Tenant]map[Holder]int64, share Share) map[Holder]Overdraft {
	sums, total := map[Tenant]int64{}, int64(0)
	for tenant, holders := range held {
		for _, bytes := range holders {
			sums[tenant] += bytes
			total += bytes
		}
	}
	overdrawn := map[Holder]Overdraft{}
	ranked := map[Tenant][]Holder{} // largest first, since a tenant may have thousands
	for total > 0 {
		tenant := largest(sums)
		if total <= share.All && sums[tenant] <= share.Each {
			break
		}
		if ranked[tenant] == nil {
			ranked[tenant] = slices.SortedFunc(maps.Keys(held[tenant]), func(a, b Holder) int { return cmp.Compare(held[tenant][b], held[tenant][a]) })
		}
		holder := ranked[tenant][0]
		ranked[tenant] = ranked[tenant][1:]
		overdrawn[holder] = Overdraft{Share: share, TenantBytes: sums[tenant], TotalBytes: total}
		sums[tenant] -= held[tenant][holder]
		total -= held[tenant][holder]
		delete(held[tenant], holder)
	}
	return overdrawn
}

func largest[K comparable](amounts map[K]int64) K {
	return slices.MaxFunc(slices.Collect(maps.Keys(amounts)), func(a, b K) int { return cmp.Compare(amounts[a], amounts[b]) })
}
