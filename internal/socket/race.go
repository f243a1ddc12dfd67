//go:build linux && race

package socket

import "sync/atomic"

// order tells the race detector, as package syscall does, that a write happens before the read of its bytes.
var order atomic.Uint64

func noteWrite() { order.Add(1) }
func noteRead()  { order.Load() }
