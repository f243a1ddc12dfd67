package catalog

import (
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// FuzzCachedRecord covers records from etcd too, which are decoded alike.
func FuzzCachedRecord(f *testing.F) {
	f.Add([]byte(`{"id":{"name":"shop","incarnation":1},"state":"ready","spec":{"reads":[{"match":"GET /"}]}}`), true)
	f.Add([]byte(`{"id":{"name":"shop","incarnation":1},"state":"ready","spec":{"writes":["{"]}}`), true)
	f.Add([]byte(`{"name":"a","site":"london"}`), false)
	f.Fuzz(func(t *testing.T, data []byte, sealed bool) {
		if sealed {
			data = append(seal(serviceKind+"shop", data), seal(nodeKind+"a", data)...)
		}
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, recordsFile), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if s, err := Open(Config{CacheDir: dir, Logger: slog.New(slog.DiscardHandler)}).Lookup("shop"); err == nil {
			s.Router.Route(httptest.NewRequest("GET", "/", nil))
		}
	})
}
