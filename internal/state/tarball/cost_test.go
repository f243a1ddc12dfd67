package tarball

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// importCost is in proportion to the stream, in which two bytes can name a directory.
func importCost(data []byte) testkit.Cost {
	return testkit.Cost{CPU: 2*time.Second + time.Duration(len(data))*100*time.Microsecond, AllocatedBytes: 4<<20 + 4096*len(data)}
}

// endlessZeros is a GNU sparse file of a terabyte, which package tar reads and will not write.
func endlessZeros() []byte {
	h := tar.Header{Name: "zeros", PAXRecords: map[string]string{
		"XXX.sparse.major": "0", "XXX.sparse.minor": "1", "XXX.sparse.numblocks": "1",
		"XXX.sparse.size": fmt.Sprint(sparseBytes), "XXX.sparse.map": fmt.Sprint(sparseBytes, ",0"),
	}}
	return bytes.ReplaceAll(stream(h), []byte("XXX."), []byte("GNU."))
}

// atEnd calls a function when the stream before it has been read.
type atEnd func()

func (f atEnd) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestAnImportKeepsLittleMoreThanItIsChargedFor(t *testing.T) {
	deep, padding := strings.Repeat(strings.Repeat("d", 250)+"/", 16), strings.Repeat("x", 64<<10)
	for name, test := range map[string]struct {
		count  int
		header func(i int) tar.Header
	}{
		"one directory again and again": {8000, func(int) tar.Header { return tar.Header{Name: deep} }},
		"short names in long paths":     {8000, func(i int) tar.Header { return tar.Header{Name: fmt.Sprint(deep, i)} }},
		"directories in long paths":     {8000, func(i int) tar.Header { return tar.Header{Name: fmt.Sprint(deep, i, "/")} }},
		"short names in long headers": {500, func(i int) tar.Header {
			return withRecord(link(tar.TypeSymlink, fmt.Sprint("é", i, "/é"), "é"), "comment", padding)
		}},
	} {
		var headers []tar.Header
		for i := range test.count {
			headers = append(headers, test.header(i))
		}
		data, view := stream(headers...), newView(volume.Options{})
		entries, marker := data[:len(data)-endMarkerBytes], data[len(data)-endMarkerBytes:]
		before := testkit.LiveBytes()
		measure := atEnd(func() {
			if used, _, _ := view.Usage(); testkit.LiveBytes()-before > 2*used+1<<20 {
				t.Errorf("%s: %d bytes of heap for %d of quota", name, testkit.LiveBytes()-before, used)
			}
		})
		check(Import(t.Context(), view, io.MultiReader(bytes.NewReader(entries), measure, bytes.NewReader(marker)), Options{}))
		runtime.KeepAlive(headers)
	}
}
