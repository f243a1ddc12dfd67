package app

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/testkit"
)

type listed struct {
	programs   []container.Program
	unfinished bool
}

func (l listed) Programs() []container.Program { return l.programs }
func (l listed) HasUnfinishedJob() bool        { return l.unfinished }

func TestSleepWaitsForJobsAndNotForTimers(t *testing.T) {
	const sleep, server = 60, 1
	cpu := func(used time.Duration) container.Usage { return container.Usage{CPU: used} }
	sent := func(bytes int64) container.Usage { return container.Usage{OutboundBytes: bytes} }
	inTurn := func(second int) int { return 7 + second/25 }
	for name, tc := range map[string]struct {
		// Until end, the app uses burst once in every so many seconds, and runs the program that child returns.
		burst      container.Usage
		every, end int
		child      func(second int) (pid int)
		// inLoop makes those programs the pauses of a script, and sidecar has one run until it is done.
		inLoop, sidecar bool
		sleepsAt        int
	}{
		"a timer":                  {burst: cpu(5 * time.Millisecond), every: 1, end: 9000, sleepsAt: sleep},
		"a rare collection":        {burst: cpu(100 * time.Millisecond), every: 30, end: 9000, sleepsAt: sleep + 4},
		"keep-alives":              {burst: sent(100), every: 1, end: 9000, sleepsAt: sleep},
		"a computation":            {burst: cpu(time.Second), every: 1, end: 500, sleepsAt: 500 + sleep},
		"a job that pauses":        {burst: cpu(time.Second), every: 20, end: 500, sleepsAt: 500 + sleep},
		"a download":               {burst: sent(64 << 10), every: 1, end: 500, sleepsAt: 500 + sleep},
		"a program that waits":     {every: 1, end: 500, child: func(int) int { return 7 }, sleepsAt: 503},
		"a helper that never ends": {every: 1, end: 9000, child: func(int) int { return 7 }, sleepsAt: sleep + 3600},
		"a loop in a script":       {every: 1, end: 9000, child: inTurn, inLoop: true, sleepsAt: 77},
		"programs in turn":         {every: 1, end: 500, child: inTurn, sleepsAt: 503},
		"programs with gaps":       {every: 1, end: 500, child: func(s int) int { return server + (s+1)%2*s }, sleepsAt: 503},
		"a sidecar's job":          {every: 1, end: 500, sidecar: true, sleepsAt: 503},
	} {
		began := time.Now()
		w := work{cpus: workingCPUs, servers: []int{server}, sampledAt: began}
		if tc.inLoop {
			w.loops = []int{server}
		}
		var used container.Usage
		for second := 1; ; second++ {
			now := began.Add(time.Duration(second) * time.Second)
			app := listed{[]container.Program{{Pid: server}}, tc.sidecar && second <= tc.end}
			if second <= tc.end && second%tc.every == 0 {
				used.CPU, used.OutboundBytes = used.CPU+tc.burst.CPU, used.OutboundBytes+tc.burst.OutboundBytes
			}
			if second <= tc.end && tc.child != nil {
				app.programs = append(app.programs, container.Program{Pid: tc.child(second), Parent: server, Name: pauseProgram})
			}
			w.sample(now, used, sleep*time.Second)
			if due := second >= sleep; !w.goesOn(now, due, app) && due {
				if second != tc.sleepsAt {
					t.Errorf("with %s, the app sleeps after %d s, want %d", name, second, tc.sleepsAt)
				}
				break
			}
		}
	}
}

func TestAScriptCountsAsALoopThoughItIsBetweenTwoPauses(t *testing.T) {
	script := exec.CommandContext(t.Context(), "sh", "-c", "echo; while read -r line; do sleep 1; done")
	input, output := testkit.Must(script.StdinPipe()), testkit.Must(script.StdoutPipe())
	testkit.Check(t, script.Start())
	defer func() { _, _ = input.Close(), script.Wait() }()
	testkit.Must(output.Read(make([]byte, 1)))
	if got := loopsAmong([]int{os.Getpid(), script.Process.Pid}, nil); !slices.Equal(got, []int{script.Process.Pid}) {
		t.Errorf("the loops are %v, want only the shell, %d", got, script.Process.Pid)
	}
}
