package locks

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestAReportKeepsItsFieldsAtEitherVersion(t *testing.T) {
	held := []Lock{{Inode: 7, End: 9, Write: true, Flock: true}}
	for _, want := range []Report{
		{}, {Held: held}, {Barred: true}, {Unanswered: 5}, {Held: held, Unanswered: 5},
		{Held: held, Barred: true, BarredForRelease: 3, Unanswered: 5},
	} {
		for _, v := range []version.Cluster{version.Oldest, version.Newest} {
			if got := testkit.Must(ParseReport(want.Encode(version.NewGate(v)))); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("at version %d: got %+v, want %+v", v, got, want)
			}
		}
	}
}

func TestAReportHasTheOldFormUntilTheUpgradeHasFinished(t *testing.T) {
	r := Report{Barred: true, BarredForRelease: 3, Unanswered: 5}
	const twoLocksOnNoFile = "\x02" + "\x00\x03\x01\x00" + "\x00\x00\x03\x05" + "\x00\x00"
	if got := r.Encode(version.NewGate(version.Oldest)); string(got) != twoLocksOnNoFile {
		t.Errorf("got %q", got)
	}
}
