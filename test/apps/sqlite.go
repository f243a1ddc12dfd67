package apps

import (
	"cmp"
	"database/sql"
	"errors"
	"net/url"
	"os"
	"path/filepath"

	"github.com/mattn/go-sqlite3"
)

// EnvReopens, if set, makes an app open its SQLite database anew for each transaction, as PHP and CGI programs do.
const EnvReopens = "REOPENS_DATABASE"

// EnvJournalMode, if set, replaces the rollback journal of the store "journal", as with WAL.
const EnvJournalMode = "JOURNAL_MODE"

type sqliteStore struct{ db *sql.DB }

func openRollbackJournal(dir string) (store, error) {
	return openSQLite(dir, "_synchronous=OFF&_journal_mode="+cmp.Or(os.Getenv(EnvJournalMode), "DELETE"))
}

func openSQLite(dir, settings string) (sqliteStore, error) {
	file := url.URL{Path: filepath.Join(dir, "market.db")}
	db, err := sql.Open("sqlite3", "file:"+file.EscapedPath()+"?_busy_timeout=10000&"+settings)
	if err != nil {
		return sqliteStore{}, err
	}
	db.SetMaxOpenConns(4)
	db.SetMaxIdleConns(4)
	if os.Getenv(EnvReopens) != "" {
		db.SetMaxIdleConns(0)
	}
	_, err = db.Exec(`
		CREATE TABLE IF NOT EXISTS records (ticket INTEGER PRIMARY KEY, record BLOB NOT NULL);
		CREATE TABLE IF NOT EXISTS heads (stall INTEGER PRIMARY KEY, ticket INTEGER NOT NULL UNIQUE)`)
	return sqliteStore{db}, tornIfCorrupt(err)
}

func tornIfCorrupt(err error) error {
	if e, ok := errors.AsType[sqlite3.Error](err); ok && (e.Code == sqlite3.ErrCorrupt || e.Code == sqlite3.ErrNotADB) {
		return torn("%v", err)
	}
	return err
}

func (s sqliteStore) transact(work func(*sql.Tx) error) error {
	tx, err := s.db.Begin()
	if err != nil {
		return err
	}
	if err := work(tx); err != nil {
		return errors.Join(tornIfCorrupt(err), tx.Rollback())
	}
	return tx.Commit()
}

func (s sqliteStore) view(fn func(snapshot) error) error {
	return s.transact(func(tx *sql.Tx) error { return fn(sqliteSnapshot{tx}) })
}

func (s sqliteStore) add(ticket, stall int64, record []byte) error {
	return s.transact(func(tx *sql.Tx) error {
		_, err := tx.Exec(`INSERT INTO records VALUES (?, ?); REPLACE INTO heads VALUES (?, ?)`, ticket, record, stall, ticket)
		return err
	})
}

type sqliteSnapshot struct{ tx *sql.Tx }

func (s sqliteSnapshot) lastTicket() (int64, error) {
	return queryOne[int64](s.tx, `SELECT coalesce(max(ticket), 0) FROM records`)
}

func (s sqliteSnapshot) head(stall int64) (int64, error) {
	return queryOne[int64](s.tx, `SELECT ticket FROM heads WHERE stall = ?`, stall)
}

func (s sqliteSnapshot) record(ticket int64) ([]byte, error) {
	return queryOne[[]byte](s.tx, `SELECT record FROM records WHERE ticket = ?`, ticket)
}

// queryOne returns the zero value if there is no row.
func queryOne[T any](tx *sql.Tx, query string, args ...any) (value T, err error) {
	if err = tx.QueryRow(query, args...).Scan(&value); errors.Is(err, sql.ErrNoRows) {
		err = nil
	}
	return value, err
}
