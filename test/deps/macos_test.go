package deps_test

import (
	"os/exec"
	"testing"
)

func TestTheCommandBuildsForMacOS(t *testing.T) {
	build := exec.Command("go", "build", module+"internal/cli")
	build.Env = append(build.Environ(), "GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: put what only Linux has in internal/portable, or in a file for Linux alone\n%s", err, out)
	}
}
