package fusedev

import (
	"math"
	"testing"
)

func TestAHandOffEndsTheVigil(t *testing.T) {
	var s server
	s.vigil.until.Store(math.MaxInt64)
	s.handOff(OpOpen, func() {})
	s.goroutines.Wait()
	if s.vigil.pause() {
		t.Error("the server keeps its processor from the goroutine that it started")
	}
}
