package chain

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
)

// Noise returns endless bytes that depend only on the name.
func Noise(name string) io.Reader { return rand.NewChaCha8(sha256.Sum256([]byte(name))) }

// Sum identifies a text.
func Sum(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
