package status

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAPrimaryWithoutTheClustersStoreIsNamed(t *testing.T) {
	for _, othersHaveIt := range []bool{false, true} {
		c := Reports{Best: "a", Reports: map[id.Node]Report{
			"a": {MemberStats: MemberStats{Role: RolePrimary}, LacksArchiveStore: true},
			"b": {WouldArchive: othersHaveIt},
		}}
		s := c.Status()
		warns := strings.Contains(strings.Join(s.Warnings, ""), "a, was started without --archive")
		if warns != othersHaveIt || (s.Archive != nil) != othersHaveIt {
			t.Errorf("the others have the store: %t, and the status is %+v", othersHaveIt, s)
		}
	}
}
