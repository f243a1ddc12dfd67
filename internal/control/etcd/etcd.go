// Package etcd runs one member of the etcd cluster that holds the catalog.
//
// It is meant for a process of its own, because etcd exits the process when it
// meets an error that it cannot handle. Clients and other members must show a
// certificate of the cluster's authority, under a name that is not revoked. Only
// members take part in etcd's consensus or may manage it. All goroutines have
// ended when [Run] returns.
package etcd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/zaplog"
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

// maxFailedJoins allows for a catalog that has only just been founded, and has yet to settle on its version.
const maxFailedJoins = 10

// Config describes one member. Addresses are host:port.
type Config struct {
	Name string
	Dir  string
	// Listen is where nodes connect, and Peer is where other members do.
	Listen, Peer string
	// Cluster gives every member's peer address, this one's included, as the
	// others dial it. It must be the same at all of them.
	Cluster map[string]string
	// EnterThrough lists where other members listen for nodes. A member without data
	// then takes a place in their catalog, in place of the one that Cluster no longer
	// lists or that had its name. If none of them runs one, it founds one with them.
	EnterThrough []string
	// QuotaBytes bounds etcd's file. Zero means etcd's own 2 GiB.
	QuotaBytes int64
	// MaxConnections is for each of the two ports. Zero means an eighth of the limit on descriptors,
	// since a connection takes three.
	MaxConnections int64
	Credentials    *credentials.Node
	Logger         *slog.Logger
}

// errReconfigure means that etcd must start again, with a shorter list of members.
var errReconfigure = errors.New("a member was revoked")

// Run serves until ctx ends or etcd fails.
func Run(ctx context.Context, config Config) error {
	if _, ok := config.Cluster[config.Name]; !ok {
		return fmt.Errorf("the cluster does not list this member, %q", config.Name)
	}
	g := &guard{
		trust: config.Credentials.Credentials, members: slices.Sorted(maps.Keys(config.Cluster)),
		path: filepath.Join(config.Dir, "revocations.json"), logger: config.Logger,
	}
	if err := g.load(); err != nil {
		config.Logger.Warn("the list of revocations is damaged, and will be refilled", "error", err)
	}
	for failedJoins := 0; ; {
		if err := g.trust.Refuses(g.trust.Identity().Name); err != nil {
			return err
		}
		var token string
		var err error
		if !config.hasData() {
			if token, err = config.findGeneration(ctx); ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
		switch err = config.serve(ctx, g, token); {
		case errors.Is(err, errReconfigure):
			config.Logger.Info("a member was revoked, so etcd starts again without its connections")
		case errors.Is(err, errSuperseded):
			if err := config.setDataAside(); err != nil {
				return err
			}
		case err != nil && token == "" && !config.hasData() && failedJoins < maxFailedJoins:
			failedJoins++
			notify.Sleep(ctx, enterPause)
		default:
			return err
		}
	}
}

// serve runs etcd. A member without data founds a catalog with the token, or joins one if there is none.
func (c Config) serve(ctx context.Context, g *guard, token string) error {
	trusted := g.trustedMembers()
	settings := c.settings(trusted, token)
	var up uptime
	start := startMark{newFirstTask()}
	reports := grpc.ChainUnaryInterceptor(up.report, c.reportAbsent)
	settings.GRPCAdditionalServerOptions = append(g.options(c.Dir, start), reports)
	var least slog.LevelVar
	least.Set(slog.LevelError)
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zaplog.New(c.Logger.With("part", "etcd"), &least).WithOptions(zap.WithPanicHook(explainer{c})))
	limit := cmp.Or(c.MaxConnections, socket.MaxDescriptors()/8)
	nodes, err := openFront(c.Listen, limit)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer nodes.close()
	peers, err := openFront(c.Peer, limit)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer peers.close()
	member, err := embed.StartEtcd(settings)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer stop(member)
	nodes.passTo(member.Clients[0].Addr())
	peers.passTo(member.Peers[0].Addr())
	defer least.Set(slog.LevelError + 1) // etcd reports each listener that it closes as an error
	store := v3client.New(member.Server)
	defer func() { _ = store.Close() }()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { g.follow(ctx, store) })
	background.Go(func() { enrol.KeepRenewed(ctx, c.Credentials, c.askSigners(store), c.Logger) })
	hasLeader := func() bool { return member.Server.Leader() != 0 }
	background.Go(func() { up.follow(ctx, hasLeader) })
	background.Go(func() { start.storeSoon(ctx, store, hasLeader) })
	background.Go(func() { c.keepSpace(ctx, member.Server) })
	superseded := make(chan struct{})
	background.Go(func() {
		if c.awaitSuperseded(ctx, member.Server) {
			close(superseded)
		}
	})
	damage := make(chan error, 1)
	background.Go(func() { damage <- c.awaitDamage(ctx, store) })
	for {
		revoked := g.revoked.Wait()
		if len(g.trustedMembers()) < len(trusted) {
			return errReconfigure
		}
		select {
		case <-revoked:
		case err := <-damage:
			return err
		case <-superseded:
			return errSuperseded
		case <-ctx.Done():
			return nil
		case err := <-member.Err():
			return fmt.Errorf("etcd: %w", err)
		case <-member.Server.StopNotify():
			return errors.New("etcd stopped by itself; see its log")
		}
	}
}

func stop(member *embed.Etcd) {
	select {
	case <-member.Server.ReadyNotify():
	default:
		// Close waits for listeners that in turn wait for a quorum or a stop.
		member.Server.HardStop()
	}
	member.Close()
}

// askSigners renews through their admin API, since a member is no peer of theirs.
func (c Config) askSigners(store *clientv3.Client) func(context.Context, enrol.Request) (enrol.Grant, error) {
	return func(ctx context.Context, request enrol.Request) (enrol.Grant, error) {
		nodes, err := store.Get(ctx, catalog.NodesPrefix, clientv3.WithPrefix(), clientv3.WithSerializable())
		if err != nil {
			return enrol.Grant{}, err
		}
		var addresses []string
		for _, record := range nodes.Kvs {
			if node := (catalog.Node{}); json.Unmarshal(record.Value, &node) == nil && node.Signer {
				addresses = append(addresses, node.Admin)
			}
		}
		// One whose clock is ahead would refuse every time.
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		return enrol.Ask(ctx, addresses, c.Credentials.ClientTLS(pki.Node, ""), request)
	}
}

func (c Config) settings(trusted []string, token string) *embed.Config {
	https := func(addr string) []url.URL { return []url.URL{{Scheme: "https", Host: addr}} }
	// Certificates name the cluster, not addresses, which NAT and relays change.
	security := transport.TLSInfo{
		CertFile:            filepath.Join(c.Credentials.Dir, pki.CertFile),
		KeyFile:             filepath.Join(c.Credentials.Dir, pki.KeyFile),
		TrustedCAFile:       c.rootsFile(),
		ClientCertAuth:      true,
		ServerName:          credentials.ClusterName,
		SkipClientSANVerify: true,
	}

	s := embed.NewConfig()
	s.Name, s.Dir = c.Name, c.Dir
	s.ListenClientUrls, s.AdvertiseClientUrls = https(behindFront), https(c.Listen)
	s.ListenPeerUrls, s.AdvertisePeerUrls = https(behindFront), https(c.Cluster[c.Name])
	s.InitialCluster, s.InitialClusterToken = c.initialCluster(), token
	if token == "" {
		s.ClusterState = embed.ClusterStateFlagExisting
	}
	s.ClientTLSInfo, s.PeerTLSInfo = security, security
	// Where members are not named after their certificates, there is no telling
	// them from other nodes.
	if c.Name == c.Credentials.Identity().Name {
		s.PeerTLSInfo.AllowedCNs = trusted
	}
	s.TlsMinVersion = "TLS1.3"
	s.TickMs, s.ElectionMs = heartbeatMillis, electionMillis
	s.AutoCompactionMode, s.AutoCompactionRetention = embed.CompactorModeRevision, keptRevisions
	s.QuotaBackendBytes = cmp.Or(c.QuotaBytes, s.QuotaBackendBytes)
	s.EnableGRPCGateway = false
	return s
}

// rootsFile returns a file by which etcd trusts the authority beyond its date, or else the authority's own.
func (c Config) rootsFile() string {
	path := filepath.Join(c.Dir, "roots.pem")
	if err := pki.SaveRoots(path, c.Credentials.Authority()); err != nil {
		c.Logger.Warn("the authority will be trusted only until its certificate expires", "error", err)
		return filepath.Join(c.Credentials.Dir, pki.AuthorityFile)
	}
	return path
}

func (c Config) initialCluster() string {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(c.Cluster)) {
		members = append(members, name+"=https://"+c.Cluster[name])
	}
	return strings.Join(members, ",")
}
