package credentials

// An empty catalog is either a new cluster's or one that has lost its data, and a node with an empty disk cannot tell
// which. The operator can: only a new cluster has a new authority. So the credentials that are made together with an
// authority say so, until their node has seen the catalog.

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// foundingFile holds the time until which it counts.
	foundingFile = "new-cluster"
	// foundingLifetime limits the harm of the operator's own copy, which may be installed again after a disaster.
	// A cluster that is first started later than this needs `driftwell catalog unseal`.
	foundingLifetime = 7 * 24 * time.Hour
)

func writeFounding(dir string) error {
	until := time.Now().Add(foundingLifetime).UTC().Format(time.RFC3339)
	return pki.WriteSecret(filepath.Join(dir, foundingFile), []byte(until+"\n"))
}

// Founding reports whether the credentials say that the cluster is new.
func (n *Node) Founding() bool {
	text, _ := os.ReadFile(filepath.Join(n.Dir, foundingFile)) // none is not a time
	until, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	return err == nil && time.Now().Before(until)
}

// EndFounding takes that word back for good.
func (n *Node) EndFounding() error { return os.RemoveAll(filepath.Join(n.Dir, foundingFile)) }
