package fusedev

/*
#define _GNU_SOURCE
#include <sched.h>
#include <unistd.h>

static void write_idly(int fd, void *p, size_t n) {
	struct sched_param none = {0};
	sched_setscheduler(0, SCHED_IDLE, &none);
	if (write(fd, p, n)) {}
	sched_setscheduler(0, SCHED_OTHER, &none);
}
*/
import "C"

import (
	"time"
	"unsafe"
)

var tToggle, tWorks, KillPriv = has("toggle"), has("works"), has("killpriv")

var tGap = map[bool]time.Duration{has("g400"): 400e3}[true] + map[bool]time.Duration{has("g700"): 700e3}[true]

func (d *Device) writeIdly(p []byte) {
	_ = d.raw.Control(func(fd uintptr) { C.write_idly(C.int(fd), unsafe.Pointer(&p[0]), C.size_t(len(p))) })
}
