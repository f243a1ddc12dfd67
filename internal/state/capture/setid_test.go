package capture

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// runSetIDWriter makes some writes to "f" for each call, and fails unless it then reads what it has written.
// Before half of them it sets the set-user-ID bit, so those go straight through while the others wait in the cache.
func runSetIDWriter() error {
	if err := errors.Join(os.Chmod(".", 0o777), syscall.Setuid(1000)); err != nil {
		return err
	}
	fd, written := openAll("f")[0], []byte(nil)
	for in := json.NewDecoder(os.Stdin); ; fmt.Println("{}") {
		var c call
		err := in.Decode(&c)
		r := rand.New(rand.NewPCG(c.Seed, 0))
		for range 20 {
			if r.IntN(2) == 0 {
				err = errors.Join(err, unix.Fchmod(fd, 0o4755))
			}
			at, data := r.IntN(len(written)+9000), call{Len: 1 + r.Int64N(9000), Seed: r.Uint64()}.data()
			_, writeErr := unix.Pwrite(fd, data, int64(at))
			written = append(written, make([]byte, max(0, at+len(data)-len(written)))...)
			copy(written[at:], data)
			switch err = errors.Join(err, writeErr); r.IntN(10) {
			case 0:
				written = written[:r.IntN(len(written))]
				err = errors.Join(err, unix.Ftruncate(fd, int64(len(written))))
			case 1:
				err = errors.Join(err, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
			}
		}
		read, readErr := os.ReadFile("f")
		if err = errors.Join(err, readErr); err != nil {
			return err
		} else if !bytes.Equal(read, written) {
			return errors.New("the file does not hold what was written")
		}
	}
}

func TestWritesToASetIDFileLoseNoBytesBesideCuts(t *testing.T) {
	t.Parallel()
	p, r := startPrimary(t, newVolume(t, volume.Options{}), Options{}), newRand(t)
	writer := startApp(t, "setIDWriter", p.Dir())
	for range 60 {
		writer.send(call{Seed: r.Uint64()})
		for range r.IntN(4) {
			check(t, p.Cut(t.Context(), writer, func() error { return sealAndCommit(p.volume, p.head) }))
		}
		writer.receive()
		p.commit()
		sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	}
}
