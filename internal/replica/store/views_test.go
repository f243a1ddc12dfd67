package store

import (
	"context"
	"errors"
	"testing"
)

func TestAVerificationDoesNotWaitForACopyThatHasGone(t *testing.T) {
	var s Store
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	s.cancel(ErrClosed)
	if _, err := s.PinnedView(t.Context(), "pin"); !errors.Is(err, ErrClosed) {
		t.Errorf("the error is %v", err)
	}
}
