package apps

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
)

var recordsBucket, headsBucket = []byte("records"), []byte("heads")

type boltStore struct{ db *bbolt.DB }

func openBolt(dir string) (store, error) {
	path := filepath.Join(dir, "market.bolt")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createBolt(path); err != nil {
			return nil, err
		}
	}
	db, err := bbolt.Open(path, 0o644, &bbolt.Options{Timeout: 5 * time.Second})
	return boltStore{db}, err
}

// createBolt works on a draft, because bbolt cannot open a file whose first write was cut short.
func createBolt(path string) error {
	draft := path + ".draft"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	db, err := bbolt.Open(draft, 0o644, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		_, errRecords := tx.CreateBucket(recordsBucket)
		_, errHeads := tx.CreateBucket(headsBucket)
		return errors.Join(errRecords, errHeads)
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

func (s boltStore) view(fn func(snapshot) error) error {
	return s.db.View(func(tx *bbolt.Tx) error { return fn(boltSnapshot{tx}) })
}

func (s boltStore) add(ticket, stall int64, record []byte) error {
	return s.db.Update(func(tx *bbolt.Tx) error {
		return errors.Join(
			tx.Bucket(recordsBucket).Put(boltKey(ticket), record),
			tx.Bucket(headsBucket).Put(boltKey(stall), boltKey(ticket)))
	})
}

type boltSnapshot struct{ tx *bbolt.Tx }

func (s boltSnapshot) lastTicket() (int64, error) {
	key, _ := s.tx.Bucket(recordsBucket).Cursor().Last()
	return boltNumber(key)
}

func (s boltSnapshot) head(stall int64) (int64, error) {
	return boltNumber(s.tx.Bucket(headsBucket).Get(boltKey(stall)))
}

func (s boltSnapshot) record(ticket int64) ([]byte, error) {
	return s.tx.Bucket(recordsBucket).Get(boltKey(ticket)), nil
}

func boltKey(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

func boltNumber(key []byte) (int64, error) {
	switch len(key) {
	case 0:
		return 0, nil
	case 8:
		return int64(binary.BigEndian.Uint64(key)), nil
	}
	return 0, torn("%x is not a ticket", key)
}
