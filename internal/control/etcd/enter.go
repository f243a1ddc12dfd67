package etcd

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

const (
	enterTimeout = 10 * time.Second
	enterPause   = time.Second
)

func (c Config) mustEnter() bool {
	return len(c.EnterThrough) > 0 && !wal.Exist(filepath.Join(c.Dir, "member", "wal"))
}

// enter has a running catalog make room for this member, which has no data. It
// keeps trying, since etcd refuses changes for a while after any member restarts.
func (c Config) enter(ctx context.Context) error {
	var endpoints []string
	for _, address := range c.EnterThrough {
		endpoints = append(endpoints, "https://"+address)
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: c.Credentials.CatalogTLS(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, enterTimeout)
		err := c.tryEnter(attempt, client)
		cancel()
		if err == nil {
			return nil
		}
		c.Logger.Warn("the catalog has not taken this member yet; the others need a quorum, and the same --cluster", "error", err)
		notify.Sleep(ctx, enterPause)
	}
	return nil
}

// tryEnter removes before it adds, as the other order would raise the quorum
// while a member is missing. It replaces one member at most, so that a slip in
// the list cannot empty the catalog.
func (c Config) tryEnter(ctx context.Context, client *clientv3.Client) error {
	list, err := client.MemberList(ctx)
	if err != nil {
		return err
	}
	url := "https://" + c.Cluster[c.Name]
	var gone []uint64
	for _, member := range list.Members {
		if member.Name == "" && slices.Contains(member.PeerURLs, url) {
			return nil // an earlier try added it
		}
		if _, listed := c.Cluster[member.Name]; !listed || member.Name == c.Name {
			gone = append(gone, member.ID)
		}
	}
	if len(gone) > 1 || len(list.Members)-len(gone)+1 != len(c.Cluster) {
		return fmt.Errorf("it has %v, and members can only be added or replaced one at a time", list.Members)
	}
	for _, id := range gone {
		if _, err := client.MemberRemove(ctx, id); err != nil {
			return err
		}
	}
	_, err = client.MemberAdd(ctx, []string{url})
	return err
}
