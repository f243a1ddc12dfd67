package exchange

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
)

// spoolFile keeps a body on disk under a key that is only in memory. Bodies pass through nodes that may keep
// none of their service's data, and the blocks of a file stay on a disk long after it has been removed.
// One goroutine may write while others read.
type spoolFile struct {
	file    *os.File
	key     cipher.Block
	writing cipher.Stream
}

var encryptionBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// createSpoolFile returns one that is already unlinked.
func createSpoolFile(dir string) (*spoolFile, error) {
	secret := make([]byte, 16)
	_, _ = rand.Read(secret) // It never fails.
	key, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "body-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &spoolFile{file: file, key: key}
	f.writing = f.streamAt(0)
	return f, nil
}

func (f *spoolFile) streamAt(offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[aes.BlockSize-8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

// Write appends. Nothing may be written after it has failed.
func (f *spoolFile) Write(p []byte) (written int, _ error) {
	buffer := encryptionBuffers.Get().(*[copyBytes]byte)
	defer encryptionBuffers.Put(buffer)
	for piece := range slices.Chunk(p, copyBytes) {
		f.writing.XORKeyStream(buffer[:], piece)
		n, err := f.file.Write(buffer[:len(piece)])
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f *spoolFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(p, offset)
	f.streamAt(offset).XORKeyStream(p, p[:n])
	return n, err
}

func (f *spoolFile) Close() error { return f.file.Close() }
