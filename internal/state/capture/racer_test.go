package capture

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// runRacer writes a table to "f" for each call. Meanwhile another thread keeps changing what the call names, and
// changing it back.
func runRacer() error {
	fds := openAll("f", "f", "g")
	fd, table := fds[0], new([512]atomic.Uint64)
	page := (*[4096]byte)(unsafe.Pointer(table))[:]
	changes := map[string]func(to int){
		"buffer":     func(to int) { table[100].Store(uint64(to)) },
		"descriptor": func(to int) { _ = unix.Dup3(fds[1+to], fd, 0) },
		"position":   func(to int) { _, _ = unix.Seek(fd, int64(to*len(page)), 0) },
		"flags":      func(to int) { _, _ = unix.FcntlInt(uintptr(fd), unix.F_SETFL, to*unix.O_APPEND) },
		"bytes":      func(to int) { _, _ = unix.Pwrite(fd, []byte{byte(to)}, 800) },
	}
	for in := json.NewDecoder(os.Stdin); ; fmt.Println("{}") {
		var c call
		if err := in.Decode(&c); err != nil {
			return err
		}
		var stop, began atomic.Bool
		var other sync.WaitGroup
		other.Go(func() {
			for change := changes[c.Op]; !stop.Load(); began.Store(true) {
				change(1)
				change(0)
			}
		})
		table[0].Add(1)
		for _, _ = unix.Seek(fd, 0, 0); !began.Load(); {
		}
		_, err := unix.Write(fd, page)
		stop.Store(true)
		other.Wait()
		if err != nil {
			return err
		}
	}
}

func TestAWriteThatAnotherThreadDisturbsIsCutAsTheKernelHasIt(t *testing.T) {
	for _, disturbed := range []string{"buffer", "descriptor", "position", "flags", "bytes"} {
		t.Run(disturbed, func(t *testing.T) {
			p := startLogged(t, newVolume(t, volume.Options{}), Options{})
			p.must(create(1, "g"), call{Op: "write", Slot: 1, Text: "plain"})
			racer := startApp(t, "racer", p.Dir())
			for range 150 {
				racer.must(call{Op: disturbed})
				p.commitAndCompare()
			}
			if p.Stats().LogDifferences > 0 {
				t.Error(errLogDiffers)
			}
			t.Logf("%+v", p.Stats())
		})
	}
}
