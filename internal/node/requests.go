package node

import (
	"net/http"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// The record of requests takes this much at most, and no more than this part of the disk.
const maxRequestLogBytes, requestLogShare = 128 << 20, 256

func (n *node) newRequestLog() *requestlog.Log {
	var system unix.Statfs_t
	_ = unix.Statfs(n.Dir, &system) // The node has just locked that directory.
	return requestlog.New(requestlog.Config{
		Dir: filepath.Join(n.Dir, "requests"), Logger: n.Logger,
		MaxBytes:  min(maxRequestLogBytes, int64(system.Blocks)*system.Bsize/requestLogShare),
		RoomBytes: func() int64 { return diskspace.Room(diskspace.Stock, n.host.FreeBytes(), 0) },
		IsGone: func(owner requestlog.Owner) bool {
			if n.catalog.Exists(owner.Service) {
				isEarlier := owner.DeployedAs < n.catalog.DeployedAs(owner.Service)
				return isEarlier || n.catalog.Owner(owner.Service) != owner.Tenant
			}
			record, _ := n.catalog.Service(owner.Service)
			return record.State == catalog.Deleted
		},
		IsOutside: func(owner requestlog.Owner) bool {
			record, _ := n.catalog.Service(owner.Service)
			return !record.Spec.AllowsSite(n.Site)
		},
	})
}

// recordRequest is given the name of an instance as it is.
func (n *node) recordRequest(o gateway.Observation) {
	failed := o.Status >= http.StatusInternalServerError || o.Code != "" || o.IsCutShort
	owner := requestlog.Owner{Tenant: o.Tenant, Service: id.ParentOf(o.Service), DeployedAs: o.DeployedAs}
	n.requests.Note(owner, requestlog.Outcome{Write: o.Write, Failed: failed, Wait: o.Duration}, func() requestlog.Entry {
		entry := describeRequest(o)
		entry.Node, entry.Site = n.name, n.Site
		return entry
	})
}

func describeRequest(o gateway.Observation) requestlog.Entry {
	trace := o.Trace()
	entry := requestlog.Entry{
		Service: id.ParentOf(o.Service), Status: o.Status, Error: string(o.Code),
		ServedBy: trace.ServedBy, WhyFar: trace.WhyFar, Obstacle: trace.Obstacle,
	}
	if trace.Method != "" { // Outside the spec's `sites`, not even an instance's key is kept.
		entry.Service, entry.Route = o.Service, requestlog.Route(trace.Method, trace.Target)
	}
	if trace.Attempts > 1 {
		entry.Attempts = trace.Attempts
	}
	if o.IsCutShort {
		entry.Error = "cut-short"
	}
	if millis, t := requestlog.MillisOf, trace.Timing; o.AppAnswered {
		entry.Stages = requestlog.Stages{
			Forwarding: millis(trace.Delivery - t.Queue - t.App - t.Commit), Queue: millis(t.Queue), App: millis(t.App),
			Commit: millis(t.Commit), Client: millis(o.Duration - trace.Delivery),
		}
	}
	return entry
}
