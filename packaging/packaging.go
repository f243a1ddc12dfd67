// Package packaging holds the files with which operators run and watch a cluster.
// They are built into the program, so that a machine needs nothing else.
package packaging

import (
	"embed"
	"strings"
)

//go:embed VERSION
var version string

// Version returns the number of the release, such as 1.2.3.
func Version() string { return strings.TrimSpace(version) }

// Files has the systemd units under systemd/, and examples for Prometheus under prometheus/.
//
//go:embed systemd prometheus
var Files embed.FS
