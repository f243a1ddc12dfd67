package datadir

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func TestOneNodeToADirectory(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	check(t, err)
	if _, err := Lock(dir); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("a second lock: %v", err)
	}
	check(t, first.Close())
	second, err := Lock(dir)
	check(t, err)
	check(t, second.Close())
}
