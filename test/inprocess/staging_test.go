package inprocess

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACopyWithNoRoomForANewImageIsNamedAndReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		declared := specWith("3s", "")
		c.create(declared)
		primary, backup := c.awaitRedundant(), c.machines[1]
		backup.platform.isFullOfImages.Store(true)
		deploy := func() error {
			request := release.Request{ID: rand.Text(), Code: &release.Code{Spec: declared, ImageDigest: "sha256:1"}}
			_, err := primary.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		}
		err := deploy()
		if refusal, _ := errors.AsType[release.Refusal](err); !strings.Contains(string(refusal), string(backup.Name)+"]") {
			t.Errorf("the first deploy has ended with: %v", err)
		}
		time.Sleep(3 * time.Minute)
		testkit.Check(t, deploy())
	})
}
