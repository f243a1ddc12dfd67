package locks

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAReportKeepsItsFields(t *testing.T) {
	held := []Lock{{Inode: 7, End: 9, Write: true, Flock: true}}
	for _, want := range []Report{
		{}, {Held: held}, {Barred: true}, {Unanswered: 5}, {Held: held, Unanswered: 5},
		{Held: held, Barred: true, BarredForRelease: 3, Unanswered: 5},
	} {
		if got := testkit.Must(ParseReport(want.Encode())); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAReportOfDiskFormat2IsRead(t *testing.T) {
	r := Report{Barred: true, BarredForRelease: 3, Unanswered: 5}
	const twoLocksOnNoFile = "\x02" + "\x00\x03\x01\x00" + "\x00\x00\x03\x05" + "\x00\x00"
	if got := testkit.Must(ParseReport([]byte(twoLocksOnNoFile))); fmt.Sprint(got) != fmt.Sprint(r) {
		t.Errorf("got %+v", got)
	}
}
