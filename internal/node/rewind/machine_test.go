package rewind

import (
	"testing"
	"testing/fstest"
)

func TestOnlySomeMachinesRuleOutASilentRestore(t *testing.T) {
	const guest, driver = "flags\t\t: fpu hypervisor lm\n", "sys/bus/acpi/drivers/vmgenid/"
	for name, machine := range map[string]struct {
		cpuinfo, path         string
		impossible, announced bool
	}{
		"physical":                 {cpuinfo: "flags\t\t: fpu vmx lm\n", path: driver + "uevent", impossible: true},
		"a guest with an ID":       {cpuinfo: guest, path: driver + "QEMUVGID:00/driver", announced: true},
		"one with only the driver": {cpuinfo: guest, path: driver + "module/drivers"},
		"arm64":                    {cpuinfo: "Features\t: fp asimd\n", path: driver + "uevent"},
	} {
		root := fstest.MapFS{"proc/cpuinfo": {Data: []byte(machine.cpuinfo)}, machine.path: {}}
		if IsImpossible(root) != machine.impossible || IsAnnounced(root) != machine.announced {
			t.Errorf("%s: impossible is %t, and announced %t", name, IsImpossible(root), IsAnnounced(root))
		}
	}
}
