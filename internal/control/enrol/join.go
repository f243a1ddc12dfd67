package enrol

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// Path is where a node's admin API takes a [Request], without the admin token.
const Path = "/v1/enrolment"

const (
	connectTimeout = 5 * time.Second
	askTimeout     = time.Minute
	maxGrantBytes  = 1 << 20
)

// Join makes a key in dir, has it certified, and saves all that `driftwell node`
// needs. own holds what the machine says of itself; its address defaults to the
// one from which it reached the cluster. After a failure it can be run again.
func Join(ctx context.Context, token Token, dir string, own credentials.Settings) (credentials.Settings, error) {
	key, err := pki.OpenKey(dir)
	if err != nil {
		return own, err
	}
	csr, err := newCSR(key)
	if err != nil {
		return own, err
	}
	var authority atomic.Pointer[x509.Certificate]
	var local net.Addr
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { local = info.Conn.LocalAddr() }})
	grant, err := Ask(ctx, token.Addresses, pinnedTLS(token, &authority), Request{Invitation: &token.Invitation, CSR: csr})
	if err != nil {
		return own, err
	}
	issued, err := grant.credentials(authority.Load(), key)
	if err != nil {
		return own, err
	}
	own.Site, own.Catalog, own.Domain = token.Site, grant.Settings.Catalog, grant.Settings.Domain
	if own.Advertise == "" {
		own.Advertise, _, _ = net.SplitHostPort(local.String())
	}
	if err := own.Save(dir); err != nil {
		return own, err
	}
	return own, credentials.SaveNode(dir, issued, grant.Shared)
}

// pinnedTLS trusts only unrevoked nodes of the token's authority, which it stores in found.
func pinnedTLS(token Token, found *atomic.Pointer[x509.Certificate]) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // the check below replaces it
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != token.Fingerprint {
				return errors.New("it is not of the cluster that the token is for")
			}
			if server := pki.IdentityOf(chain[0]); slices.Contains(token.Revoked, id.Node(server.Name)) {
				return fmt.Errorf("%s %w", server, pki.ErrRevoked)
			}
			found.Store(chain[1])
			_, err := chain[0].Verify(x509.VerifyOptions{Roots: pki.Roots(chain[1]), DNSName: credentials.ClusterName})
			return err
		},
	}
}

// Ask sends a request to one admin API after another, until it is granted or refused.
func Ask(ctx context.Context, addresses []string, security *tls.Config, request Request) (Grant, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return Grant{}, err
	}
	client := &http.Client{Timeout: askTimeout, Transport: &http.Transport{
		DialContext:     (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig: security, TLSHandshakeTimeout: connectTimeout, DisableKeepAlives: true,
	}}
	failures := []error{errors.New("no node could grant a certificate")}
	for _, address := range addresses {
		grant, err := post(ctx, client, address, body)
		if err == nil || errors.Is(err, ErrRefused) {
			return grant, err
		}
		failures = append(failures, err)
	}
	return Grant{}, errors.Join(failures...)
}

func post(ctx context.Context, client *http.Client, address string, body []byte) (Grant, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return Grant{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Grant{}, fmt.Errorf("%s: %w", address, errors.Unwrap(err))
	}
	defer response.Body.Close()
	var answer struct {
		Grant
		Message string `json:"message"`
	}
	switch err := json.NewDecoder(io.LimitReader(response.Body, maxGrantBytes)).Decode(&answer); {
	case err != nil:
		return Grant{}, fmt.Errorf("%s answered %s: %w", address, response.Status, err)
	case response.StatusCode == http.StatusForbidden:
		return Grant{}, refusal(answer.Message)
	case response.StatusCode != http.StatusOK:
		return Grant{}, fmt.Errorf("%s: %s", address, answer.Message)
	}
	return answer.Grant, nil
}
