package suite

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const (
	// exitPatience is how long the processes that a job has left behind may keep its output open.
	exitPatience = 10 * time.Second
)

// A Job is one command, which passes if it exits with 0.
type Job struct {
	// Name begins with that of its stage, and has no space.
	Name string
	// Dir is its working directory, and Env is added to the suite's own environment.
	Dir       string
	Env, Args []string
	// InBackground is for a job that waits only on virtual clocks, so that no delay can change its verdict.
	InBackground bool
	Cost         Cost
}

// result is how a job ended.
type result struct {
	job    *Job
	err    error
	output []byte
	cost   Cost
}

func (j *Job) run(ctx context.Context) result {
	args := j.Args
	if j.InBackground {
		args = slices.Concat([]string{"chrt", "--idle", "0"}, args)
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.WaitDelay = j.Dir, exitPatience
	cmd.Env = slices.Concat(os.Environ(), j.Env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }

	began := time.Now()
	output, err := cmd.CombinedOutput()
	r := result{job: j, err: err, output: output, cost: Cost{Seconds: time.Since(began).Seconds()}}
	if state := cmd.ProcessState; state != nil {
		r.cost.Cores = (state.UserTime() + state.SystemTime()).Seconds() / r.cost.Seconds
	}
	return r
}
