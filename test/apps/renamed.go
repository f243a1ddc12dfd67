package apps

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// renamedFiles is a medium with a file for each thing, which it only ever
// replaces whole, by a rename from another directory.
type renamedFiles struct{ dir string }

func openRenamed(dir string) (store, error) { return orderedStore{renamedFiles{dir}}, nil }

func counterPath(n int64) string { return fmt.Sprintf("counters/%d", n) }

func recordPath(ticket int64) string { return fmt.Sprintf("records/%d/%d", ticket/256, ticket) }

func (r renamedFiles) counter(n int64) (int64, error) {
	text, err := os.ReadFile(filepath.Join(r.dir, counterPath(n)))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0, torn("counter %d holds %q", n, text)
	}
	return value, nil
}

func (r renamedFiles) setCounter(n, value int64) error {
	return r.replace(counterPath(n), strconv.AppendInt(nil, value, 10))
}

func (r renamedFiles) record(ticket int64) ([]byte, error) {
	record, err := os.ReadFile(filepath.Join(r.dir, recordPath(ticket)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return record, err
}

func (r renamedFiles) setRecord(ticket int64, record []byte) error {
	return r.replace(recordPath(ticket), record)
}

func (r renamedFiles) replace(name string, data []byte) error {
	draft, path := filepath.Join(r.dir, "draft"), filepath.Join(r.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(draft, data, 0o644); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
