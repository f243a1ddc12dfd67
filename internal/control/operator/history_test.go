package operator

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestALargeHistoryTravelsInPagesOfOneRevision(t *testing.T) {
	var whole HistoryReply
	code := release.Code{Source: strings.Repeat("<", 512<<10)} // as much as a spec and its text together
	for number := range id.Release(7) {
		whole.History = append(whole.History, release.Release{Number: number + 1, Code: code})
	}
	got, err := joinPages(func(skip int) (HistoryPage, error) {
		page, err := whole.Page(1, skip)
		if size := len(testkit.Must(json.Marshal(page))); size > peer.MaxMessageBytes {
			t.Errorf("a reply has %d bytes", size)
		}
		return page, err
	})
	same := func(a, b release.Release) bool { return a.Number == b.Number }
	if err != nil || !slices.EqualFunc(got.History, whole.History, same) {
		t.Errorf("%d releases came, and the error %v", len(got.History), err)
	}
	_, err = joinPages(func(skip int) (HistoryPage, error) { return whole.Page(uint64(skip), skip) })
	if !errors.Is(err, errHistoryChanged) {
		t.Errorf("pages of different histories were joined, with the error %v", err)
	}
}
