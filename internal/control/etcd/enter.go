package etcd

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	enterTimeout = 10 * time.Second
	enterPause   = time.Second
)

// canEnter reports whether anything listens where a catalog should. Its members may refuse this one as a peer, until they are given the new list.
func (c Config) canEnter(ctx context.Context) bool {
	return slices.ContainsFunc(c.EnterThrough, func(address string) bool {
		conn, err := (&net.Dialer{Timeout: askTimeout}).DialContext(ctx, "tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// enter has a running catalog make room for this member, which has no data. etcd
// refuses that for a while after any member restarts.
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
	ctx, cancel := context.WithTimeout(ctx, enterTimeout)
	defer cancel()
	return c.tryEnter(ctx, client)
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
		if len(member.ClientURLs) == 0 && slices.Contains(member.PeerURLs, url) {
			return nil // an earlier try added it, or the catalog was founded with it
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
