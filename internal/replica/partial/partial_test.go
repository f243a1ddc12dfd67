package partial

import (
	"errors"
	"net/http"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/exchange"
)

func TestNoClientWaitsForABlock(t *testing.T) {
	stalled := make(chan struct{})
	_, err := unlessStalled(stalled, func() (*exchange.Answer, error) {
		close(stalled)
		<-t.Context().Done()
		return &exchange.Answer{}, nil
	})
	if !errors.Is(err, ErrNotReady) {
		t.Errorf("the error is %v", err)
	}
}

// When the source is lost, the app's read of an absent block fails at once, and the app says so.
func TestAnAnswerThatFollowsAStallIsDropped(t *testing.T) {
	for range 1000 {
		stalled := make(chan struct{})
		answer, _ := unlessStalled(stalled, func() (*exchange.Answer, error) {
			close(stalled)
			return &exchange.Answer{Status: http.StatusInternalServerError}, nil
		})
		if answer != nil {
			t.Fatalf("the client got %d", answer.Status)
		}
	}
}

func TestAnEntryArrivesAsItWasApplied(t *testing.T) {
	for _, data := range [][]byte{nil, []byte("cut")} {
		want := driver.Entry{Index: 7, Term: 3, Data: data, Mark: []byte("mark")}
		if got, err := decodeEntry(encodeEntry(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}
