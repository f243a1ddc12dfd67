package tarball

import (
	"archive/tar"
	"bufio"
	"bytes"
	"io"
)

// markBytes is the size of a mark: a header, and a block of records.
const markBytes = 1024

// MarkUnquiet begins a stream by saying that it may hold part of a write. Unpacking passes over the mark.
func MarkUnquiet(w io.Writer) error {
	out := tar.NewWriter(w)
	if err := out.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{unquietRecord: "1"}}); err != nil {
		return err
	}
	return out.Flush()
}

// IsUnquiet reports whether a stream begins with that mark, and takes nothing from it.
func IsUnquiet(r *bufio.Reader) bool {
	start, _ := r.Peek(markBytes) // unpacking finds that the stream is short
	h, err := tar.NewReader(bytes.NewReader(start)).Next()
	return err == nil && h.PAXRecords[unquietRecord] != ""
}
