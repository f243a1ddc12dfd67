package suite

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// A stage is a set of jobs that are built together.
type stage struct {
	name    string
	prepare func(*builder) ([]*Job, error)
	// guess is the cost of a job that has not been recorded.
	guess Cost
}

var (
	clusterGuess = Cost{Seconds: 60, Cores: 0.7}
	packageGuess = Cost{Seconds: 60, Cores: 1.5}
)

// stages are in the order in which they are built. Those with clusters go first, since they take longest.
var stages = []stage{
	{"e2e", e2e, clusterGuess},
	{"compare", compare, clusterGuess},
	{"promises-short", promisesShort, clusterGuess},
	{"upgrade", upgrade, clusterGuess},
	{"unit", unit, packageGuess},
	{"threads", threads, packageGuess},
	{"lint", lint, packageGuess},
}

func chooseStages(names []string) ([]stage, error) {
	for _, name := range names {
		if !slices.ContainsFunc(stages, func(s stage) bool { return s.name == name }) {
			return nil, fmt.Errorf("there is no stage %q", name)
		}
	}
	isLeftOut := func(s stage) bool { return len(names) > 0 && !slices.Contains(names, s.name) }
	return slices.DeleteFunc(slices.Clone(stages), isLeftOut), nil
}

var (
	plain = []string{"-tags", "seccomp"}
	// clustersAtOnce bounds the subtests of one test. A cluster under load keeps about three cores busy.
	clustersAtOnce = strconv.Itoa(min(3, (runtime.NumCPU()+2)/3))
	// virtualPackages have tests that wait only on virtual clocks.
	virtualPackages = []string{"test/inprocess", "test/sim"}
	clusterPackages = []string{"test/e2e", "test/soak"}
	// slowUnderRace take minutes each under the race detector. They are left to threads, and to `make soak`.
	slowUnderRace = regexp.MustCompile(
		"TestASecondGroupThatKeepsRestarting|TestACopyThatIsTooOldToPlace|TestAnInstanceFaresAs|ThatTheStateOutgrows")
)

// onClusters returns a job for each matching test of some packages, all with the one build of driftwell.
func onClusters(b *builder, build, dirs []string, pattern string, env []string, flags ...string) ([]*Job, error) {
	program, err := b.program()
	if err != nil {
		return nil, err
	}
	binaries, err := b.compile(build, dirs...)
	var jobs []*Job
	env, flags = append(env, "DRIFTWELL_BINARY="+program), append(flags, "-test.parallel", clustersAtOnce)
	for _, t := range binaries {
		more, err := b.split(t, pattern, env, flags...)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, more...)
	}
	return jobs, err
}

// e2e has clusters of real processes, with every kind of fault.
func e2e(b *builder) ([]*Job, error) {
	return onClusters(b, plain, clusterPackages, ".", []string{"DRIFTWELL_WRITE_LOG=on"})
}

// compare has short storms in which every cut checks the write log against the kernel's cache.
func compare(b *builder) ([]*Job, error) {
	return onClusters(b, plain, []string{"test/soak"}, "TestSoak", []string{"DRIFTWELL_WRITE_LOG=compare"}, "-rounds", "4")
}

// upgrade begins clusters on the programs of earlier releases.
func upgrade(b *builder) ([]*Job, error) {
	out, err := b.run(nil, "make", "--silent", "--no-print-directory", "old-programs")
	if err != nil {
		return nil, err
	}
	lines := strings.Split(strings.TrimSpace(out), "\n") // Any before the last say what is being downloaded.
	return onClusters(b, []string{"-tags", "seccomp,upgrade"}, []string{"test/e2e"}, "Upgrade", nil,
		"-old-programs", lines[len(lines)-1])
}

// shortScenarios look for losses and wrong answers. One belongs here only if a slow machine cannot change its verdict.
var shortScenarios = []string{
	"crashes-old-disk", "directories", "event-writes", "crashing-app", "recover", "recover-witness", "restore",
	"new-route", "spellings", "sloppy-server", "broken-answers", "cookies",
}

// promisesShort is a part of the black-box check, which it builds as test/promises/run does.
func promisesShort(b *builder) (jobs []*Job, _ error) {
	program, err := b.program()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(b.dir, "")
	if err != nil {
		return nil, err
	}
	_, err = b.run([]string{"CGO_ENABLED=0", "GOFLAGS="},
		"go", "build", "-buildvcs=false", "-o", dir+"/", "./test/promises", "./test/promises/app")
	for _, name := range shortScenarios {
		args := []string{filepath.Join(dir, "promises"), "-app", filepath.Join(dir, "app"), program, name}
		jobs = append(jobs, &Job{Name: name, Args: args})
	}
	return jobs, err
}

// unit has every package but the cluster tests, under the race detector.
func unit(b *builder) (jobs []*Job, _ error) {
	dirs, err := b.packages()
	if err != nil {
		return nil, err
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return slices.Contains(clusterPackages, dir) })
	binaries, err := b.compile([]string{"-tags", "seccomp", "-race"}, dirs...)
	for _, t := range binaries {
		if !slices.Contains(virtualPackages, t.dir) {
			jobs = append(jobs, t.whole(nil, "-test.parallel", "8"))
			continue
		}
		more, err := inBackground(b, t, nil)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, more...)
	}
	return slices.DeleteFunc(jobs, func(job *Job) bool { return slowUnderRace.MatchString(job.Name) }), err
}

// threads has the hosts in one process again. Without the race detector they run on many threads, and here they take
// prompt cuts.
func threads(b *builder) ([]*Job, error) {
	binaries, err := b.compile(plain, "test/inprocess")
	if err != nil {
		return nil, err
	}
	return inBackground(b, binaries[0], []string{"DRIFTWELL_WRITE_LOG=on"})
}

func inBackground(b *builder, t binary, env []string) ([]*Job, error) {
	jobs, err := b.split(t, ".", env, "-test.parallel", strconv.Itoa(min(8, runtime.NumCPU())))
	for _, job := range jobs {
		job.InBackground = true
	}
	return jobs, err
}

func lint(*builder) ([]*Job, error) {
	return []*Job{{Name: "all", Args: []string{"make", "--no-print-directory", "lint"}, InBackground: true}}, nil
}
