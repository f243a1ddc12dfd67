package exchange

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
)

// spoolFile keeps a body on disk under a key that is only in memory. Bodies pass through nodes that may keep
// none of their service's data, and the blocks of a file stay on a disk long after it has been removed.
// It keeps a checksum of each block in memory too, so that damage is an error (I5).
// One goroutine may write while others read.
type spoolFile struct {
	file    *os.File
	key     cipher.Block
	writing cipher.Stream

	mu sync.Mutex
	// sums cover the first size bytes as they are on the disk. The last may be of a part of a block.
	sums []uint32
	size int64
}

const spoolBlockBytes = 4 << 10

var (
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	errSpoolDamaged = errors.New("the body has been damaged on this node's disk")
)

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
		f.noteWritten(buffer[:n])
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f *spoolFile) noteWritten(data []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(data) > 0 {
		used := int(f.size % spoolBlockBytes)
		if used == 0 {
			f.sums = append(f.sums, 0)
		}
		n, last := min(len(data), spoolBlockBytes-used), &f.sums[len(f.sums)-1]
		*last = crc32.Update(*last, castagnoli, data[:n])
		data, f.size = data[n:], f.size+int64(n)
	}
}

// sumsOf returns those of the blocks from start, which begins one, to end. It also returns where those blocks end.
func (f *spoolFile) sumsOf(start, end int64) (sums []uint32, covered int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := min((end+spoolBlockBytes-1)/spoolBlockBytes, int64(len(f.sums)))
	return slices.Clone(f.sums[min(start/spoolBlockBytes, next):next]), min(next*spoolBlockBytes, f.size)
}

func (f *spoolFile) ReadAt(p []byte, offset int64) (done int, _ error) {
	buffer := encryptionBuffers.Get().(*[copyBytes]byte)
	defer encryptionBuffers.Put(buffer)
	for done < len(p) {
		at := offset + int64(done)
		start := at - at%spoolBlockBytes
		sums, end := f.sumsOf(start, min(offset+int64(len(p)), start+copyBytes))
		if end <= at {
			return done, io.EOF
		}
		stored := buffer[:end-start]
		if _, err := f.file.ReadAt(stored, start); errors.Is(err, io.EOF) { // It must not pass for the body's end.
			return done, errSpoolDamaged
		} else if err != nil {
			return done, err
		}
		for block := range slices.Chunk(stored, spoolBlockBytes) {
			if crc32.Checksum(block, castagnoli) != sums[0] {
				return done, errSpoolDamaged
			}
			sums = sums[1:]
		}
		n := min(len(p)-done, int(end-at))
		f.streamAt(at).XORKeyStream(p[done:], stored[at-start:][:n])
		done += n
	}
	return done, nil
}

func (f *spoolFile) Close() error { return f.file.Close() }
