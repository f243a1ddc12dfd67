package namememory

import "testing"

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
	if a.Recount(nil); fill(a.NewShare(), 0) < 200*mib {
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
	if s.Relieve(); bytes != storedBytes+graceBytes || !s.Grow(bytes, fileBytes) {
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
