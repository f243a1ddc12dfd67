package suite

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const module = "github.com/driftwell/driftwell/"

// A builder makes each program once, in a directory of its own. It works at idle priority, since tests may be running.
type builder struct {
	ctx context.Context
	dir string
	// program returns the path of driftwell.
	program func() (string, error)
}

func newBuilder(ctx context.Context, dir string) *builder {
	b := &builder{ctx: ctx, dir: dir}
	b.program = sync.OnceValues(func() (string, error) {
		program := filepath.Join(dir, "driftwell")
		_, err := b.run(nil, "go", "build", "-tags", "seccomp", "-o", program, "./cmd/driftwell")
		return program, err
	})
	return b
}

// run returns a command's output.
func (b *builder) run(env []string, args ...string) (string, error) {
	r := (&Job{Name: "build", Env: env, Args: args, InBackground: true}).run(b.ctx)
	if r.err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(args, " "), r.err, r.output)
	}
	return string(r.output), nil
}

// packages lists those that have tests, by their directories.
func (b *builder) packages() (dirs []string, _ error) {
	const ifTested = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	out, err := b.run(nil, "go", "list", "-tags", "seccomp", "-f", ifTested, "./...")
	for line := range strings.Lines(out) { // Others say what is being downloaded.
		if dir, found := strings.CutPrefix(strings.TrimSpace(line), module); found {
			dirs = append(dirs, dir)
		}
	}
	return dirs, err
}

// A binary has the tests of the package in dir.
type binary struct{ dir, path string }

// compile builds the tests of some packages.
func (b *builder) compile(flags []string, dirs ...string) (binaries []binary, _ error) {
	for len(dirs) > 0 {
		out, err := os.MkdirTemp(b.dir, "")
		if err != nil {
			return nil, err
		}
		// The go command names each binary after its package's last element, so namesakes wait for the next round.
		args, namesakes := slices.Concat([]string{"go", "test", "-c", "-ldflags", "-w", "-o", out + "/"}, flags), []string{}
		for _, dir := range dirs {
			next := binary{dir, filepath.Join(out, path.Base(dir)+".test")}
			if slices.ContainsFunc(binaries, func(other binary) bool { return other.path == next.path }) {
				namesakes = append(namesakes, dir)
			} else {
				binaries, args = append(binaries, next), append(args, "./"+dir)
			}
		}
		if _, err := b.run(nil, args...); err != nil {
			return nil, err
		}
		dirs = namesakes
	}
	return binaries, nil
}

// whole returns the job that runs all of a binary's tests. The flag -test.paniconexit0 is one that `go test` gives.
func (t binary) whole(env []string, flags ...string) *Job {
	args := slices.Concat([]string{t.path, "-test.paniconexit0", "-test.timeout", "30m"}, flags)
	return &Job{Name: t.dir, Dir: t.dir, Env: env, Args: args}
}

// split returns a job for each of a binary's tests whose name matches a pattern.
func (b *builder) split(t binary, pattern string, env []string, flags ...string) (jobs []*Job, _ error) {
	listed := t.whole(env, "-test.list", pattern).run(b.ctx)
	if listed.err != nil {
		return nil, fmt.Errorf("list the tests of %s: %w\n%s", t.dir, listed.err, listed.output)
	}
	for name := range strings.FieldsSeq(string(listed.output)) {
		if !strings.HasPrefix(name, "Benchmark") {
			job := t.whole(env, slices.Concat(flags, []string{"-test.run", "^" + name + "$"})...)
			job.Name = path.Base(t.dir) + "/" + name
			jobs = append(jobs, job)
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no test of %s matches %q", t.dir, pattern)
	}
	return jobs, nil
}
