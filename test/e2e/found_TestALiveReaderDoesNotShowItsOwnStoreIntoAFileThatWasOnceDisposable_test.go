package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// Word 0 of the mapped file numbers the latest tick, and word 2 is in the same 64 bytes. Only the reader copies a word there.
func TestALiveReaderDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable(t *testing.T) {
	s := noticeDeploy(t, rig.Hostile("mmap").With(rig.Spec{"readers": "live"}).WithEnv(apps.EnvTicker, "mapped 1h", apps.EnvTickWhenSetUp, "1"))
	const noTick = "\"0 0\"\n"
	noticeAgrees(s, "GET /tick", "", 10*time.Second, noTick) // the control
	noticeReadFar(s, "GET /copy-header?to=2", "", 10*time.Second)
	token := s.Expect("200", "london-1", "POST /setup", "").Header.Get(tokenHeader)
	noticeAgrees(s, "GET /tick", token, 10*time.Second, noTick)
	if !servedAt(s.Send(noticeFar, "GET /copy-header?to=0", "", tokenHeader, token), noticeFar) {
		return // The reader's store was noticed, and the primary has made it instead.
	}
	noticeAgrees(s, "GET /tick", token, 10*time.Second, noTick)
}
