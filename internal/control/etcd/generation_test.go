package etcd_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A member that replaced another keeps --enter-through in its catalog.env.
func TestACatalogIsRebuiltAfterItsMembersWereReplaced(t *testing.T) {
	for replaced := range 4 {
		t.Run(fmt.Sprint(replaced, " replaced"), func(t *testing.T) {
			t.Parallel()
			c := controltest.NewCluster(t, 3)
			connect(t, c, "node")
			for i := range c.Members {
				c.Stop(i)
				c.Members[i].Dir = t.TempDir()
				if i >= len(c.Members)-replaced {
					c.Members[i].EnterThrough = []string{c.Members[(i+1)%3].Listen, c.Members[(i+2)%3].Listen}
				}
			}
			for i := range c.Members {
				c.Start(i)
			}
			client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + c.Members[0].Listen}, TLS: c.Load("node").CatalogTLS(), Logger: zap.NewNop()})
			check(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			if _, err := client.Put(ctx, "key", "value"); err != nil {
				t.Errorf("all members were started with empty directories, and there is no catalog: %v", err)
			}
		})
	}
}

func TestEachRebuildIsAGenerationOfItsOwn(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 3)
	// at returns a member's generation, once it is in a quorum, and whether it has the key.
	at := func(member int, key string) (generation uint64, found bool) {
		client := clientOf(t, c, member)
		testkit.Polling{Every: 100 * time.Millisecond, For: 2 * time.Minute}.Await(t, "a quorum", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			reply, err := client.Get(ctx, key)
			if err == nil {
				generation, found = reply.Header.ClusterId, reply.Count > 0
			}
			return err == nil
		})
		return generation, found
	}
	first, _ := at(2, "old")
	for client, i := clientOf(t, c, 2), 0; i < 50; i++ {
		testkit.Must(client.Put(t.Context(), "old", "value"))
	}
	for i := range c.Members {
		c.Stop(i)
	}
	for i := range 2 {
		c.Members[i].Dir = t.TempDir()
		c.Start(i)
	}
	second, _ := at(0, "new")
	if second == first {
		t.Fatal("the rebuilt catalog cannot be told from the old one")
	}
	testkit.Must(clientOf(t, c, 0).Put(t.Context(), "new", "value"))

	c.Start(2)
	if generation, found := at(2, "new"); generation != second || !found {
		t.Errorf("the member that missed the rebuild is of generation %x, not %x, and has the new key: %v", generation, second, found)
	}
	if _, found := at(2, "old"); found {
		t.Error("it has kept the old catalog's key")
	}
}

func clientOf(t *testing.T, c *controltest.Cluster, member int) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + c.Members[member].Listen}, TLS: c.Load("node").CatalogTLS(), Logger: zap.NewNop()})
	check(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// A member founds a catalog with another that is never seen again. It must not keep the rest from founding one with it.
func TestAFounderThatNobodyFollowsBeginsAgain(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 3)
	for i := range c.Members {
		c.Stop(i)
		c.Members[i].Dir = t.TempDir()
	}
	foundWithOneThatVanishes(t, c, 1, 0)

	c.Start(2)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := clientOf(t, c, 2).Put(ctx, "key", "value"); err != nil {
		t.Errorf("two of three members are up, and there is no catalog: %v", err)
	}
}

// Two of five members found a catalog with a third that is never seen again. They must not keep each other waiting for it.
func TestFoundersWhoAreTooFewBeginAgain(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 5)
	for i := range c.Members {
		c.Stop(i)
		c.Members[i].Dir = t.TempDir()
	}
	foundWithOneThatVanishes(t, c, 2, 0, 1)

	c.Start(3)
	c.Start(4)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := clientOf(t, c, 4).Put(ctx, "key", "value"); err != nil {
		t.Errorf("four of five members are up, and there is no catalog: %v", err)
	}
}

func foundWithOneThatVanishes(t *testing.T, c *controltest.Cluster, gone int, founders ...int) {
	listener := testkit.Must(tls.Listen("tcp", c.Members[gone].Peer, c.Members[gone].Credentials.ServerTLS(pki.Node)))
	vanishing := &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Driftwell-Proposal", "0")
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	go func() { _ = vanishing.Serve(listener) }()
	for _, i := range founders {
		c.Start(i)
	}
	for _, i := range founders {
		testkit.Await(t, "it founds a catalog", func() bool {
			_, err := os.Stat(filepath.Join(c.Members[i].Dir, "member", "wal"))
			return err == nil
		})
	}
	check(t, vanishing.Close())
}
