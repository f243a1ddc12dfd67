package sim

import (
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

const defaultSeeds = 60

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed, to replay a run; by default a new one is drawn")
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many seeds to run, in parallel")
	trace     = flag.Bool("events", false, "print each fault and event; use with -seeds 1")
)

func TestMain(m *testing.M) {
	// A run keeps little and allocates much, so by default it mostly collects garbage.
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

// chooseSeed returns the first seed for a test, and logs how to run it again.
func chooseSeed(t *testing.T) uint64 {
	seed := *firstSeed
	if seed == 0 {
		seed = 1 + rand.Uint64N(1<<40)
	}
	t.Logf("to replay: -run '^%s$' -seed %d -seeds %d", t.Name(), seed, *seeds)
	return seed
}

// explore runs a range of seeds, and demands that between them they got as far as each goal.
// Some goals are rare, so it goes on to further seeds until it has seen them all.
func explore(t *testing.T, config Config, goals ...string) {
	exploreRanges(t, config, *seeds, goals)
}

// sample is explore for a kind of run that gets a quarter of the usual seeds, unless the flag asks for another number.
func sample(t *testing.T, config Config, goals ...string) {
	if *seeds == defaultSeeds {
		exploreRanges(t, config, defaultSeeds/4, goals)
	} else {
		explore(t, config, goals...)
	}
}

func exploreRanges(t *testing.T, config Config, size uint64, goals []string) {
	const maxRanges = 10
	first, counts := chooseSeed(t), map[string]int{}
	for i := uint64(0); i == 0 || len(goals) > 0 && i*size < maxRanges**seeds && !t.Failed(); i++ {
		runSeeds(t, config, first+i*size, size, counts)
		goals = slices.DeleteFunc(goals, func(goal string) bool { return counts[goal] > 0 || *seeds < defaultSeeds })
	}
	t.Log(counts)
	if len(goals) > 0 {
		t.Errorf("no run got as far as %q", goals)
	}
}

// runSeeds adds what happened in a range of seeds to counts.
func runSeeds(t *testing.T, config Config, first, size uint64, counts map[string]int) {
	var runs errgroup.Group
	var mu sync.Mutex
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+size; seed++ {
		runs.Go(func() error {
			config := config
			config.Seed = seed
			if *trace {
				config.Trace = os.Stdout
			}
			result, err := Run(config)
			if err != nil {
				t.Errorf("%v\nto see it: -run '^%s$' -seed %d -seeds 1 -events", err, t.Name(), seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for kind, n := range result.Counts {
				counts[kind] += n
			}
			return nil
		})
	}
	_ = runs.Wait()
}

func TestGroupKeepsItsPromisesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	explore(t, Config{GroupOnly: true},
		"applied", "confirmed", "truncated", "replaced", "recovered", "resumed", "handover", "fetching", "removed",
		"old disk", "empty disk", "disk error", "rehearsed recovery")
}

func TestServiceKeepsItsPromises(t *testing.T) {
	t.Parallel()
	explore(t, Config{},
		"write answered", "read answered", "confirmed read", "replayed", "in doubt", "answer gone", "stale key", "ledger full", "cancelled",
		"quiet cut", "unquiet cut", "cut of many parts", "unfinished cut", "replayed parts", "primary failed",
		"truncated", "copied", "drill", "damage found", "no room", "old disk", "empty disk", "disk error",
		"replaced", "recovered", "resumed", "handover", "removed", "plan",
		"asleep", "suspended", "deploy", "member failed", "shut down", "exited")
}

func TestServiceKeepsItsPromisesWhileBackupsDecodeAhead(t *testing.T) {
	t.Parallel()
	explore(t, Config{Speculates: true}, "decoded ahead", "unread copy",
		"cut of many parts", "unfinished cut", "primary failed", "copied", "handover")
}

func TestServiceKeepsItsPromisesBesideLongWork(t *testing.T) {
	t.Parallel()
	sample(t, Config{LongWork: true},
		"endless write", "cut beside a message", "cut beside a lock", "health asked", "live-read hold", "report",
		"drain waited", "drain reopened", "drain gave way", "drain spared a write", "drain stopped a write")
}

func TestServiceKeepsItsPromisesWhileVotesFleeFromStrain(t *testing.T) {
	t.Parallel()
	explore(t, Config{Strains: true}, "write answered", "copied", "handover", "removed")
}

func TestFormerMembersNeverReviveTheGroup(t *testing.T) {
	t.Parallel()
	explore(t, Config{GroupOnly: true, Migrates: true}, "former group", "former quorum", "inquiry", "no catalog",
		"recovered", "resumed", "removed", "gone back since leaving")
}

func TestASecondGroupNeedsTheCatalogAndMostNodesRestored(t *testing.T) {
	t.Parallel()
	sample(t, Config{GroupOnly: true, Migrates: true, Restores: true}, "former quorum", "old catalog", "empty catalog", "recovered", "resumed")
}

func TestTwoGroupsBothStopAndKeepTheirCopies(t *testing.T) {
	t.Parallel()
	sample(t, Config{Forks: true}, "fork", "many restarts", "operator's recovery")
}

func TestGroupGoesOnWhileMembersAreLostForGood(t *testing.T) {
	t.Parallel()
	sample(t, Config{GroupOnly: true, LosesForGood: true, Restores: true, FailsReads: true}, "lost for good", "late network", "outlasted")
}

func TestNoOldDiskResumesAmidCleanRestarts(t *testing.T) {
	t.Parallel()
	sample(t, Config{GroupOnly: true, Restarts: true, LosesForGood: true}, "resumed after a long stop", "resumed after two stops", "old disk", "outlasted")
}

func TestNoFormerMemberResumesAmidCleanRestarts(t *testing.T) {
	t.Parallel()
	sample(t, Config{GroupOnly: true, Restarts: true, Migrates: true}, "resumed after two stops", "former quorum")
}

func TestNoOldOrCopiedDiskResumesAmidCrashes(t *testing.T) {
	t.Parallel()
	goals := []string{"continued", "vouched", "old disk", "empty disk", "original returns", "reboot called off"}
	for name, config := range map[string]Config{
		"group":     {GroupOnly: true},
		"restarts":  {GroupOnly: true, Restarts: true, LosesForGood: true},
		"migration": {GroupOnly: true, Migrates: true},
		"restores":  {GroupOnly: true, Migrates: true, Restores: true},
		"service":   {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.Crashes = true
			sample(t, config, slices.Clone(goals)...)
		})
	}
}

func TestServiceKeepsItsPromisesWhileReadsFail(t *testing.T) {
	t.Parallel()
	sample(t, Config{FailsReads: true}, "read failed")
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	first := chooseSeed(t)
	for seed := first; seed < first+8; seed++ {
		var traces [2]strings.Builder
		config := Config{Seed: seed, GroupOnly: seed%4 == 0, Trace: &traces[0]}
		one, _ := Run(config)
		config.Trace = &traces[1]
		two, _ := Run(config)
		if one.Fingerprint != two.Fingerprint || !maps.Equal(one.Counts, two.Counts) || traces[0].String() != traces[1].String() {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		bug  Bug
		want string
	}{
		"CommitsEarly":     {CommitsEarly, "I4"},
		"SkipsSyncs":       {SkipsSyncs, "I7: entry"},
		"SkipsCheckpoints": {SkipsCheckpoints, "cannot be rebuilt"},
		"DriftsTooFar":     {DriftsTooFar, "I9"},
		"SkipsInquiries":   {SkipsInquiries, "is a former member"},
		"CountsNoNodes":    {CountsNoNodes, "I8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			findBreach(t, Config{Bug: c.bug, Migrates: c.bug == SkipsInquiries || c.bug == CountsNoNodes, Restores: c.bug == CountsNoNodes, GroupOnly: c.bug == CountsNoNodes, Suspicious: c.bug == DriftsTooFar}, c.want)
		})
	}
}

// No node can be made to break the rules of membership, so the checker is shown
// what it would see if one did.
func TestForgedMembershipIsFound(t *testing.T) {
	for want, forge := range map[string]func(s *scene, status *group.Status){
		"I8": func(s *scene, _ *group.Status) { s.primary.run++ },
		"I10": func(s *scene, status *group.Status) {
			spare := s.nodes[3]
			status.Configuration.Members = append(status.Configuration.Members, group.Member{ID: 99, Node: spare.name, Site: spare.site, Kind: group.Full, Voter: true})
		},
		"I11": func(_ *scene, status *group.Status) { status.Configuration.Members = status.Configuration.Members[:1] },
	} {
		s := newScene(t, 1)
		status := s.primary.group.Status()
		status.Configuration = &group.Configuration{At: group.Position{Index: status.Last + 1}, Members: append([]group.Member(nil), status.Configuration.Members...)}
		forge(s, &status)
		s.checker.checkIdentity(s.primary, status)
		s.checker.checkConfiguration(s.primary, status)
		if s.err == nil || !strings.HasPrefix(s.err.Error(), want+":") {
			t.Errorf("got %v, want a breach of %s", s.err, want)
		}
	}
}

// claimOutlivesItsVoters scripts what one seed did. A voter returns on the disk that it had at a clean stop, and
// so does the holder of its proof, which has left the group since. The checker objects if the voter resumes.
func claimOutlivesItsVoters(t *testing.T) {
	s := newScene(t, 1)
	voter, holder, spare := s.backup, s.witness, s.nodes[3]
	s.setDelays(5 * time.Millisecond)
	s.network.link(voter, holder).delay, s.network.link(holder, voter).delay = time.Millisecond, time.Millisecond
	s.wait(time.Second)
	s.checker.leaving(voter)
	voter.whenLeft = voter.halt
	voter.step(func(g *group.Group) { g.Leave(voter.now()) })
	s.wait(time.Second)
	voterDisk, holderDisk := voter.disk.clone(), holder.disk.clone()
	voter.boot()
	s.wait(3 * time.Second)
	s.expect("resumed", 1)

	s.change(group.Change{Op: group.Add, Node: spare.name, Site: spare.site, Kind: group.Full})
	s.change(group.Change{Op: group.Promote, Node: spare.name})
	s.change(group.Change{Op: group.Remove, Node: holder.name})
	s.wait(time.Second)
	voter.powerOff()
	holder.powerOff()
	voter.disk, holder.disk, voter.harmed = voterDisk, holderDisk, true
	for _, n := range s.nodes {
		if n != voter && n != holder {
			s.network.setCut(n, holder, true)
			s.network.setCut(holder, n, true)
		}
	}
	// The holder vouches before it can learn that it has left, and the voter hears it after learning so.
	s.wait(time.Second)
	s.stall(holder, voter, 3*time.Second)
	s.stall(s.primary, voter, time.Minute)
	holder.boot()
	voter.boot()
	s.wait(10 * time.Second)
	s.expect("resumed", 1)
}

// A seed replays only for as long as the group sends the same messages, and these have changed since. The tests
// of their causes do not depend on that: the script here, TestASwapThatAddsNoVoterTakesNoneAway, and those in packages group and reconcile.
func TestTheSeedsThatOnceFailed(t *testing.T) {
	t.Run("a claim outlives its voters, by script", claimOutlivesItsVoters)
	for name, config := range map[string]Config{
		"a claim outlives its voters":    {Seed: 562018327075, GroupOnly: true, Migrates: true},
		"a change that can never commit": {Seed: 39121659469},
		"a witness that is always unfit": {Seed: 545910528459, FailsReads: true},
		"only witnesses to move to":      {Seed: 903384377120, Forks: true},
		"two voters at one site":         {Seed: 912005614568, Forks: true},
		"an offer behind two restarts":   {Seed: 765142720568},
		"a copy that is being fetched":   {Seed: 685810779909, Forks: true},
		"a run that fails as it fetches": {Seed: 927257969173},
		"a swap that adds no voter":      {Seed: 885117924318, GroupOnly: true, LosesForGood: true, Restores: true, FailsReads: true},
		"a crash that nobody has seen":   {Seed: 885117926437, GroupOnly: true, LosesForGood: true, Restores: true, FailsReads: true},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := Run(config); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTheSeedsThatOnceFailedAmidCrashes(t *testing.T) {
	for name, config := range map[string]Config{
		"a run that saved nothing":   {Seed: 435179890263},
		"the same, in a bare group":  {Seed: 768213995004, GroupOnly: true, Restarts: true, LosesForGood: true},
		"a loss as a repair commits": {Seed: 768213982223, GroupOnly: true, Restarts: true, LosesForGood: true},
	} {
		config.Crashes = true
		if _, err := Run(config); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The last voter came back without the commit of the other's removal, and the other had given up its log by then.
func TestALoneVoterOutlivesForgettingThatTheOtherHasLeft(t *testing.T) {
	if _, err := Run(Config{Seed: 377770936733, GroupOnly: true, Migrates: true}); err != nil {
		t.Error(err)
	}
}

func TestServiceKeepsItsPromisesWithPromptCuts(t *testing.T) {
	t.Parallel()
	sample(t, Config{WriteLog: true}, "prompt cut", "released by a prompt cut", "released ahead of live readers",
		"in doubt", "replayed", "confirmed read", "handover", "deploy", "asleep", "primary failed")
}

func TestServiceKeepsItsPromisesWithPromptCutsBesideLongWork(t *testing.T) {
	t.Parallel()
	sample(t, Config{WriteLog: true, LongWork: true}, "released by a prompt cut", "health asked", "cut beside a lock")
}
