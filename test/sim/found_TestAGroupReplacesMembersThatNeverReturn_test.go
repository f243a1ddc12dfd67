package sim

import (
	"testing"
)

// [Run] heals everything before it demands progress. Here up to f members are lost in the middle
// of moves and drains, and stay lost until the group takes writes again and has replaced them.
func TestAGroupReplacesMembersThatNeverReturn(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 59, 1096, 1191, 1393, 1571} {
		if err := consensusLoseForGood(seed); err != nil {
			t.Error(err)
		}
	}
}
