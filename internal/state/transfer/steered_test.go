package transfer

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (s *source) write(block []byte, n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	must(s.head.WriteAt(s.file, block, n*volume.BlockSize, 2))
	s.commit()
	must(s.Checkpoint())
}

func TestAnOldBlockIsNotTakenForItsTwin(t *testing.T) {
	plain, steered := testkit.TwinBlocks()
	sourceDisk := crashdisk.New(1)
	s := newSource(t, sourceDisk, 4*mib)
	s.write(steered, 7)
	target := sourceDisk.Clone()
	s.write(plain, 7)
	if _, p, err := s.copyTo(target, Options{}); err != nil || p.DoneBytes != p.TotalBytes || p.WireBytes > mib/4 {
		t.Fatalf("%+v, %v", p, err)
	}
	s.expectCopy(target)
}

// The block is fetched in the first round, and is then replaced by its twin.
func TestAChangeThatKeepsItsChecksumReachesACopy(t *testing.T) {
	plain, steered := testkit.TwinBlocks()
	s, target := newSource(t, crashdisk.New(1), 16*mib), crashdisk.New(2)
	s.write(steered, 0)
	var once sync.Once
	_, p, err := s.copyTo(target, Options{Stored: func(e volume.Extent, data []byte) {
		if bytes.HasPrefix(data, steered) {
			once.Do(func() { s.write(plain, e.First) })
		}
	}})
	if err != nil || p.Round < 2 {
		t.Fatalf("%+v, %v", p, err)
	}
	s.expectCopy(target)
}

// digestCounter counts the blocks of which a receiver asks for digests.
type digestCounter struct {
	io.ReadWriteCloser
	blocks *atomic.Int64
}

func (c digestCounter) Write(message []byte) (int, error) {
	if message[0] == askDigests {
		c.blocks.Add(int64(must(decodeRequest(askDigests, message[headerBytes:])).bytes() / volume.BlockSize))
	}
	return c.ReadWriteCloser.Write(message)
}

func TestOnlyWhatWasWrittenDuringACopyIsHashed(t *testing.T) {
	const size = 16 * mib
	plain, steered := testkit.TwinBlocks()
	s, target := newSource(t, crashdisk.New(1), size), crashdisk.New(2)
	s.write(steered, 0)
	var hashed atomic.Int64
	options := Options{Stored: func(_ volume.Extent, data []byte) {
		if bytes.HasPrefix(data, steered) {
			s.write(plain, 0)
		}
	}}
	must(Receive(t.Context(), target, dir, options, func(ctx context.Context) (io.ReadWriteCloser, error) {
		return digestCounter{must(s.dial(ctx)), &hashed}, nil
	}, nil))
	s.expectCopy(target)
	if hashed.Load() != 1 {
		t.Errorf("%d blocks were hashed, want 1", hashed.Load())
	}
}
