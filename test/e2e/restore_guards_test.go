package e2e_test

// What a restore must refuse while the service still runs, and what it must not take back.

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestARestoreInPlaceRunsOnlyWhatWasAdmittedAndShown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	client := admin.NewClient(c.ClientConfig())
	defer client.Close()
	s := c.Deploy(opsSpec(rig.Spec{"hosts": []string{"former.example"}}))
	postToAdmin(c, "/v1/services/notes/secrets", admin.Rollout{ID: "used", Secrets: map[string]string{"A": "b"}})
	awaitArchived(s)
	then := admin.MomentRequest{At: time.Now()}
	c.Run(deployArgs(c, opsSpec(nil))...)

	choose := func() (admin.Moment, admin.Restoration) {
		chosen := testkit.Must(client.ChooseMoment(t.Context(), s.Name, then))
		request := admin.Restoration{Moment: then, Version: chosen.Version, Replaces: chosen.Existing.Incarnation}
		request.Deployment.Spec = strings.ReplaceAll(chosen.Spec, "former.example", "admitted.example")
		request.Deployment.ID, request.Deployment.ImageDigest = "used", chosen.ImageDigest
		return chosen, request
	}
	_, request := choose()
	said := postToAdmin(c, "/v1/services/notes/restorations", request)
	if !strings.Contains(said, `"admitted.example"`) || strings.Contains(said, `"former.example"`) {
		t.Errorf("a restore with the ID of an earlier release gave %s", said)
	}

	chosen, request := choose()
	c.Run(deployArgs(c, opsSpec(rig.Spec{"private": true}))...)
	_, err := client.Restore(t.Context(), s.Name, chosen, request, func(operator.Progress) {})
	if err == nil || !strings.Contains(err.Error(), "`private`") {
		t.Errorf("a restore that was chosen before the service became private gave %v", err)
	}
	s.Expect("404 unknown-service", "paris-1", "GET /notes", "")
}

func TestARestoreStrandsNoInstanceAndForgetsNoLaterOnesWrites(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	awaitArchived(c.Deploy(opsSpec(nil)))
	whileOrdinary := thisMoment()
	c.Run("delete", "notes")
	s := withInstances(c, nil)
	ada, bob := atKey(s, "ada"), atKey(s, "bob")
	opsNote(ada, "paris-1", "kept")
	opsNote(atKey(s, "gone"), "paris-1", "early")
	c.Run("delete", "notes/gone")
	awaitArchived(s)
	awaitArchived(instance(s, "ada"))
	then := thisMoment()
	opsNote(bob, "paris-1", "undone")
	refused(c, "gain or lose", "restore", s.Name, "--at", whileOrdinary, "--yes")

	c.Run("delete", s.Name)
	c.Run("restore", s.Name, "--at", then)
	opsAwait(bob, "409 rolled-back", "paris-1", "POST /notes", "undone", "Idempotency-Key", "undone")
	opsNote(bob, "paris-1", "new")
	expectNotes(bob, "new")
	expectNotes(ada, "kept")
	expectKeys(s, "ada", "bob")
	c.Run("delete", "notes/bob")
	c.Run("restore", s.Name, "--at", then, "--missing")
	expectKeys(s, "ada")
}

func TestADeletedInstancesCopyIsAForkWhileItsServiceExists(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := withInstances(c, nil), filepath.Join(t.TempDir(), "backup")
	withStdin(c, "stolen", "secrets", "set", s.Name, "PASSWORD")
	opsNote(atKey(s, "ada"), "paris-1", "kept")
	awaitArchived(instance(s, "ada"))
	c.Run("backup", "notes/ada", file)
	c.Run("delete", "notes/ada")
	c.Run("restore", "notes/ada", "--at", "now", "--name", "past", "--public")
	expectNotes(&rig.Service{Cluster: c, Name: "past"}, "kept")
	if secrets := c.Run("secrets", "list", "past"); len(secrets) > 0 {
		t.Errorf("the copy has the secrets %s", secrets)
	}
	withStdin(c, "PASSWORD=other", "restore", file, "--name", "saved", "--secrets", "-")
	(&rig.Service{Cluster: c, Name: "saved"}).Expect("404 unknown-service", "paris-1", "GET /notes", "")
}

func TestADeletedServiceComesBackWithoutAHostThatHasPassedToAnother(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(rig.Spec{"hosts": []string{"passed.example", "kept.example"}}))
	opsNote(s, "paris-1", "kept")
	awaitArchived(s)
	c.Run("delete", s.Name)
	c.Deploy(opsSpec(rig.Spec{"name": "heir", "hosts": []string{"passed.example"}}))
	var restored admin.Restored
	c.Must(c.TryJSON(&restored, "restore", s.Name, "--at", "now", "--yes"))
	if !strings.Contains(restored.Warning, "not served at passed.example") {
		t.Errorf("the restore warned of %q", restored.Warning)
	}
	c.Run("restart", s.Name)
	expectNotes(s, "kept")
	expectNotes(&rig.Service{Cluster: c, Name: "kept.example"}, "kept")
	expectNotes(&rig.Service{Cluster: c, Name: "passed.example"})
}

func TestARestoreWithoutRoomLeavesTheServiceRunning(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{"placement": "manual"}), "--primary", "london")
	opsNote(s, "paris-1", "before")
	awaitArchived(s)
	const enoughForALogBytes = 220 << 20 // but not for a new copy
	c.Must(c.FillDisk(t.Context(), "paris-1", enoughForALogBytes))
	c.Must(c.FillDisk(t.Context(), "rome-1", enoughForALogBytes))
	args := []string{"restore", s.Name, "--at", "now", "--yes", "--primary", "london"}
	expectFailure(c, args, "nothing was changed", "make room")
	opsNote(s, "paris-1", "after")
	expectNotes(s, "before", "after")
}

func TestARestoreShowsNothingAndBringsBackNoSecretUnasked(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := c.Deploy(opsSpec(nil)), filepath.Join(t.TempDir(), "backup")
	withStdin(c, "stolen", "secrets", "set", s.Name, "PASSWORD")
	opsNote(s, "paris-1", "kept")
	awaitArchived(s)
	then := thisMoment()
	c.Run("backup", s.Name, file)
	opsNote(s, "paris-1", "later")
	awaitArchived(s) // which proves that moment, whatever becomes of the archive's end
	c.Run("restore", s.Name, "--at", then, "--name", "past")
	withStdin(c, "PASSWORD=other", "restore", file, "--name", "saved", "--secrets", "-")
	for _, name := range []string{"past", "saved"} {
		(&rig.Service{Cluster: c, Name: name}).Expect("404 unknown-service", "paris-1", "GET /notes", "")
	}
	if secrets := c.Run("secrets", "list", "past"); len(secrets) > 0 {
		t.Errorf("the copy has the secrets %s", secrets)
	}

	c.Run(deployArgs(c, opsSpec(rig.Spec{"private": true, "archive": "none"}))...)
	c.Run("delete", s.Name)
	expectFailure(c, []string{"restore", s.Name, "--at", then}, "replaced a secret", "`private`")
	withStdin(c, "PASSWORD=other", "restore", file, "--name", "renamed", "--secrets", "-")
	(&rig.Service{Cluster: c, Name: "renamed"}).Expect("404 unknown-service", "paris-1", "GET /notes", "")
	expectFailure(c, []string{"restore", s.Name, "--at", then, "--yes"}, "lacks the last writes", "--force")
	c.Run("restore", s.Name, "--at", then, "--yes", "--force")
	s.Expect("404 unknown-service", "paris-1", "GET /notes", "")

	c.Run("delete", s.Name)
	public := []string{"restore", file, "--spec", c.WriteSpec(s.Spec)}
	expectFailure(c, public, "`private: true`", "--yes")
	withStdin(c, "PASSWORD=other", append(public, "--yes", "--secrets", "-")...)
	expectNotes(s, "kept")
}

// postToAdmin makes a request that the client would not, and returns the response.
func postToAdmin(c *rig.Cluster, path string, body any) string {
	config, text := c.ClientConfig(), bytes.NewReader(testkit.Must(json.Marshal(body)))
	address := "https://" + config.Endpoints[0].Address + path
	request := testkit.Must(http.NewRequestWithContext(c.T.Context(), http.MethodPost, address, text))
	request.Header.Set("Authorization", "Bearer "+config.Token)
	response, err := (&http.Transport{TLSClientConfig: config.TLS(), DisableKeepAlives: true}).RoundTrip(request)
	c.Must(err)
	defer response.Body.Close()
	return string(testkit.Must(io.ReadAll(response.Body)))
}

func TestARestoreGoesOnWithTheLastArchiveAndOffersNoImageThatHasGone(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	first, file := opsSpec(rig.Spec{"archive": rig.Spec{"keep": "1h"}}), filepath.Join(t.TempDir(), "backup")
	s := c.Deploy(first)
	c.Run("backup", s.Name, file)
	c.Deploy(c.Rebuilt(opsSpec(rig.Spec{"archive": rig.Spec{"keep": "90d"}}), "second"))
	awaitArchived(s)
	then := thisMoment()

	c.Run("delete", s.Name)
	c.Run("restore", file)
	restored := s.Await("an archive", func(now status.Service) bool { return now.Archive != nil })
	if keep := restored.Archive.Keep; keep != 90*24*time.Hour {
		t.Errorf("the restored backup keeps its history for %v", keep)
	}

	c.Deploy(c.Rebuilt(first, "third"))
	c.Deploy(c.Rebuilt(first, "fourth"))
	awaitArchived(s)
	later := thisMoment()
	c.Run("restore", s.Name, "--at", then, "--yes")
	c.Run("rollback", s.Name, "--to", "1") // The replaced service had that image too.
	c.Run("restore", s.Name, "--at", later, "--yes")
	expectFailure(c, []string{"rollback", s.Name, "--to", "2"}, "release 2 was dropped")
}
