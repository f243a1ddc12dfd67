package etcd

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	alarmPause = time.Second
	// reclaimPause keeps a catalog that really is full from being rewritten without end.
	reclaimPause   = 10 * time.Second
	reclaimTimeout = 5 * time.Minute
)

// keepSpace gives the catalog its room back. Once its file has reached the quota, etcd
// refuses all writes until it is told otherwise, however little of that file is in use.
func (c Config) keepSpace(ctx context.Context, server *etcdserver.EtcdServer) {
	for shrunkAt := int64(0); notify.Sleep(ctx, alarmPause); {
		var alarms []*etcdserverpb.AlarmMember
		for _, alarm := range server.Alarms() {
			if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
				alarms = append(alarms, alarm)
			}
		}
		if len(alarms) == 0 {
			continue
		}
		// Shrinking holds up reads, so it is not done again until there is something to gain.
		before, revision := server.Backend().Size(), server.KV().Rev()
		err := reclaim(ctx, server, alarms, revision != shrunkAt)
		switch {
		case ctx.Err() != nil:
		case revision == shrunkAt:
			c.Logger.Error("the catalog is full, and has no history to drop; restart its members with a larger --quota", "bytes", before, "error", err)
		default:
			c.Logger.Warn("the catalog was full, so its history has been dropped", "bytes_before", before, "bytes", server.Backend().Size(), "error", err)
		}
		if err == nil {
			shrunkAt = revision
		}
		notify.Sleep(ctx, reclaimPause)
	}
}

// reclaim clears all members' alarms, since one may be gone. Any that is still full raises its own again.
func reclaim(ctx context.Context, server *etcdserver.EtcdServer, alarms []*etcdserverpb.AlarmMember, shrink bool) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	if shrink {
		// This fails if another member has just done it.
		_, _ = server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
		if err := server.Defragment(); err != nil {
			return err
		}
	}
	for _, alarm := range alarms {
		if _, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}); err != nil {
			return err
		}
	}
	return nil
}
