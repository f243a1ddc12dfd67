package admin_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestADeployGivesContainersTheirNamesAtEth0(t *testing.T) {
	t.Parallel()
	const sidecars = shop + "sidecars: {api: {image: x, port: 9000}, db: {image: x, port: 5432}}\n"
	f := fixtureOf(t, admintest.New(t, "a", "b", "c"))
	for _, text := range []string{sidecars, sidecars + "directories: [/cache]"} {
		_, err := f.deploy(t.Context(), text, "", nil)
		check(t, err)
		stored := f.Host.State().History.Current().Spec
		for _, c := range stored.Containers() {
			if got := stored.IsNamedAtEth0(c); got != (c.Name != "db") {
				t.Errorf("for the container %q got %v", c.Name, got)
			}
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
	f.Host.Edit(func(s *admintest.State) { s.History[0].Spec.NamesAtEth0 = false }) // as 0.3.0 stored it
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
