package disk

import "io"

// pacedBytes is the most that a [Paced] file has waiting for its disk.
const pacedBytes = 4 << 20

// SyncWriter is a file that is written from its beginning to its end.
type SyncWriter interface {
	io.Writer
	Sync() error
}

// Paced syncs a large file as it is written. The kernel would otherwise gather gigabytes of it, and every commit on
// that disk would wait while they were written out.
func Paced(file SyncWriter) io.Writer { return &paced{file: file} }

type paced struct {
	file     SyncWriter
	unsynced int
}

func (p *paced) Write(data []byte) (int, error) {
	n, err := p.file.Write(data)
	p.unsynced += n
	if err == nil && p.unsynced >= pacedBytes {
		p.unsynced, err = 0, p.file.Sync()
	}
	return n, err
}
