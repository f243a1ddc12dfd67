package catalog

// A program drops the fields that it does not know from each record that it caches, passes on or merges. The record
// keeps its revision, so its order alone would never bring those fields back.

import (
	"encoding/json"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

// completes reports whether other is the same revision as s, less some fields. Instances' records are left out,
// since they are in no cache, and some travel with their service's spec.
func (s Service) completes(other Service) bool {
	sameRevision := s.Revision == other.Revision && s.State == other.State && s.Release == other.Release
	if !sameRevision || s.Voting.Forked || id.IsInstance(s.ID.Name) {
		return false
	}
	own, _ := json.Marshal(s) // plain data
	others, _ := json.Marshal(other)
	return len(own) > len(others)
}

// olderCache stands for a cache that an older program has written, until etcd has been read since.
type olderCache struct {
	writer  version.Cluster
	cluster VersionKeeper
}

// noteCachesWriter goes by the node's own record, in which each program registers the newest version that it knows.
func (c *Catalog) noteCachesWriter() {
	self, listed := c.Node(c.config.Self.Name)
	if listed && self.Protocol < c.config.Self.Protocol && c.config.Version != nil {
		c.olderCache.Store(&olderCache{writer: self.Protocol, cluster: c.config.Version})
	}
}

// mayLackFields reports whether the records came from a program that the cluster has left behind. They could then
// show a private service as public, or one with instances as a plain one.
func (m *Mirror) mayLackFields() bool {
	cache := m.olderCache.Load()
	return cache != nil && cache.writer < cache.cluster.Version()
}
