package cli

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/testkit"
)

const stalledExportEnv = "DRIFTWELL_TEST_STALLED_EXPORT"

// exportUntilStopped is the program, with an export whose stream stalls halfway. It says so on stdout.
func exportUntilStopped(t *testing.T, dir string) int {
	var state bytes.Buffer
	testkit.Check(t, tar.NewWriter(&state).AddFS(fstest.MapFS{"stalls": {Data: make([]byte, 4*streamBufferBytes)}}))
	root := &cobra.Command{Use: "driftwell"}
	root.AddCommand(&cobra.Command{Use: "export", RunE: func(cmd *cobra.Command, _ []string) error {
		return unpackState(cmd, "shop", dir, func(unpack func(io.Reader) error) error {
			return unpack(io.MultiReader(io.LimitReader(&state, 2*streamBufferBytes), onRead(func() {
				fmt.Println("stalled, and ignoring hangups:", signal.Ignored(syscall.SIGHUP))
				<-cmd.Context().Done()
			})))
		})
	}})
	os.Args = []string{"driftwell", "export"}
	return executeUntilSignal(root)
}

func TestAnExportWhoseUserHasGoneLeavesNothing(t *testing.T) {
	if dir := os.Getenv(stalledExportEnv); dir != "" {
		os.Exit(exportUntilStopped(t, dir))
	}
	t.Parallel()
	// The children would otherwise ignore hangups if these tests do.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for name, c := range map[string]struct {
		signal          syscall.Signal
		nohup, noReader bool
	}{
		"a hangup":                   {signal: syscall.SIGHUP},
		"a kill":                     {signal: syscall.SIGKILL},
		"nohup":                      {signal: syscall.SIGTERM, nohup: true},
		"nobody reads what it notes": {signal: syscall.SIGTERM, noReader: true},
	} {
		dir, script := filepath.Join(t.TempDir(), "out"), `exec "$@"`
		if c.nohup {
			script = "trap '' HUP; " + script
		}
		child := exec.Command("sh", "-c", script, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), stalledExportEnv+"="+dir)
		stdout := testkit.Must(child.StdoutPipe())
		if c.noReader {
			testkit.Check(t, testkit.Must(child.StderrPipe()).Close())
		}
		testkit.Check(t, child.Start())
		if said, _ := bufio.NewReader(stdout).ReadString('\n'); said != fmt.Sprintln("stalled, and ignoring hangups:", c.nohup) {
			t.Errorf("%s: it says %q", name, said)
		}
		testkit.Check(t, child.Process.Signal(c.signal))
		ended := child.Wait()
		if _, err := os.Stat(dir); ended == nil || !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: it ends with %v, and looking for its directory gives %v", name, ended, err)
		}
		for _, left := range testkit.Must(os.ReadDir(filepath.Dir(dir))) {
			if c.signal != syscall.SIGKILL || !strings.HasPrefix(left.Name(), partialPrefix) {
				t.Errorf("%s: it leaves %s", name, left.Name())
			}
		}
	}
}

func TestABackupOutlivesWhoeverReadsItsProgress(t *testing.T) {
	const destinationEnv = "DRIFTWELL_TEST_BACKUP"
	if destination := os.Getenv(destinationEnv); destination != "" {
		os.Args = []string{"driftwell", "backup", "shop", destination}
		os.Exit(Main())
	}
	sh, dir := newShell(t), t.TempDir()
	sh.withCluster()
	sh.write("state/stalls", "figs")
	sh.run("deploy $DIR/driftwell.yaml --import $DIR/state", exitOK)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), destinationEnv+"="+filepath.Join(dir, "shop.backup"))
	testkit.Check(t, testkit.Must(child.StderrPipe()).Close())
	ended := child.Run()
	if left := testkit.Must(os.ReadDir(dir)); ended != nil || len(left) != 1 || left[0].Name() != "shop.backup" {
		t.Errorf("it ends with %v, and leaves %v", ended, left)
	}
}
