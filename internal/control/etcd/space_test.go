package etcd_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACatalogThatItsHistoryHasFilledTakesWritesAgain(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 1)
	connect(t, c, "node")
	c.Stop(0)
	c.Members[0].QuotaBytes = 4 << 20
	c.Start(0)
	client := clientOf(t, c, 0)
	put := func() error {
		_, err := client.Put(t.Context(), "key", strings.Repeat("x", 64<<10))
		return err
	}
	patience := testkit.Polling{Every: time.Millisecond, For: time.Minute}
	patience.Await(t, "it is full", func() bool { return errors.Is(put(), rpctypes.ErrNoSpace) })
	patience.Await(t, "it has room again", func() bool { return put() == nil })
}
