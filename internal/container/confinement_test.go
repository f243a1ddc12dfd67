package container

import (
	"errors"
	"os"
	"strings"
	"testing"
)

// needUserNamespaces skips a test of what tenants have only with those. A node without them refuses tenants.
func needUserNamespaces(t *testing.T) {
	t.Helper()
	if err := CheckUserNamespaces(t.TempDir()); errors.Is(err, errNoMappedFUSE) {
		t.Skip(err)
	}
}

// Whatever the kernel, either a tenant's app is confined, or it does not start.
func TestATenantsAppIsConfinedOrRefused(t *testing.T) {
	dir := t.TempDir()
	rt := newRuntime(t, dir)
	rt.TrustTenants = false
	config := probe("pause", "")
	config.Tenant = "acme"
	c, err := rt.Start(config)
	if why := CheckTenants(dir); why != nil {
		if err == nil || !strings.Contains(err.Error(), why.Error()) {
			t.Errorf("%v, and a tenant's start gave: %v", why, err)
		}
		return
	}
	check(t, err)
	owners, err := os.ReadFile(strings.Replace(c.namespace("user"), "ns/user", "uid_map", 1))
	check(t, err)
	if strings.Fields(string(owners))[1] == "0" {
		t.Errorf("its root is the machine's: %s", owners)
	}
	processes, err := os.ReadFile(c.cgroup.Dir("pids") + "/pids.max")
	if err != nil || strings.HasPrefix(string(processes), "max") {
		t.Errorf("its limit on processes is %q (%v)", processes, err)
	}
}

func TestOnlyTheOperatorsAppsAndTrustedTenantsRunUnconfined(t *testing.T) {
	lack := errors.New("for the test")
	for _, why := range []error{whyUnconfined(lack, nil), whyUnconfined(nil, lack)} {
		rt := newRuntime(t, t.TempDir())
		rt.unconfined, rt.TrustTenants = why, false
		own, tenants := probe("pause", ""), probe("pause", "")
		tenants.Tenant = "acme"
		if _, err := rt.Start(tenants); !errors.Is(err, lack) {
			t.Errorf("a tenant's start gave %v", err)
		}
		_, err := rt.Start(own)
		check(t, err)
		rt.TrustTenants = true
		_, err = rt.Start(tenants)
		check(t, err)
	}
}
