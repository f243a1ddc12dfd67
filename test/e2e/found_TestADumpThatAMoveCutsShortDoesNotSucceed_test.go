package e2e_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// docs/exec.md: if the primary moves or is replaced by a deploy, the command is killed and exec exits with 125.
func TestADumpThatAMoveCutsShortDoesNotSucceed(t *testing.T) {
	for name, changes := range map[string]rig.Spec{"no grace": {}, "stop_grace": {"stop_grace": "5s"}} {
		t.Run(name, func(t *testing.T) {
			c := rig.Up(t, threeSites())
			spec := errandSpec().With(changes)
			s := c.Deploy(spec, "--primary", "london")
			s.AwaitRedundant()
			for _, change := range [][]string{
				{"move", s.Name, "--primary", "paris"},
				{"deploy", c.WriteSpec(spec.With(rig.Spec{"env": map[string]string{"RELEASE": "2"}}))},
			} {
				cmd, _, out := errandStart(c, "dump")
				_, err := out.ReadString('\n')
				c.Must(err)
				c.Run(change...)
				rest, _ := io.ReadAll(out)
				_ = cmd.Wait()
				if rows, status := 1+bytes.Count(rest, []byte("\n")), cmd.ProcessState.ExitCode(); rows < 300 && status != 125 {
					t.Errorf("%s: exec exited with %d and said %q, after %d of 300 rows", change[0], status, cmd.Stderr, rows)
				} else {
					t.Logf("%s: status %d after %d rows: %s", change[0], status, rows, cmd.Stderr)
				}
			}
		})
	}
}
