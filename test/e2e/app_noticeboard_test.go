package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var noticeboardImage = images.App{Name: "noticeboard", Package: "./test/apps/noticeboard"}

// noticeFar has a copy, and never the primary.
const noticeFar = "tokyo-1"

func noticeDeploy(t *testing.T, spec rig.Spec) *rig.Service {
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	return deployEverywhere(c, spec.With(rig.Spec{"consistency": "session"}))
}

func noticeboardSpec(job string) rig.Spec {
	return rig.Quaystall().With(rig.Spec{"name": job, "image": noticeboardImage, "command": []string{"/noticeboard", job}})
}

// noticeReadFar repeats a read until the far site's reader has answered, or has had long enough to. It need never do so.
func noticeReadFar(s *rig.Service, request, token string, limit time.Duration) (answer rig.Answer) {
	for began := time.Now(); !servedAt(answer, noticeFar) && time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		answer = s.Send(noticeFar, request, "", tokenHeader, token)
	}
	return answer
}

// noticeAgrees fails the test unless the far site shows what the service has.
func noticeAgrees(s *rig.Service, request, token string, limit time.Duration, want string) {
	s.Cluster.T.Helper()
	if answer := noticeReadFar(s, request, token, limit); answer.Status != http.StatusOK || answer.Body != want {
		s.Cluster.T.Errorf("%s showed %q, and the service has only ever had %q", answer.Header.Get("Driftwell-Served-By"), answer.Body, want)
	}
}
