package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestStatusCountsTheReadsThatNoReaderWasOffered(t *testing.T) {
	primary := status.MemberStatus{ReadsAtPrimary: 90, LinearizableAtPrimary: 20}
	backup := status.MemberStatus{ReadsAnswered: 10, ReadsRefused: map[string]uint64{"outdated": 5, "from-a-later-version": 1}}
	for readers, c := range map[spec.Readers]struct {
		members []status.MemberStatus
		want    []string
	}{
		spec.ReadersNone: {[]status.MemberStatus{primary}, []string{
			"readers answered 0.0% of 90", "90: the spec asks for no `readers`", "`driftwell plan` says why",
		}},
		spec.ReadersSnapshot: {[]status.MemberStatus{primary, backup}, []string{
			"readers answered 10.0% of 100", "20: they were linearizable", "5: the reader showed an older", "1: from-a-later-version", "64: no reader was tried",
		}},
	} {
		lines := describeReads(status.Service{Readers: readers, Members: c.members})
		if !slices.EqualFunc(lines, c.want, strings.HasPrefix) {
			t.Errorf("with %s: got %q, want %q", readers, lines, c.want)
		}
	}
}
