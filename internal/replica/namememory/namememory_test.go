package namememory

import (
	"errors"
	"testing"
)

const mib, fileBytes = 1 << 20, 16 << 10

func nodeWith(memoryBytes int64) *Account {
	a := new(Account)
	a.SetMemory(memoryBytes)
	return a
}

// fill makes files until one is refused, and returns the size of the names.
func fill(s *Share, heldBytes int64) int64 {
	for heldBytes < 4096*mib && s.Grow(heldBytes, fileBytes) {
		heldBytes += fileBytes
	}
	return heldBytes
}

func TestServicesThatGrowBetweenTwoCountsShareOneBudget(t *testing.T) {
	a, allBytes := nodeWith(1024*mib), int64(0)
	for i, wantMiB := range []int64{205, 41, 8, 2} {
		bytes := fill(a.NewShare(), 0)
		if allBytes += bytes; bytes/mib != wantMiB {
			t.Errorf("service %d got %d MiB, want %d", i, bytes/mib, wantMiB)
		}
	}
	if allBytes > 256*mib+4*graceBytes {
		t.Errorf("they have %d MiB", allBytes/mib)
	}
	a.Recount(nil)
	if fill(a.NewShare(), 0) < 200*mib {
		t.Error("services that have ended still count")
	}
}

func TestAPrimaryStopsAtItsSmallestReplicasLimit(t *testing.T) {
	s, small := nodeWith(64<<30).NewShare(), nodeWith(512*mib).NewShare()
	s.HeardOfReplicas([]int64{0, small.LimitBytes(), 8 << 30}) // An earlier release names no limit.
	if bytes := fill(s, 0); bytes/mib != 103 {
		t.Errorf("it got %d MiB", bytes/mib)
	}
}

func TestAStoredStateThatIsPastItsLimitCanStillStartAndDelete(t *testing.T) {
	const storedBytes = 300 * mib
	s := nodeWith(1024 * mib).NewShare()
	if !FitsCopy(storedBytes, s.LimitBytes()) || FitsCopy(2*storedBytes, s.LimitBytes()) {
		t.Error("the node refuses a copy that it could hold, or takes one that would end it")
	}
	bytes := fill(s, storedBytes)
	s.Relieve()
	if bytes != storedBytes+graceBytes || !s.Grow(bytes, fileBytes) {
		t.Fatalf("it could add %d bytes, or none for a DELETE", bytes-storedBytes)
	}
	for range 100 {
		s.Relieve()
		bytes = fill(s, bytes)
	}
	if bytes > storedBytes+graceBytes+maxReliefBytes {
		t.Errorf("relief has added %d MiB", (bytes-storedBytes)/mib)
	}
}

func TestCopiesThatOpenAtOnceShareHalfOfTheMemory(t *testing.T) {
	a := nodeWith(1024 * mib)
	shares := []*Share{a.NewShare(), a.NewShare(), a.NewShare()}
	first, second, third := shares[0].BeginOpening(), shares[1].BeginOpening(), shares[2].BeginOpening()
	if err := errors.Join(first.Admit(250*mib), second.Admit(250*mib), third.Admit(10*mib)); err != nil {
		t.Fatal(err)
	}
	first.End(250 * mib)
	if third.Admit(20*mib) == nil || first.Admit(900*mib) != nil {
		t.Fatal("a copy opens past the limit, or an open one is refused what has committed")
	}
	third.End(0)
	if again := shares[2].BeginOpening(); again.Admit(1) == nil {
		t.Error("a copy that cannot fit is read again")
	}
	if err := errors.Join(second.Admit(261*mib), a.BeginImport().Admit(tinyBytes)); err != nil {
		t.Errorf("a small service is kept shut: %v", err)
	}
	second.End(0)
	if a.BeginImport().Admit(200*mib) == nil || shares[2].BeginOpening().Admit(200*mib) != nil {
		t.Error("an import leaves no slack, or a copy that now fits is refused")
	}
}
