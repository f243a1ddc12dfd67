package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// A mutation plants a bug in the code that ships, by replacing one piece of a file's text.
type mutation struct {
	file, old, new string
	// want is part of what the checker must say.
	want string
	// suspicious has followers keep suspecting their leader, for a bug that needs a deposed one.
	suspicious bool
	// longWork is [Config.LongWork].
	longWork bool
}

const (
	pipelineDir  = "internal/replica/primary/commit/"
	lifecycleDir = "internal/replica/lifecycle/"
)

var mutations = map[string]mutation{
	"a primary follows a failed one without a barrier": {
		file: lifecycleDir + "leader.go", old: "noPrimary, l.endedBy != Sleep,", new: "noPrimary, false,", want: "diverged",
	},
	"a primary starts once its barrier is proposed": {
		file: lifecycleDir + "leader.go", old: "l.primary, l.failure = fencing, nil", new: "l.needBarrier, l.failure = false, nil", want: "diverged",
	},
	"a deposed leader is still running when its successor's entries are applied": {
		file: lifecycleDir + "member.go", old: "HasLeader() bool { return m.leaderTerm != 0 }", new: "HasLeader() bool { return false }", want: "no such version",
	},
	"an entry does not wait for a suspended copy": {
		file: lifecycleDir + "sleep.go", old: "m.copy != suspended && ", want: "while its copy is closed",
	},
	"a member that is stopped gives up its files": {
		file: lifecycleDir + "member.go", old: "m.final, m.removed = true, false", new: "m.final, m.removed = true, true", want: "I7",
	},
	"answers leave when their cut is sealed": {
		file: pipelineDir + "window.go", old: " && p.pending[0].version <= p.committed", want: "I2: the answer",
	},
	"a read that found nothing to cut asks for no confirmation": {
		file: pipelineDir + "pipeline.go", old: "p.end(a, Confirm)", new: "p.end(a, Release)", want: "linearizability", suspicious: true,
	},
	"a read is confirmed by an ask that came before it": {
		file: "internal/consensus/group/confirm.go", old: "Next: g.lastAsk + 1,", new: "Next: g.lead.granted,", want: "linearizability", suspicious: true,
	},
	"a cut lists only the writes that have finished": {
		file: pipelineDir + "cut.go", old: "if a.needsListing() {", new: "if false {", want: "I3",
	},
	"the gate is open while a cut is sealed": {
		file: pipelineDir + "gate.go", old: "p.phase != open || p.drains > 0", new: "p.drains > 0", want: "I3",
	},
	"readers are shown a cut although a write is running": {
		file: "internal/replica/primary/visibility/cut.go", old: "noWrites && ", want: "half of a write",
	},
	"readers are shown a cut beside a message": {
		file: "internal/replica/primary/visibility/cut.go", old: " && !mayHoldHalf", new: " && (mayHoldHalf || true)",
		want: "half of a message's work", longWork: true,
	},
	"readers are shown a cut under a lock": {
		file: "internal/replica/primary/visibility/cut.go", old: "j.isShowable(c) && !j.midWork", new: "j.isShowable(c)",
		want: "half of a job", longWork: true,
	},
	"a drain does not go back for a write that has fallen overdue": {
		file: "internal/replica/primary/drain/drain.go", old: "d.plan.Policy != StopOverdue", new: "false",
		want: "too soon", longWork: true,
	},
	"a retry runs again": {
		file: pipelineDir + "pipeline.go", old: "case ledger.Absent:", new: "case ledger.Absent, ledger.Answered:", want: "at most once",
	},
	"a claim ends before its record is committed": {
		file: pipelineDir + "pipeline.go", old: "p.wrote(now, a, record)", new: "p.wrote(now, a, record); p.dropClaim(a)", want: "I2: the ledger has",
	},
}

var (
	wantBreach = flag.String("want", "", "for TestABreachIsFound: part of what the checker must say")
	suspicious = flag.Bool("suspicious", false, "for TestABreachIsFound: have followers keep suspecting their leader")
	longWork   = flag.Bool("long-work", false, "for TestABreachIsFound: have the app do long work")
)

// TestBugsPlantedInTheProductAreFound builds the simulation again for each mutation, and runs TestABreachIsFound in it.
func TestBugsPlantedInTheProductAreFound(t *testing.T) {
	t.Parallel()
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := m.writeOverlay(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			out, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-v", "-run", "^TestABreachIsFound$", ".",
				"-want", m.want, fmt.Sprint("-suspicious=", m.suspicious), fmt.Sprint("-long-work=", m.longWork),
				fmt.Sprint("-seed=", *firstSeed)).CombinedOutput()
			t.Logf("%s", out)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func (m mutation) writeOverlay(dir string) (path string, err error) {
	original, err := filepath.Abs(filepath.Join("../..", m.file))
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(original)
	if n := strings.Count(string(text), m.old); err != nil || n != 1 {
		return "", errors.Join(err, fmt.Errorf("%s has %q %d times, and not once", m.file, m.old, n))
	}
	path, mutant := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "mutant.go")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600), os.WriteFile(mutant, []byte(strings.Replace(string(text), m.old, m.new, 1)), 0o600))
}

// TestABreachIsFound passes only in a build that has a bug.
func TestABreachIsFound(t *testing.T) {
	if *wantBreach != "" {
		findBreach(t, Config{Suspicious: *suspicious, LongWork: *longWork}, *wantBreach)
	}
}

// findBreach runs seeds until the checker says what is wanted.
func findBreach(t *testing.T, config Config, want string) {
	// A bug that needs many more seeds than a usual run has would slip through that run.
	// The seeds are fixed, so a failure means that the simulation has changed.
	const maxSeeds = 100
	runs, found := errgroup.WithContext(t.Context())
	runs.SetLimit(4)
	first := cmp.Or(*firstSeed, 1)
	for seed := first; seed < first+maxSeeds && found.Err() == nil; seed++ {
		runs.Go(func() error {
			config := config
			config.Seed = seed
			if _, err := Run(config); err != nil && strings.Contains(err.Error(), want) {
				return err
			}
			return nil
		})
	}
	if finding := runs.Wait(); finding != nil {
		t.Log(finding)
	} else {
		t.Errorf("no run said %q", want)
	}
}
