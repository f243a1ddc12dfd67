package agreement

import (
	"testing"
	"time"
)

var noon = time.Date(2027, 1, 10, 12, 0, 30, 0, time.UTC)

func replyAt(text string, at time.Time) *Reply { return &Reply{Text: []byte(text), From: at, To: at} }

func TestOnlyThePresentTimeIsTakenForAClock(t *testing.T) {
	for texts, want := range map[[2]string]bool{
		{`"2027-01-10T12:00:30.123Z"`, `"2027-01-10T12:00:40.9Z"`}: true,
		{`at 17:30:30 IST`, `at 17:30:41 IST`}:                     true,
		{`{"t":1799582430123}`, `{"t":1799582440001}`}:             true,
		{`ts=20270110120030`, `ts=20270110120040`}:                 true,
		{`started 11:58:00`, `started 12:00:39`}:                   false,
		{`{"id":1799582000}`, `{"id":1799582001}`}:                 false,
		{`a@12:00:30`, `b@12:00:40`}:                               false,
		{`views: 5`, `views: 6`}:                                   false,
	} {
		first, later := replyAt(texts[0], noon), replyAt(texts[1], noon.Add(10*time.Second))
		if got := first.masked() == later.masked(); got != want {
			t.Errorf("%q agree: %v", texts, got)
		}
	}
}
