package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
)

// MigrateCache brings a cache from disk format 1 to format 2. It is safe to repeat.
//
// A program of format 1 caches a group's [Voting] without its restarts. If it has followed the catalog after the rest
// of its cluster was upgraded, such an entry would seem to be of a second history, which stops the service. So each
// keeps its voters and loses its place in the log, which the catalog supplies again.
func MigrateCache(dir string) error {
	path, partial := filepath.Join(dir, recordsFile), filepath.Join(dir, partialFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var migrated []byte
	for line := range bytes.Lines(data) {
		migrated = append(migrated, withoutPlaceInLog(line)...)
	}
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(migrated)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(partial, path), disk.OS{}.SyncDir(dir))
}

// withoutPlaceInLog leaves a line as it is if that is damaged, or has no [Voting].
func withoutPlaceInLog(line []byte) []byte {
	key, value, err := unseal(line)
	var record map[string]json.RawMessage
	if err != nil || !strings.HasPrefix(key, serviceKind) || json.Unmarshal(value, &record) != nil {
		return line
	}
	var voting Voting
	if json.Unmarshal(record["voting"], &voting) != nil || voting.Restarts.Count > 0 {
		return line
	}
	voting.Index, voting.Term = 0, 0
	record["voting"], _ = json.Marshal(voting) // plain data
	value, _ = json.Marshal(record)
	return seal(key, value)
}
