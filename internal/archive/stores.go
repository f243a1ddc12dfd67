package archive

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// DefaultKeep is how far back a service can be restored, unless the operator or its spec says otherwise.
const DefaultKeep = 30 * 24 * time.Hour

// ErrNoStore reports that nothing says where a service's archive would be.
var ErrNoStore = errors.New("there is no archive, since the node has no --archive and the spec names no store")

// Stores finds the archive of each service on one node. It is safe for concurrent use.
type Stores struct {
	Key Key
	// Cluster is the operator's store, or nil, and Keep its default.
	Cluster backup.Store
	Keep    time.Duration
	// AtEverySite says that Cluster is on the one machine that has all sites, as in a development cluster.
	AtEverySite bool
	// Confined is the way to the stores that tenants name. See [Confine].
	Confined http.RoundTripper
	// AccountOf, if it is set, returns a tenant's [Terms.Account]. It must not block.
	AccountOf func(id.Tenant) string

	// IsExpected is set on a node without a Cluster while some other node has one.
	IsExpected atomic.Bool

	// bounded has each tenant's way through Confined.
	bounded sync.Map
}

// Confine returns a transport that connects only to the addresses which check allows, and never through a proxy.
func Confine(check func(netip.Addr) error) http.RoundTripper {
	dialer := net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return check(to.Addr().Unmap())
	}}
	return &http.Transport{
		DialContext: dialer.DialContext, IdleConnTimeout: time.Minute, DisableCompression: true,
		MaxResponseHeaderBytes: 64 << 10,
	}
}

// Locate returns an operator's store: an absolute path, or s3://BUCKET/PATH.
func Locate(location string, server backup.Server) (backup.Store, error) {
	if filepath.IsAbs(location) {
		return backup.Directory(filepath.Clean(location)), nil
	} else if !strings.Contains(location, "://") {
		return nil, errors.New("an archive is kept at an absolute path, or at s3://BUCKET/PATH")
	}
	location, err := spec.ParseBucket(location)
	if err != nil {
		return nil, err
	}
	return backup.Bucket(location, server)
}

// Open returns the archive in the store that a spec names, or else in the cluster's. It makes no request.
// A tenant's store is entered only with the tenant's own secrets, and only at an address that its app could reach.
func (s *Stores) Open(owner id.Tenant, declared spec.Archive, secrets map[string]string) (Archive, error) {
	if declared.To == "" && s.Cluster == nil {
		return Archive{}, ErrNoStore
	} else if declared.To == "" {
		return Archive{s.Cluster, s.Key}, nil
	}
	server := backup.Server{
		Endpoint: declared.Endpoint, Region: declared.Region,
		KeyID: secrets[spec.ArchiveKeyIDSecret], SecretKey: secrets[spec.ArchiveKeySecret],
	}
	locate := Locate
	if owner != "" {
		if server.KeyID == "" || server.SecretKey == "" {
			return Archive{}, fmt.Errorf("the store %s needs the secrets %s and %s",
				declared.To, spec.ArchiveKeyIDSecret, spec.ArchiveKeySecret)
		}
		transport, _ := s.bounded.LoadOrStore(owner, backup.Bounded(s.Confined))
		server.Transport, locate = transport.(http.RoundTripper), backup.Bucket
	}
	store, err := locate(declared.To, server)
	return Archive{store, s.Key}, err
}

// KeepOf returns how far back a service can be restored. In the operator's store a tenant gets at most the default.
func (s *Stores) KeepOf(owner id.Tenant, declared spec.Archive) time.Duration {
	keep := cmp.Or(declared.Keep, s.Keep)
	if owner != "" && declared.To == "" {
		return min(keep, s.Keep)
	}
	return keep
}

// OwnerOf is the function of that name, for the account that now has the tenant's name.
func (s *Stores) OwnerOf(record catalog.Service) Owner {
	o := OwnerOf(record)
	if s.AccountOf != nil {
		o.Account = s.AccountOf(record.Tenant)
	}
	return o
}

// Archives reports whether a service with that spec is archived.
func (s *Stores) Archives(declared spec.Spec) bool {
	return s != nil && !declared.Archive.None && (declared.Archive.To != "" || s.Cluster != nil) && !s.Withholds(declared)
}

// ArchivesIn reports whether a service with that spec may be archived there. Two names may mean one store, so
// only the cluster's own is ever known not to be the spec's.
func (s *Stores) ArchivesIn(declared spec.Spec, in Archive) bool {
	to := declared.Archive.To
	isClusters := s.Cluster != nil && in.Store.String() == s.Cluster.String()
	return s.Archives(declared) && (!isClusters || to == "" || to == s.Cluster.String())
}

// Lacks reports whether other nodes would archive a service with that spec, and this one cannot.
func (s *Stores) Lacks(declared spec.Spec) bool {
	if s == nil || s.Cluster != nil || !s.IsExpected.Load() {
		return false
	}
	return !declared.Archive.None && declared.Archive.To == "" && !isConfined(declared)
}

// isConfined reports whether a spec has `sites`, and does not ask for an archive.
func isConfined(declared spec.Spec) bool {
	return len(declared.Sites) > 0 && declared.Archive == spec.Archive{}
}

// Withholds reports whether only its `sites` keep a service out of the cluster's store, which may be anywhere.
func (s *Stores) Withholds(declared spec.Spec) bool {
	isElsewhere := s != nil && s.Cluster != nil && !s.AtEverySite
	return isElsewhere && isConfined(declared)
}
