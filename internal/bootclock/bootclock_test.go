package bootclock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestItIsTheKernelsBootClock(t *testing.T) {
	var kernel unix.Timespec
	before, err, after := Now(), unix.ClockGettime(unix.CLOCK_BOOTTIME, &kernel), Now()
	if at := time.Duration(kernel.Nano()); err != nil || at < before || after < at {
		t.Errorf("the kernel said %v, between %v and %v: %v", at, before, after, err)
	}
}
