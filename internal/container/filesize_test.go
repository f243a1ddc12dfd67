package container

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// This is in C, since Go's runtime catches SIGXFSZ by itself. /dev/shm has no such limit of its own.
const farWriter = `
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
	int fd = open("/dev/shm/f", O_WRONLY | O_CREAT, 0600);
	int last = pwrite(fd, "x", 1, (1L << 44) - 1), next = pwrite(fd, "x", 1, 1L << 44);
	printf("%d %d %d", last, next, errno == EFBIG);
}`

func TestAWritePastTheLargestFileFailsAndKillsNobody(t *testing.T) {
	t.Parallel()
	build := exec.CommandContext(t.Context(), "cc", "-static", "-o", filepath.Join(os.Getenv(rootEnv), "far-writer"), "-x", "c", "-")
	build.Stdin, build.Stderr = strings.NewReader(farWriter), os.Stderr
	check(t, build.Run())
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		var command strings.Builder
		_, err := testkit.Must(start(t, config).Exec(Command{Args: []string{"/far-writer"}, Stdout: &command, Stderr: io.Discard})).Wait(t.Context())
		check(t, err)
		if command.String() != "1 -1 1" {
			t.Errorf("a command says %q", command.String())
		}
		config.Command = []string{"/far-writer"}
		wantOutput(t, config, "1 -1 1")
	}
}
