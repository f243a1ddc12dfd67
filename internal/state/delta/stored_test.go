package delta_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

// Logs and archives keep deltas. These files hold the same windows, and must never be made anew.
func TestStoredDeltasDecodeAsTheyAlwaysDid(t *testing.T) {
	const want = "fc47d2afd675c4bc5a016dab1fec73dfb5599a6bea056f0e091952eacfda9e3f"
	for _, name := range []string{"testdata/arithmetic.deltas", "testdata/prefix.deltas"} {
		s, hash := storedBase(), sha256.New()
		for r := wire.NewReader(testkit.Must(os.ReadFile(name))); r.Len() > 0; {
			var w delta.Window
			s.source.Reset(s.read)
			testkit.Check(t, delta.Decode(&w, r.Bytes(), &s.source))
			hash.Write(fmt.Append(w.Data, w.Blocks))
		}
		if got := fmt.Sprintf("%x", hash.Sum(nil)); got != want {
			t.Errorf("%s decodes to %s", name, got)
		}
	}
}

func storedBase() *state {
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	s.origin = 1 << 25
	for file := range uint64(3) {
		s.files[1+file] = noise(random, 16*blockSize)
	}
	return s
}
