package apps

import (
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
)

// Noise returns so many random bytes, which are the same each time.
func Noise(bytes int64) io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), bytes) }

// Checksum reads r to its end, and sums it up faster than any link carries it.
func Checksum(r io.Reader) (uint32, error) {
	sum := crc32.NewIEEE()
	_, err := io.Copy(sum, r)
	return sum.Sum32(), err
}

func sendNoise(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.ParseInt(r.URL.Query().Get("bytes"), 10, 64)
	w.Header().Set("Content-Type", "application/octet-stream")
	if !r.URL.Query().Has("chunked") {
		w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	}
	_, _ = io.Copy(w, Noise(size)) // fails only if the client has left
}

func swallow(_ http.ResponseWriter, r *http.Request) (any, error) { return Checksum(r.Body) }
