package admin_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/operator"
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

func TestAnOlderReleasesNamesTakeTheDetourAfterARollbackToo(t *testing.T) {
	t.Parallel()
	const proxied = shop + "sidecars: {proxy: {image: x, port: 9000}}\n"
	f := fixtureOf(t, admintest.NewAt(t, version.Oldest, "a", "b", "c"))
	expectDetour := func(want bool) {
		t.Helper()
		stored := f.Host.State().History.Current().Spec
		app := stored.Container("")
		if stored.IsNamedAtDetour(app) != want || stored.IsNamedAtEth0(app) == want {
			t.Errorf("the app's name leads astray in %+v", stored)
		}
	}
	_, err := f.deploy(t.Context(), proxied, "", nil)
	check(t, err)
	f.Host.Edit(func(s *admintest.State) { s.History[0].Spec.NamesAtEth0 = false }) // as 0.3.0 stored it
	expectDetour(true)

	_, err = f.deploy(t.Context(), proxied, "", nil)
	check(t, err)
	expectDetour(false)
	_, err = f.client.RollBack(t.Context(), "shop", admin.Rollback{To: 1}, func(operator.Progress) {})
	check(t, err)
	expectDetour(true)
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
