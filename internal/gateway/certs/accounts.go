package certs

import (
	"context"
	"crypto/x509"
	"path"
	"strings"

	"github.com/caddyserver/certmagic"

	"github.com/driftwell/driftwell/internal/id"
)

// accounts orders each tenant's certificates from an account of its own, since an authority limits orders by account.
//
// certmagic does not take it for an ACMEIssuer, and so never names the certificate that an order replaces.
// An authority would refuse that if another account had ordered it.
type accounts struct {
	*certmagic.ACMEIssuer
	acme *ACME
}

// tenantKey is that of the tenant in an order's context.
type tenantKey struct{}

func (a accounts) Issue(ctx context.Context, csr *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	if a.acme.Owner == nil || len(csr.DNSNames) == 0 {
		return a.ACMEIssuer.Issue(ctx, csr)
	}
	// An order is tried again for days, and must not pass to the operator's account when its service is deleted.
	tenant, err := a.acme.Owner(csr.DNSNames[0])
	if err != nil {
		return nil, err
	}
	own := context.WithValue(ctx, tenantKey{}, tenant)
	cert, err := a.ACMEIssuer.Issue(own, csr)
	users := path.Join("acme", certmagic.StorageKeys.Safe(a.IssuerKey()), "users") + "/"
	if err != nil && tenant != "" && len(a.acme.Store.Files(pathOf(own, users))) == 0 {
		return a.ACMEIssuer.Issue(ctx, csr) // an authority limits new accounts too
	}
	return cert, err
}

// pathOf returns where the store has one of certmagic's keys. Only accounts are kept apart, so any node finds any challenge or certificate.
func pathOf(ctx context.Context, key string) string {
	if tenant, _ := ctx.Value(tenantKey{}).(id.Tenant); tenant != "" && strings.Contains(key, "/users/") {
		return "tenants/" + string(tenant) + "/" + key
	}
	return key
}
