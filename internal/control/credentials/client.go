package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// ClientConfig is the file by which commands find a cluster and prove that
// they may use it.
type ClientConfig struct {
	// Endpoints need not list every node, but most of them must be reachable.
	Endpoints []Endpoint `yaml:"endpoints"`
	Token     string     `yaml:"token"`
	// CA is the cluster's authority, in PEM.
	CA string `yaml:"ca"`
	// Authority is the directory with which nodes are invited and revoked, if this
	// machine has it.
	Authority string `yaml:"authority,omitempty"`
	// Revoked nodes are never shown the token, wherever they turn up.
	Revoked []id.Node `yaml:"revoked,omitempty"`
	// Trusted, if it names any, are the only nodes that get commands. Others are only asked who is revoked.
	Trusted []id.Node `yaml:"trusted,omitempty"`
	// WhileAlone, if set, ends the trust in a node once that can no longer prove this [HashOfLoneKey].
	WhileAlone string `yaml:"while_alone,omitempty"`
	// Development says that the whole cluster is on this machine, so that its authority has no copy elsewhere.
	Development bool `yaml:"development,omitempty"`
	// KnowsRevocations is set if Revoked is whole, so that no node need be asked. See [ClientConfig.readRevoked].
	KnowsRevocations bool `yaml:"-"`
}

// Endpoint is one node's admin API.
type Endpoint struct {
	Node id.Node `yaml:"node"`
	// Address is host:port, as the operator's machine reaches it.
	Address string `yaml:"address"`
}

// LoadClientConfig reads and checks a file that [ClientConfig.Save] wrote.
func LoadClientConfig(path string) (ClientConfig, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return ClientConfig{}, err
	}
	var config ClientConfig
	if err = yaml.Unmarshal(data, &config); err == nil {
		err = config.check()
	}
	if err != nil {
		return ClientConfig{}, fmt.Errorf("%s is not a cluster's configuration: %w", path, err)
	}
	config.readRevoked(config.AuthorityDir(path))
	return config, nil
}

func (c ClientConfig) check() error {
	if len(c.Endpoints) == 0 || c.Token == "" {
		return errors.New("it needs endpoints, a token and a ca")
	}
	for _, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint.Address); err != nil {
			return err
		}
	}
	_, err := certPool([]byte(c.CA))
	return err
}

// Save writes the configuration to a file that only its owner can read.
func (c ClientConfig) Save(path string) error {
	data, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	if path, err = disk.Resolve(path); err != nil {
		return err
	}
	return pki.WriteSecret(path, data)
}

// TLS configures a client that trusts this cluster's nodes and nothing else.
func (c ClientConfig) TLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.CA))
	if block, rest := pem.Decode([]byte(c.CA)); block != nil && len(bytes.TrimSpace(rest)) == 0 {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			roots = pki.Roots(authority)
		}
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: ClusterName,
		VerifyConnection: func(state tls.ConnectionState) error {
			server := pki.Remote(state)
			if slices.Contains(c.Revoked, id.Node(server.Name)) {
				return fmt.Errorf("%s %w", server, pki.ErrRevoked)
			}
			if len(c.Trusted) > 0 && !slices.Contains(c.Trusted, id.Node(server.Name)) {
				return fmt.Errorf("neither --trust nor `trusted` in the configuration names %s", server.Name)
			}
			return nil
		},
	}
}

// Without returns the configuration as it must be once a node is revoked.
func (c ClientConfig) Without(node id.Node) ClientConfig {
	c.Endpoints = slices.DeleteFunc(slices.Clone(c.Endpoints), func(e Endpoint) bool { return e.Node == node })
	c.addRevoked(node)
	return c
}

// RecordRevoked adds nodes to those that the file at path lists as revoked.
func RecordRevoked(path string, nodes []id.Node) error {
	config, err := LoadClientConfig(path)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		config = config.Without(node)
	}
	if err := config.check(); err != nil {
		return errors.New("all of its endpoints are revoked")
	}
	return config.Save(path)
}

func certPool(caPEM []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(caPEM) {
		return nil, errors.New("the ca holds no PEM certificate")
	}
	return pool, nil
}
