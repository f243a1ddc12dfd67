package etcd_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMemberIsAbsentUntilItTakesPartAgain(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 3)
	config := c.Config(catalog.Node{Name: "node", Site: "node"})
	config.Endpoints = config.Endpoints[:1]
	mirror := catalog.Open(config)
	testkit.Run(t, mirror.Run)
	awaitAbsent := func(want ...string) {
		await(t, "the absent members are known", func() bool {
			absent, err := mirror.AbsentMembers(t.Context())
			return err == nil && slices.Equal(absent, want)
		})
	}
	awaitAbsent()
	c.Stop(2)
	awaitAbsent("catalog2")
	c.Members[2].Dir, c.Members[2].EnterThrough = t.TempDir(), []string{c.Members[0].Listen}
	c.Start(2)
	awaitAbsent()
}
