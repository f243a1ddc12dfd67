package capture

import (
	"bytes"
	"os/exec"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// visitWith runs a script, in which $0 is the standby's directory, until it waits for the state.
func visitWith(t *testing.T, s *Standby, script string) (_ *Visit, finish func() (string, error)) {
	visit := s.Expect(func(thread int) bool {
		group, _ := syscall.Getpgid(thread)
		return group != syscall.Getpgrp()
	})
	var output bytes.Buffer
	cmd := exec.Command("sh", "-c", script, s.Dir())
	cmd.Stdout, cmd.SysProcAttr = &output, &syscall.SysProcAttr{Setpgid: true}
	check(t, cmd.Start())
	testkit.Await(t, "the app to reach its state", visit.Reached)
	return visit, func() (string, error) { err := cmd.Wait(); return output.String(), err }
}

func TestAVisitorSeesOnlyTheStateAtItsPromotion(t *testing.T) {
	for name, script := range map[string]string{
		"open": `cat "$0/late"`, "stat": `stat -c '%a %h %y' "$0"`, "list": `ls "$0"`, "statfs": `stat -f -c %c "$0"`,
		"absence": `test -e "$0/late" && echo there`,
	} {
		t.Run(name, func(t *testing.T) {
			p := startWithLargeFiles(t, "f")
			s := newStandby(t, p.volume, Options{})
			check(t, exec.Command("stat", s.Dir()).Run()) // as setting up a container does
			visit, finish := visitWith(t, s, script)
			check(t, exec.Command("df", s.Dir()).Run()) // nobody else waits

			p.must(call{Op: "put", Path: "late", Text: "news"})
			p.must(call{Op: "chmod", Path: ".", Mode: 0o751})
			p.commit()
			p.stop()
			promote(t, s, p.volume)
			visit.End()
			got, err := finish()
			check(t, err)
			if want := string(testkit.Must(exec.Command("sh", "-c", script, s.Dir()).Output())); got != want {
				t.Errorf("it saw %q, want %q", got, want)
			}
		})
	}
}

func TestARefusedVisitorChangesNothingOnAPromotedMount(t *testing.T) {
	p := startWithLargeFiles(t, "f")
	s := newStandby(t, p.volume, Options{})
	visit, finish := visitWith(t, s, `rm "$0/f"; rm "$0/f"`)
	p.stop()
	_, head, err := s.Promote()
	check(t, err)
	defer head.Close()
	exists := func() error { return exec.Command("test", "-e", s.Dir()+"/f").Run() }
	check(t, exists())
	visit.Refuse()
	if _, err := finish(); err == nil {
		t.Error("it succeeded")
	}
	visit.End()
	check(t, exists())
}

func TestClosingAStandbyEndsItsVisitorsWait(t *testing.T) {
	s := newStandby(t, startWithLargeFiles(t, "f").volume, Options{})
	_, finish := visitWith(t, s, `cat "$0/f"`)
	check(t, s.Close())
	if _, err := finish(); err == nil {
		t.Error("it succeeded")
	}
}
