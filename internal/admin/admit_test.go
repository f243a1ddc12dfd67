package admin_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestDirectoriesAndNamesAtEth0WaitForTheUpgrade(t *testing.T) {
	t.Parallel()
	const sidecars = shop + "sidecars: {api: {image: x, port: 9000}, db: {image: x, port: 5432}}\n"
	f := fixtureOf(t, admintest.NewAt(t, version.Oldest, "a", "b", "c"))
	deploy := func(text string, namedAtEth0 ...string) {
		t.Helper()
		_, err := f.deploy(t.Context(), text, "", nil)
		check(t, err)
		stored := f.Host.State().History.Current().Spec
		for _, c := range stored.Containers() {
			if got := stored.IsNamedAtEth0(c); got != slices.Contains(namedAtEth0, c.Name) {
				t.Errorf("for the container %q got %v", c.Name, got)
			}
		}
	}
	_, err := f.deploy(t.Context(), sidecars+"directories: [/cache]", "", nil)
	wantError(t, err, admin.Conflict, "`directories`")
	deploy(sidecars)
	for name := range f.Nodes {
		f.Network.Mesh(name).Gate().Raise(version.Newest)
	}
	deploy(sidecars, "", "api")
	deploy(sidecars+"directories: [/cache]", "", "api")

	for to, want := range map[id.Release]bool{1: false, 2: true} {
		_, err = f.client.RollBack(t.Context(), "shop", admin.Rollback{To: to}, func(operator.Progress) {})
		if check(t, err); f.Host.State().History.Current().Spec.NamesAtEth0 != want {
			t.Errorf("after a rollback, the names do not lead where they did in release %d", to)
		}
	}
}

func TestAnOlderReleasesNamesLeaveTheLoopbackAtTheUpgrade(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "still leads to the loopback") {
		return
	}
	f := fixtureOf(t, admintest.NewAt(t, version.Oldest, "a", "b", "c"))
	_, err := f.deploy(t.Context(), shop+"sidecars: {proxy: {image: x, port: 9000}}", "", nil)
	check(t, err)
	for name := range f.Nodes {
		f.Network.Mesh(name).Gate().Raise(version.Newest)
	}
	if !f.Host.State().History.Current().Spec.NamesAtEth0 {
		t.Error("the app's name still leads to the loopback")
	}
}

func TestARollbackThatCannotBringBackAnOldDefaultSaysSo(t *testing.T) {
	t.Parallel()
	f := fixtureOf(t, admintest.NewAt(t, version.Newest, "a", "b", "c"))
	rollBack := func() error {
		_, err := f.client.RollBack(t.Context(), "shop", admin.Rollback{To: 1}, func(operator.Progress) {})
		return err
	}
	deploy := func(text string) { _, err := f.deploy(t.Context(), text, "", nil); check(t, err) }
	deploy(shop + "proxy_address: private\n")
	deploy(shop)
	f.Host.Edit(func(s *admintest.State) { s.History[0].Source = shop }) // as if that had been the default
	wantError(t, rollBack(), admin.Conflict, "nothing was rolled back")
	deploy(shop + "env: {CODE: bad}\n")
	check(t, rollBack())
	check(t, rollBack())
}
