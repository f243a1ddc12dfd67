package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// The node's memory grows with the product of the two numbers, and resources.processes allows 4,096 threads.
func TestListingsOfOneDirectorySucceedInBoundedMemory(t *testing.T) {
	const names, linksPerFile, threads = 250_000, 50_000, 150
	c, imported := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...)), t.TempDir()
	c.Must(os.Mkdir(filepath.Join(imported, "many"), 0o755))
	for i := range names {
		if path := fmt.Sprint(imported, "/many/", i); i%linksPerFile == 0 {
			c.Must(os.WriteFile(path, nil, 0o644))
		} else {
			c.Must(os.Link(fmt.Sprint(imported, "/many/", i-i%linksPerFile), path))
		}
	}
	s := c.Deploy(stateFiler().With(rig.Spec{"resources": map[string]any{"memory": "256MiB", "disk": "1GiB"}}), "--primary", "london", "--import", imported)
	s.Expect("200", "paris-1", "POST /list?threads=1", "")
	if answer := s.Send("paris-1", "POST /list?threads=12", ""); answer.Status != 200 {
		t.Errorf("with the directory open 12 times, reading it fails: %s", answer.Body)
	}
	before := statePeakBytes(c, "london-1")
	began := time.Now()
	answer := s.Send("paris-1", fmt.Sprint("POST /list?threads=", threads), "")
	if grown := statePeakBytes(c, "london-1") - before; grown > 512<<20 {
		t.Errorf("one request to an app that may have 256 MiB made its node grow from %d MiB by %d MiB in %v, and got %s", before>>20, grown>>20, time.Since(began), answer.Outcome())
	}
}
