package e2e_test

import (
	"testing"
	"time"
)

func TestASnapshotDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable(t *testing.T) {
	s := noticeDeploy(t, noticeboardSpec("pages"))
	noticeAgrees(s, "GET /notice", "", 25*time.Second, "0") // the control
	token := s.Expect("200", "london-1", "POST /setup", "").Header.Get(tokenHeader)
	saved := s.Expect("200", "london-1", "GET /notice", "", tokenHeader, token)
	noticeAgrees(s, "GET /notice", token, 25*time.Second, saved.Body)
}
