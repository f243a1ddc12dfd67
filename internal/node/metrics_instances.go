package node

import (
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// instanceTotals adds up one node's members of one service's instances.
type instanceTotals struct {
	byRole map[status.Role]int
	led    status.Tally

	diskBytes, logBytes, overloaded, incomplete, lagSeconds float64
}

func (t *instanceTotals) add(member status.MemberStats) {
	t.byRole[member.Role]++
	if member.Role == status.RolePrimary {
		t.led.Note(member)
	}
	t.diskBytes += float64(member.DiskBytes)
	t.logBytes += float64(member.LogBytes)
	t.overloaded += oneIf(member.Overload != "")
	if a := member.Archive; a != nil {
		t.incomplete += oneIf(a.Incomplete)
		t.lagSeconds = max(t.lagSeconds, a.LagSeconds)
	}
}

// collectInstances reports by service, since clients choose the keys, and so how many series those would make.
func collectInstances(node scope, members []status.MemberStats) {
	byService := map[string]*instanceTotals{}
	for _, member := range members {
		if name := id.ParentOf(member.Service.Name); id.IsInstance(member.Service.Name) {
			if byService[name] == nil {
				byService[name] = &instanceTotals{byRole: map[status.Role]int{}}
			}
			byService[name].add(member)
		}
	}
	for name, t := range byService {
		service := node.with("service", name)
		for role, count := range t.byRole {
			service.with("role", string(role)).report("instances", float64(count), "This node's members of instances.")
		}
		service.report("instances_awake", float64(t.led.Awake), "Instances whose app runs at this node.")
		service.report("instances_not_redundant", float64(t.byRole[status.RolePrimary]-t.led.Redundant),
			"Instances that this node leads, and that could not lose f members.")
		service.report("instances_overloaded", t.overloaded, "Members of instances that refuse requests at this node.")
		service.report("instances_disk_bytes", t.diskBytes, "The disk that this node's copies of instances take.")
		service.report("instances_log_bytes", t.logBytes, "The logs of instances that this node keeps.")
		service.report("instances_archive_incomplete", t.incomplete, "Instances whose archive lacks a base or an image.")
		service.report("instances_archive_lag_seconds", t.lagSeconds, "The worst lag of an instance's archive.")
	}
}
