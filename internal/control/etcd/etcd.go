// Package etcd runs one member of the etcd cluster that holds the catalog.
//
// It is meant for a process of its own, because etcd exits the process when it
// meets an error that it cannot handle. Clients and other members must show a
// certificate of the cluster's authority. The goroutines are etcd's, and have
// ended when [Run] returns.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// etcd's defaults suit a LAN. These suit round trips of up to some 300 ms; a
// longer election timeout only delays deploys after a member is lost.
const (
	heartbeatMillis = 250
	electionMillis  = 2000
)

// keptRevisions is how much history survives compaction. Mirrors need little:
// one that falls behind reads everything again.
const keptRevisions = "10000"

// Config describes one member. Addresses are host:port.
type Config struct {
	Name string
	Dir  string
	// Listen is where nodes connect, and Peer is where other members do.
	Listen, Peer string
	// Cluster gives every member's peer address, this one's included, as the
	// others dial it. It must be the same at all of them.
	Cluster map[string]string
	// CredentialsDir is as [credentials.Authority.Issue] leaves it.
	CredentialsDir string
}

// Run serves until ctx ends or etcd fails.
func Run(ctx context.Context, config Config) error {
	settings, err := config.settings()
	if err != nil {
		return err
	}
	member, err := embed.StartEtcd(settings)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer member.Close()
	select {
	case <-ctx.Done():
		select {
		case <-member.Server.ReadyNotify():
		default:
			// Close waits for listeners that in turn wait for a quorum or a stop.
			member.Server.HardStop()
		}
		return nil
	case err := <-member.Err():
		return fmt.Errorf("etcd: %w", err)
	case <-member.Server.StopNotify():
		return errors.New("etcd stopped by itself; see its log")
	}
}

func (c Config) settings() (*embed.Config, error) {
	advertised, ok := c.Cluster[c.Name]
	if !ok {
		return nil, fmt.Errorf("the cluster does not list this member, %q", c.Name)
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(c.Cluster)) {
		members = append(members, name+"=https://"+c.Cluster[name])
	}
	https := func(addr string) []url.URL { return []url.URL{{Scheme: "https", Host: addr}} }
	// Certificates name the cluster, not addresses, which NAT and relays change.
	security := transport.TLSInfo{
		CertFile:            filepath.Join(c.CredentialsDir, pki.CertFile),
		KeyFile:             filepath.Join(c.CredentialsDir, pki.KeyFile),
		TrustedCAFile:       filepath.Join(c.CredentialsDir, pki.AuthorityFile),
		ClientCertAuth:      true,
		ServerName:          credentials.ClusterName,
		SkipClientSANVerify: true,
	}

	s := embed.NewConfig()
	s.Name, s.Dir = c.Name, c.Dir
	s.ListenClientUrls, s.AdvertiseClientUrls = https(c.Listen), https(c.Listen)
	s.ListenPeerUrls, s.AdvertisePeerUrls = https(c.Peer), https(advertised)
	s.InitialCluster, s.InitialClusterToken = strings.Join(members, ","), "driftwell"
	s.ClientTLSInfo, s.PeerTLSInfo = security, security
	s.TlsMinVersion = "TLS1.3"
	s.TickMs, s.ElectionMs = heartbeatMillis, electionMillis
	s.AutoCompactionMode, s.AutoCompactionRetention = embed.CompactorModeRevision, keptRevisions
	s.EnableGRPCGateway = false
	s.LogLevel = "error"
	return s, nil
}
