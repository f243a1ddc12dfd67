package e2e_test

import (
	"testing"
	"time"
)

func TestASnapshotDoesNotShowTheFirstRunOfItsOwnHourlyJob(t *testing.T) {
	s := noticeDeploy(t, noticeboardSpec("interest"))
	saved := s.Expect("200", "london-1", "GET /notice", "")
	noticeAgrees(s, "GET /notice", saved.Header.Get(tokenHeader), 25*time.Second, saved.Body)
}
