package catalog

import (
	"time"

	"google.golang.org/grpc/metadata"
)

// UptimeHeader asks a member of the catalog for how long it has been part of a quorum, and has the answer in the
// reply. An outside etcd gives none.
const UptimeHeader = "driftwell-uptime"

// UpFor returns for how long the catalog is known to have been serving, or zero while this node is not connected.
func (c *Catalog) UpFor() time.Duration {
	s := c.session.Load()
	if s == nil {
		return 0
	}
	if since := s.upSince.Load(); since != nil {
		return time.Since(*since)
	}
	return c.ConnectedFor()
}

func (s *session) noteUptime(reply metadata.MD) {
	for _, text := range reply.Get(UptimeHeader) {
		if uptime, err := time.ParseDuration(text); err == nil {
			s.upSince.Store(new(time.Now().Add(-uptime)))
		}
	}
}
