package credentials

// A command cannot ask any other node whether a cluster's only node has been revoked. So that node proves that it has
// been alone ever since the command's file was written, by a key that it erases as soon as another joins.

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const loneKeyFile = "lone.key"

// LoneKey returns that key, which is a provable token, or nothing.
func (n *Node) LoneKey() string {
	key, _ := os.ReadFile(filepath.Join(n.Dir, loneKeyFile)) // none proves nothing
	return string(key)
}

// MakeLoneKey returns the [HashOfLoneKey], and makes the key if there is none.
func (n *Node) MakeLoneKey() (hash string, err error) {
	key := n.LoneKey()
	if key == "" {
		key = pki.NewToken("lone_")
		err = pki.WriteSecret(filepath.Join(n.Dir, loneKeyFile), []byte(key))
	}
	return HashOfLoneKey(key), err
}

// EraseLoneKey returns nil once the disk has no such key.
func (n *Node) EraseLoneKey() error {
	err := os.Remove(filepath.Join(n.Dir, loneKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.OS{}.SyncDir(n.Dir)
}

// HashOfLoneKey returns a [ClientConfig.WhileAlone], given the key or its stand-in.
func HashOfLoneKey(key string) string {
	hash := pki.HashToken(key)
	return hex.EncodeToString(hash[:])
}
