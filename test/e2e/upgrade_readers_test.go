//go:build upgrade

package e2e_test

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestMidUpgradeReadersFollowAPrimaryOfTheOtherProgram(t *testing.T) {
	c := mixedUp(t)
	s := deployEverywhere(c.Cluster, rig.Quaystall().With(rig.Spec{"consistency": "session", "readers": "live"}))
	c.restartWith(newProgram(), "rome-1")
	clients := s.Load(load.Config{Rate: 100, Mix: load.Mix{Writes: 0.3, ReadAfterWrite: 0.3, Hops: 0.2}})
	for _, primary := range []string{"paris", "rome", "london"} {
		c.Run("move", s.Name, "--primary", primary)
		clients.Writes(60)
		for _, node := range c.Nodes() {
			before := readerCount(s, node.Name, "advances")
			c.Eventually("a live reader to follow "+primary+" at "+node.Name, func() error {
				if readerCount(s, node.Name, "advances") < before+10 {
					return errors.New("it stands still")
				}
				return nil
			})
		}
	}
	clients.Check(check.Options{})
}
