package operator

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/peer"
)

func TestACopyThatCannotBeReachedDoesNotDiffer(t *testing.T) {
	type reply = peer.Result[DigestReply]
	one, other := reply{Value: DigestReply{Version: 7, Digest: "one"}}, reply{Value: DigestReply{Version: 7, Digest: "other"}}
	unreachable, damaged := reply{Err: errors.New("the node is down")}, reply{Value: DigestReply{Version: 7, Damage: "a bad checksum"}}
	for name, c := range map[string]struct {
		replies           []reply
		identical, differ bool
	}{
		"all agree":                  {[]reply{one, one}, true, false},
		"the first is unreachable":   {[]reply{unreachable, one, one}, false, false},
		"two differ":                 {[]reply{one, other}, false, true},
		"two of three can be read":   {[]reply{unreachable, one, other}, false, true},
		"the only copy has bad bits": {[]reply{damaged}, false, true},
	} {
		if v := compare(c.replies); v.Identical != c.identical || v.Differ != c.differ {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
