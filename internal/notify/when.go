package notify

import (
	"context"
	"time"
)

// When looks at a condition after each interval, and calls do once it holds, unless stop is called first.
func When(interval time.Duration, holds func() bool, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for Sleep(ctx, interval) {
			if holds() {
				do()
				return
			}
		}
	}()
	return cancel
}
