package replica

import (
	"errors"
	"testing"
)

func TestAVerificationDoesNotWaitForACopyThatHasGone(t *testing.T) {
	closing := make(chan struct{})
	close(closing)
	if _, err := (&store{closing: closing}).awaitPin(t.Context(), "pin"); !errors.Is(err, errNoCopy) {
		t.Errorf("the error is %v", err)
	}
}
