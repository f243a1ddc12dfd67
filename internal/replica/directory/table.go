package directory

// The records are files in the service's own volume, under the root that no app sees.

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// Buckets is the number of files over which the rows are spread. It is part of the disk's format.
	Buckets      = 4096
	folderPrefix = "instances-"
	headerName   = "header"
	draftName    = "draft"
)

// header is all that a directory stores besides its records.
type header struct {
	// OpenIn is the stretch of the group's life in which the directory is known to have every instance that can answer.
	OpenIn stretch `json:"open_in,omitzero"`
	// Unproven says that it may still lack one that has answered.
	Unproven bool    `json:"unproven,omitempty"`
	Closing  closing `json:"closing,omitzero"`
	Sweep    sweep   `json:"sweep,omitzero"`
	// ForgoesOwed says that an operator has let the keys begin empty that a restore has yet to bring back.
	ForgoesOwed bool `json:"forgoes_owed,omitempty"`
	// Latecomers are given no consent by the sweep.
	Latecomers latecomers `json:"latecomers,omitempty"`
}

// row is one line of a bucket. Its first fields let a scan do without the record.
type row struct {
	key   string
	state catalog.State
	// publication names the file with the record's [catalog.Publication], which many rows share.
	publication string
	record      []byte
}

// table is a directory in one view. A cut may be sealed during any change, so each file is replaced by a rename.
type table struct {
	view   *volume.View
	parent catalog.Service
}

// folder has the service's first incarnation in its name. So a copy of the volume under another name has no instances.
func (t table) folder() string { return fmt.Sprint(folderPrefix, t.parent.DeployedAs) }

// read returns no bytes for a file that does not exist.
func (t table) read(name string) ([]byte, error) {
	attr, err := t.view.Lookup(volume.SystemInode, t.folder())
	if err == nil {
		attr, err = t.view.Lookup(attr.Inode, name)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data := make([]byte, attr.Size)
	_, err = t.view.ReadAt(attr.Inode, data, 0)
	return data, err
}

func (t table) write(name string, data []byte) error {
	folder, err := t.view.Lookup(volume.SystemInode, t.folder())
	if errors.Is(err, syscall.ENOENT) {
		folder, err = t.view.Create(volume.SystemInode, t.folder(), volume.NewFile{Mode: syscall.S_IFDIR | 0o700}, 0)
	}
	if err != nil {
		return err
	}
	if err := t.view.Unlink(folder.Inode, draftName, 0); err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	draft, err := t.view.Create(folder.Inode, draftName, volume.NewFile{Mode: 0o600}, 0)
	if err != nil {
		return err
	}
	if _, err := t.view.WriteAt(draft.Inode, data, 0, 0); err != nil {
		return err
	}
	return t.view.Rename(folder.Inode, draftName, folder.Inode, name, 0, 0)
}

func (t table) header() (h header, _ error) {
	data, err := t.read(headerName)
	if err != nil || data == nil {
		return h, err
	}
	return h, json.Unmarshal(data, &h)
}

func (t table) editHeader(edit func(*header)) error {
	h, err := t.header()
	if err != nil {
		return err
	}
	edit(&h)
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return t.write(headerName, data)
}

// bucketOf is seeded, so that clients cannot aim their keys at one bucket without knowing the incarnation.
func (t table) bucketOf(key string) int {
	return int(xxh3.HashStringSeed(key, uint64(t.parent.DeployedAs)) % Buckets)
}

func bucketName(bucket int) string { return fmt.Sprintf("%03x", bucket) }

func parseRow(line []byte) (row, error) {
	space := []byte(" ")
	key, line, _ := bytes.Cut(bytes.TrimSpace(line), space)
	state, line, _ := bytes.Cut(line, space)
	publication, record, whole := bytes.Cut(line, space)
	if !whole {
		return row{}, fmt.Errorf("the directory has a malformed row for %.80q", key)
	}
	return row{string(key), catalog.State(state), string(publication), record}, nil
}

// findRow returns where a key's line is in a bucket, or else the bucket's end twice.
func findRow(data []byte, key string) (from, to int) {
	prefix := []byte(key + " ")
	for line := range bytes.Lines(data) {
		if bytes.HasPrefix(line, prefix) {
			return from, from + len(line)
		}
		from += len(line)
	}
	return from, from
}

func (t table) rows(bucket int) (rows []row, _ error) {
	data, err := t.read(bucketName(bucket))
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(data) {
		r, err := parseRow(line)
		if err != nil {
			return nil, err
		}
		rows = append(rows, r)
	}
	return rows, nil
}

// scan calls visit with every row, until that fails.
func (t table) scan(visit func(row) error) error {
	for bucket := range Buckets {
		rows, err := t.rows(bucket)
		for i := 0; err == nil && i < len(rows); i++ {
			err = visit(rows[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t table) publication(r row) (p catalog.Publication, _ error) {
	data, err := t.read(r.publication)
	if err != nil {
		return p, err
	}
	return p, json.Unmarshal(data, &p)
}

func (t table) decode(r row) (s catalog.Service, err error) {
	if err = json.Unmarshal(r.record, &s); err == nil {
		s.Publication, err = t.publication(r)
	}
	return s, err
}

// get returns the record under an instance's name.
func (t table) get(name string) (catalog.Service, error) {
	key := id.KeyOf(name)
	data, err := t.read(bucketName(t.bucketOf(key)))
	from, to := findRow(data, key)
	if err != nil || from == to {
		return catalog.NoInstance(name, t.parent), err
	}
	r, err := parseRow(data[from:to])
	if err != nil {
		return catalog.Service{}, err
	}
	return t.decode(r)
}

func (t table) put(s catalog.Service) error {
	shared, err := json.Marshal(s.Publication)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(shared)
	added := row{key: id.KeyOf(s.ID.Name), state: s.State, publication: hex.EncodeToString(sum[:12])}
	s.Publication = catalog.Publication{}
	added.record, err = json.Marshal(s)
	if err != nil {
		return err
	}
	stored, err := t.read(added.publication)
	if err == nil && stored == nil {
		err = t.write(added.publication, shared)
	}
	if err != nil {
		return err
	}
	bucket := bucketName(t.bucketOf(added.key))
	data, err := t.read(bucket)
	if err != nil {
		return err
	}
	from, to := findRow(data, added.key)
	line := fmt.Appendf(nil, "%s %s %s %s\n", added.key, added.state, added.publication, added.record)
	return t.write(bucket, slices.Replace(data, from, to, line...))
}
