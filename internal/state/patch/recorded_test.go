package patch

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

var (
	recording = flag.String("recording", "", "a directory with a volume's blocks and index, the parts that follow it, and the number of writes")
	partsName = flag.String("parts", "parts", "the file of parts to read")
	keepAs    = flag.String("keep-as", "", "a file for the parts that are made")
	share     = flag.Float64("share", 1, "how much of the recording to play")
	follows   = flag.String("follow", "", "warm or cold: only apply, with or without an index")
	profile   = flag.String("profile", "", "a file for the profile")
)

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// TestRecorded plays real cuts again. It applies a few MiB of them, empties the processor's caches, and encodes them.
func TestRecorded(t *testing.T) {
	if *recording == "" {
		t.Skip("needs -recording")
	}
	runtime.GOMAXPROCS(1)
	read := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(*recording, name))
		check(t, err)
		return data
	}
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/index", read("index"), 0o600), os.Symlink(*recording+"/blocks", dir+"/blocks"))
	v, err := volume.Open(disk.OS{}, dir, volume.Options{})
	check(t, err)
	v.View() // keeps the recording's own slots
	e, a := NewEncoder(v, Options{Workers: 8}), NewApplier(v)
	if *follows != "cold" {
		check(t, e.BuildIndex(t.Context()))
	}
	if *follows == "warm" {
		a.Warm(e)
	}
	var parts [][]byte
	for r := wire.NewReader(read(*partsName)); r.Len() > 0 && r.Err() == nil; {
		parts = append(parts, r.Bytes())
	}
	writes, _ := strconv.ParseFloat(string(read("writes")), 64)
	parts, writes = parts[:int(*share*float64(len(parts)))], writes**share
	runtime.GC()
	if *profile != "" {
		f, _ := os.Create(*profile)
		_ = pprof.StartCPUProfile(f)
		defer pprof.StopCPUProfile()
	}
	spent := map[string]time.Duration{}
	timed := func(name string, do func()) {
		pprof.Do(t.Context(), pprof.Labels("stage", name), func(context.Context) {
			began := cpuTime()
			do()
			spent[name] += cpuTime() - began
		})
	}
	var made wire.Writer
	var checkpoints, blocks, cutCount, partCount, size int
	sweep := make([]byte, 48<<20)
	for len(parts) > 0 {
		var cuts []*volume.Cut
		timed("apply", func() {
			for done := false; len(parts) > 0 && (!done || v.Stats().TentativeBytes < 6<<20 && !v.Stats().CheckpointDue); parts = parts[1:] {
				done, err = a.Apply(parts[0])
				if check(t, err); done && *follows == "" {
					cuts = append(cuts, v.NewestCut())
				} else if done {
					check(t, v.Commit(a.Version(), nil))
				}
			}
		})
		for i := 0; i < len(sweep) && *follows == ""; i += 64 {
			sweep[i]++
		}
		timed("encode", func() {
			for _, cut := range cuts {
				check(t, e.Encode(cut, func(part []byte, _ bool) error {
					made.Bytes(part)
					size, partCount = size+len(part), partCount+1
					return nil
				}))
				blocks, cutCount = blocks+cut.Len(), cutCount+1
			}
		})
		timed("commit", func() {
			for _, cut := range cuts {
				check(t, v.Commit(cut.Version(), nil))
				cut.Release()
			}
		})
		if v.Stats().CheckpointDue {
			checkpoints++
			timed("checkpoint", func() { _, err = v.Checkpoint() })
			check(t, err)
		}
	}
	if *keepAs != "" {
		check(t, os.WriteFile(filepath.Join(*recording, *keepAs), made, 0o600))
	}
	fmt.Printf("%-9s %.0f writes, %d cuts, %d parts; each write: %.1f blocks, %.0f B;", filepath.Base(*recording), writes, cutCount, partCount, float64(blocks)/writes, float64(size)/writes)
	for _, name := range []string{"encode", "apply", "commit", "checkpoint"} {
		fmt.Printf(" %s %.1f us", name, float64(spent[name].Microseconds())/writes)
	}
	fmt.Printf("; index %d MB, %d fallbacks\n", e.Stats().IndexBytes/1e6, e.Stats().Fallbacks)
	io, _ := os.ReadFile("/proc/self/io")
	var rchar, wchar, syscr, syscw float64
	_, _ = fmt.Sscanf(string(io), "rchar: %f\nwchar: %f\nsyscr: %f\nsyscw: %f", &rchar, &wchar, &syscr, &syscw)
	if *follows == "cold" {
		fmt.Printf("%d checkpoints; each write: %.1f reads, %.1f writes, of %.1f blocks\n", checkpoints, syscr/writes, syscw/writes, (wchar-float64(len(read("index"))))/4096/writes)
	}
}
