package cli

import (
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/spec"
)

// choosePorts divides an image's ports between HTTP and other protocols, as far as the flags have not.
func (d *starter) choosePorts(declared []int) error {
	others := slices.DeleteFunc(slices.Clone(declared), spec.IsUsuallyRaw)
	d.sparePorts = slices.DeleteFunc(slices.Clone(declared), func(port int) bool {
		return !spec.IsUsuallyRaw(port) || port == d.port || slices.Contains(d.rawPorts, port)
	})
	switch {
	case len(d.rawPorts) > 0:
		return nil
	case d.port == 0 && len(others) == 0 && len(d.sparePorts) > 0:
		d.rawPorts, d.sparePorts = d.sparePorts[:1], d.sparePorts[1:]
		return nil
	}
	return theOnly(&d.port, others, "TCP port",
		"say with --port where the app speaks HTTP, or with --tcp-port where it speaks another protocol")
}

// portsText writes a draft's `ports`. The spare ones are only comments, since a start waits for all that are listed.
func portsText(ports, spare []int) (text string) {
	const advice = "ports: # for other protocols than HTTP; private, unless you add `expose: tcp`\n"
	if len(ports) > 0 {
		text = advice
	} else if len(spare) > 0 {
		text = "# " + advice
	}
	for i, port := range slices.Concat(ports, spare) {
		if i >= len(ports) {
			text += "# "
		}
		text += fmt.Sprintf("  - {name: %s, port: %d}\n", spec.UsualPortName(port), port)
	}
	return text
}
