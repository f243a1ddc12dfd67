package catalog

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/driftwell/driftwell/internal/id"
)

func TestASaveCoversARecordFromTheMomentThatItIsShown(t *testing.T) {
	config := Config{CacheDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	c := Open(config)
	for i := range 100 {
		node := Node{Name: id.Node(fmt.Sprint("node-", i)), Site: "here"}
		value, _ := json.Marshal(node)
		// This holds the watch between the mirror and the cache.
		c.cache.mu.Lock()
		var watch sync.WaitGroup
		watch.Go(func() { c.take(&mvccpb.KeyValue{Key: []byte(NodesPrefix + node.Name), Value: value}) })
		for _, shown := c.Node(node.Name); !shown; _, shown = c.Node(node.Name) {
			runtime.Gosched()
		}
		c.cache.mu.Unlock()
		c.Flush()
		if _, saved := Open(config).Node(node.Name); !saved {
			t.Fatalf("%s was shown, and then not saved", node.Name)
		}
		watch.Wait()
	}
}
