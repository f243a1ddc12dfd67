package doctor_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/doctor"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func TestEachFaultIsFound(t *testing.T) {
	crashTracing := doctor.OK
	if container.CheckHangUps() != nil || container.CheckSocketUsers() != nil { // This machine has no BPF or no BTF.
		crashTracing = doctor.Warning
	}
	cluster := controltest.NewCluster(t, 1)
	testkit.Await(t, "the catalog listens", func() bool {
		conn, err := tls.Dial("tcp", cluster.Members[0].Listen, cluster.Load("a").CatalogTLS())
		return err == nil && conn.Close() == nil
	})
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	lasting := func(lifetime time.Duration) func(*doctor.Config) {
		return func(c *doctor.Config) {
			held := cluster.Load("a")
			cert, err := cluster.Authority.Issuer.Certify(held.Identity(), &held.Key().PublicKey, lifetime)
			check(t, err)
			brief, err := pki.NewCredentials(held.Authority(), cert, held.Key())
			check(t, err)
			check(t, brief.Save(c.CredentialsDir))
		}
	}
	for _, test := range []struct {
		check  string
		want   doctor.Verdict
		damage func(*doctor.Config)
	}{
		{"catalog", doctor.OK, func(*doctor.Config) {}},
		{"catalog", doctor.Warning, func(c *doctor.Config) { c.Catalog = append(c.Catalog, controltest.FreeAddr(t)) }},
		{"catalog", doctor.Failure, func(c *doctor.Config) { c.CredentialsDir = controltest.NewCluster(t, 0).Issue("foreign") }},
		{"credentials", doctor.OK, lasting(time.Hour)},
		{"credentials", doctor.Failure, lasting(-time.Hour)},
		{"credentials", doctor.Warning, func(c *doctor.Config) { c.CredentialsDir = t.TempDir() }},
		{"credentials", doctor.Warning, func(c *doctor.Config) { check(t, os.Chmod(filepath.Join(c.CredentialsDir, pki.KeyFile), 0o644)) }},
		{"crash tracing", crashTracing, func(*doctor.Config) {}},
		{"ports", doctor.Failure, func(c *doctor.Config) { c.Listen = append(c.Listen, taken.Addr().String()) }},
		{"filesystem", doctor.Failure, func(c *doctor.Config) { c.Dir = "/dev/shm/driftwell/node" }},
		{"directory", doctor.Failure, func(c *doctor.Config) { check(t, os.MkdirAll(filepath.Join(c.Dir, "format-999"), 0o700)) }},
	} {
		root := t.TempDir()
		config := doctor.Config{
			Dir: filepath.Join(root, "node"), CredentialsDir: cluster.Issue("a"), Listen: []string{controltest.FreeAddr(t)}, Catalog: []string{cluster.Members[0].Listen},
		}
		test.damage(&config)
		before, found := entries(t, root), false
		for _, f := range doctor.Examine(t.Context(), config) {
			found = found || f.Check == test.check && f.Verdict == test.want
			if test.want == doctor.OK && f.Verdict == doctor.Failure || (f.Remedy == "") != (f.Verdict == doctor.OK) {
				t.Errorf("%+v", f)
			}
		}
		if !found || entries(t, root) != before {
			t.Errorf("%s: no %s was found, or something was left behind", test.check, test.want)
		}
	}
}

func entries(t *testing.T, dir string) int {
	list, err := os.ReadDir(dir)
	check(t, err)
	return len(list)
}
