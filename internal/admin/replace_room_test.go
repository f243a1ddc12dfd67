package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

func TestARestoredGroupMustFitBesideTheOldOne(t *testing.T) {
	const silent = -1
	for _, c := range []struct {
		f       int
		freeMiB map[id.Node]int64 // A node's site is the first letter of its name.
		want    string
	}{
		{1, map[id.Node]int64{"a": 600, "b": 450, "c": 2000}, "<nil>"},
		{1, map[id.Node]int64{"a": 600, "b": silent, "c": 2000}, "<nil>"},
		{1, map[id.Node]int64{"a": 600, "b": 450, "c": 1100}, "<nil>"},
		{1, map[id.Node]int64{"a": 600, "b": 450, "c": 450, "d": 1100}, "d has 1100 MiB"},
		{0, map[id.Node]int64{"a": 600, "b": 0}, "<nil>"},
		{1, map[id.Node]int64{"a": 600, "a2": 2000, "b": 450, "c": 450}, "b has 450 MiB"},
		{1, map[id.Node]int64{"a": 300, "b": 2000, "c": 2000}, "a has 300 MiB"},
		{1, map[id.Node]int64{"a": 600, "b": silent, "c": silent}, "too few"},
		{2, map[id.Node]int64{"a": 600, "b": 2000, "c": 2000, "d": 200, "e": 0}, "<nil>"},
		{2, map[id.Node]int64{"a": 600, "b": 2000, "c": 2000, "d": 0, "e": 0}, "make room"},
	} {
		var replies []peer.Result[status.Report]
		for node, free := range c.freeMiB {
			reply := peer.Result[status.Report]{Node: node}
			reply.Value.Site, reply.Value.FreeBytes, reply.Value.RoomBytes = id.Site(node[:1]), free<<20, free<<20
			if free == silent {
				reply.Err = errors.New("no answer")
			}
			replies = append(replies, reply)
		}
		err := newGroup{founder: "a", f: c.f, stateBytes: 800 << 20}.fit(replies)
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("with f: %d and %v, got %v", c.f, c.freeMiB, err)
		}
	}
}
