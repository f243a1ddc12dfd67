package member

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestSlowStartsOfInstancesLetNoMoreInAndHoldUpNoOtherService(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var starts instanceStarts
		var entered atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		idle := func() int64 { return 0 }
		for key := range 100 {
			go func() { starts.enter(ctx, fmt.Sprint("shop/k", key), idle); entered.Add(1) }()
		}
		<-time.After(time.Hour)
		if n := entered.Load(); n < 2 || n > mostInstanceStarts {
			t.Errorf("%d instances are starting", n)
		}
		starts.enter(ctx, "shop", idle)()
		starts.enter(ctx, "chat/k0", idle)()
	})
}
