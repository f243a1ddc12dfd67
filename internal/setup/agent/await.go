package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

const (
	attemptTimeout = 3 * time.Second
	logLines       = "5"
)

// await returns once the machine's member of the catalog is part of a quorum, and its node serves operators.
func (m *Machine) await(ctx context.Context, found plan.Found, patience time.Duration) error {
	held, err := credentials.LoadNode(m.path(credentialsDir))
	if err != nil {
		return err
	}
	deadline := time.Now().Add(patience)
	if found.Files.Catalog != "" {
		address := ownAddress(found.Files.Catalog.Flag("listen", ":"+credentials.CatalogPort))
		err := m.awaitUnit(ctx, catalogUnit, deadline, func(ctx context.Context) error {
			return readCatalog(ctx, address, held.CatalogTLS())
		})
		if err != nil {
			return err
		}
	}
	address := ownAddress(found.Files.Node.Flag("admin", ":"+credentials.AdminPort))
	return m.awaitUnit(ctx, nodeUnit, deadline, func(ctx context.Context) error {
		conn, err := (&tls.Dialer{Config: held.CatalogTLS()}).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		_ = conn.Close() // The handshake has shown all that is asked.
		return nil
	})
}

// awaitUnit gives up at once if systemd has.
func (m *Machine) awaitUnit(
	ctx context.Context, unit string, deadline time.Time, try func(context.Context) error,
) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		failure := try(attempt)
		cancel()
		if failure == nil {
			return nil
		}
		properties, err := m.properties(ctx, unit)
		if err != nil {
			return err
		}
		if state := properties["ActiveState"]; state == "failed" || state == "inactive" || time.Now().After(deadline) {
			log, _ := m.Run(ctx, "journalctl", "--unit", unit, "--lines", logLines, "--output", "cat") // only a help
			return fmt.Errorf("%s is %s, and does not answer (%w). Its log ends:\n%s",
				unit, state, failure, bytes.TrimSpace(log))
		}
		if !notify.Sleep(ctx, pollPause) {
			return ctx.Err()
		}
	}
}

// ownAddress returns where this machine reaches what listens at an address.
func ownAddress(listen string) string {
	host, port, _ := net.SplitHostPort(listen) // The process refuses a malformed one, and its log says so.
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port)
}

// readCatalog makes a read that needs a quorum.
func readCatalog(ctx context.Context, address string, security *tls.Config) error {
	// etcd's client would wait a second before it dials again.
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	_ = conn.Close()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, TLS: security, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.Get(ctx, catalog.StartKey)
	return err
}
