package node

import (
	"context"
	"runtime/debug"
	"testing"
)

func TestTheCollectorsLimitFollowsTheNodesMemory(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	limitGarbage(ctx, func() int64 { return 100 << 30 })
	if limit := debug.SetMemoryLimit(-1); limit != ownMemoryPercent<<30 {
		t.Errorf("the limit is %d MiB", limit>>20)
	}
}
