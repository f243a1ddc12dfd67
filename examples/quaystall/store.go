package main

import (
	"crypto/rand"
	"database/sql"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	stallCount      = 10_000
	readConnections = 8
	databaseName    = "quaystall.db"
)

//go:embed schema.sql
var schema string

var errNotFound = errors.New("not found")

// An order is what a customer asks for.
type order struct {
	Reference string `json:"reference"` // the customer's own; need not be unique
	Customer  string `json:"customer"`
	Day       string `json:"day"`
	Note      string `json:"note"`
}

type booking struct {
	ID       string `json:"id"`
	Ticket   int64  `json:"ticket"`
	Stall    int64  `json:"stall"`
	Sequence int64  `json:"sequence"`
	order
	CreatedAt string `json:"created_at"`
}

type stall struct {
	ID       int64     `json:"id"`
	Name     string    `json:"name"`
	Bookings int64     `json:"bookings"`
	Latest   []booking `json:"latest"` // up to three, newest first
}

// A board shows some stalls at one moment: when LastTicket was the newest ticket.
type board struct {
	LastTicket int64   `json:"last_ticket"`
	Stalls     []stall `json:"stalls"`
}

type settings struct {
	dir, journal, synchronous string
}

func (s settings) dsn(extra string) string {
	file := url.URL{Path: filepath.Join(s.dir, databaseName)}
	return fmt.Sprintf("file:%s?_busy_timeout=10000&_mutex=no&_synchronous=%s&%s",
		file.EscapedPath(), url.QueryEscape(s.synchronous), extra)
}

// A store has one connection that writes and a pool that reads.
type store struct {
	writing         sync.Mutex // queues writers fairly, which SQLite's busy handler does not
	writer, readers *sql.DB

	countBooking, insertBooking              *sql.Stmt
	oneStall, someStalls                     *sql.Stmt
	afterTicket, byID, byReference, byPerson *sql.Stmt
	permitScan                               *sql.Stmt
}

func openStore(set settings) (_ *store, err error) {
	if err := os.MkdirAll(set.dir, 0o755); err != nil {
		return nil, err
	}
	s := &store{}
	s.writer, err = sql.Open("sqlite3", set.dsn("_txlock=immediate&_journal_mode="+url.QueryEscape(set.journal)))
	if err != nil {
		return nil, err
	}
	s.readers, err = sql.Open("sqlite3", set.dsn("_query_only=true"))
	if err != nil {
		return nil, errors.Join(err, s.writer.Close())
	}
	s.writer.SetMaxOpenConns(1)
	s.readers.SetMaxOpenConns(readConnections)
	s.readers.SetMaxIdleConns(readConnections)
	if err = migrate(s.writer); err == nil {
		err = s.prepare()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open database in %s: %w", set.dir, err), s.close())
	}
	return s, nil
}

func (s *store) close() error {
	return errors.Join(s.readers.Close(), s.writer.Close())
}

func migrate(db *sql.DB) error {
	var version int
	if err := db.QueryRow(`PRAGMA user_version`).Scan(&version); err != nil || version > 0 {
		return err
	}
	return transact(db, func(tx *sql.Tx) error {
		if _, err := tx.Exec(schema); err != nil {
			return err
		}
		insert, err := tx.Prepare(`INSERT INTO stalls (id, name) VALUES (?, ?)`)
		for id := 1; id <= stallCount && err == nil; id++ {
			_, err = insert.Exec(id, stallName(id))
		}
		return err
	})
}

func stallName(id int) string {
	quays := [...]string{"North Quay", "Lantern Row", "Old Slipway", "Ropewalk", "Customs Yard", "Gull Pier", "Salt Wharf"}
	return fmt.Sprintf("%s %d", quays[(id-1)%len(quays)], (id-1)/len(quays)+1)
}

func transact(db *sql.DB, work func(*sql.Tx) error) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	if err := work(tx); err != nil {
		return errors.Join(err, tx.Rollback())
	}
	return tx.Commit()
}

func (s *store) prepare() error {
	const (
		columns = `SELECT id, ticket, stall, sequence, reference, customer, day, note, created_at FROM bookings `
		// One statement is one transaction, so a board is consistent without a BEGIN.
		boards = `SELECT (SELECT coalesce(max(ticket), 0) FROM bookings), s.id, s.name, s.bookings,
			coalesce(b.ticket, 0), coalesce(b.id, ''), coalesce(b.sequence, 0), coalesce(b.reference, ''),
			coalesce(b.customer, ''), coalesce(b.day, ''), coalesce(b.note, ''), coalesce(b.created_at, '')
			FROM stalls s LEFT JOIN bookings b ON b.stall = s.id AND b.sequence > s.bookings - 3 WHERE `
		boardOrder = ` ORDER BY s.id, b.sequence DESC`
	)
	for _, p := range []struct {
		stmt  **sql.Stmt
		db    *sql.DB
		query string
	}{
		{&s.countBooking, s.writer, countBookingSQL},
		{&s.insertBooking, s.writer, insertBookingSQL},
		// With a bare parameter here, SQLite would plan the query again for each value.
		{&s.oneStall, s.readers, boards + `s.id = CAST(?1 AS INTEGER)` + boardOrder},
		{&s.someStalls, s.readers, boards + `s.id IN (SELECT value FROM json_each(?1))` + boardOrder},
		{&s.afterTicket, s.readers, columns + `WHERE ticket > ? ORDER BY ticket LIMIT ?`},
		{&s.byID, s.readers, columns + `WHERE id = ?`},
		{&s.byReference, s.readers, columns + `WHERE reference = ? ORDER BY ticket DESC LIMIT ?`},
		{&s.byPerson, s.readers, columns + `WHERE customer = ? ORDER BY ticket DESC LIMIT ?`},
		{&s.permitScan, s.readers, `SELECT scan FROM permits JOIN bookings USING (ticket) WHERE id = ?`},
	} {
		var err error
		*p.stmt, err = p.db.Prepare(p.query)
		if err != nil {
			return err
		}
	}
	return nil
}

const (
	countBookingSQL  = `UPDATE stalls SET bookings = bookings + 1, last_booked_at = ? WHERE id = ? RETURNING bookings`
	insertBookingSQL = `INSERT INTO bookings (id, stall, sequence, reference, customer, day, note, created_at)
		VALUES (?, ?, ?, ?, ?, ?, ?, ?)`
)

func (s *store) book(stallID int64, o order) (booking, error) {
	b := booking{ID: rand.Text(), Stall: stallID, order: o}
	s.writing.Lock()
	defer s.writing.Unlock()
	b.CreatedAt = time.Now().UTC().Format(time.RFC3339Nano)
	err := transact(s.writer, func(tx *sql.Tx) error {
		return b.insert(tx.Stmt(s.countBooking), tx.Stmt(s.insertBooking))
	})
	return b, err
}

// insert saves b, and gives it its sequence number and ticket.
func (b *booking) insert(count, insert *sql.Stmt) error {
	if err := count.QueryRow(b.CreatedAt, b.Stall).Scan(&b.Sequence); err != nil {
		return notFound(err)
	}
	result, err := insert.Exec(b.ID, b.Stall, b.Sequence, b.Reference, b.Customer, b.Day, b.Note, b.CreatedAt)
	if err != nil {
		return err
	}
	b.Ticket, err = result.LastInsertId()
	return err
}

func notFound(err error) error {
	if errors.Is(err, sql.ErrNoRows) {
		return errNotFound
	}
	return err
}

// board returns those of the stalls that exist, in order of their numbers.
func (s *store) board(ids []int64) (board, error) {
	stmt, wanted := s.oneStall, any(ids[0])
	if len(ids) > 1 {
		list, err := json.Marshal(ids)
		if err != nil {
			return board{}, err
		}
		stmt, wanted = s.someStalls, string(list)
	}
	var result board
	err := eachRow(stmt, []any{wanted}, func(rows *sql.Rows) error {
		st, b := stall{Latest: []booking{}}, booking{}
		if err := rows.Scan(&result.LastTicket, &st.ID, &st.Name, &st.Bookings,
			&b.Ticket, &b.ID, &b.Sequence, &b.Reference, &b.Customer, &b.Day, &b.Note, &b.CreatedAt); err != nil {
			return err
		}
		if n := len(result.Stalls); n == 0 || result.Stalls[n-1].ID != st.ID {
			result.Stalls = append(result.Stalls, st)
		}
		if b.Ticket != 0 {
			b.Stall = st.ID
			last := &result.Stalls[len(result.Stalls)-1]
			last.Latest = append(last.Latest, b)
		}
		return nil
	})
	if err == nil && len(result.Stalls) == 0 {
		err = errNotFound
	}
	return result, err
}

func (s *store) permit(id string) (scan []byte, err error) {
	err = s.permitScan.QueryRow(id).Scan(&scan)
	return scan, notFound(err)
}

func queryBookings(stmt *sql.Stmt, args ...any) ([]booking, error) {
	found := []booking{}
	err := eachRow(stmt, args, func(rows *sql.Rows) error {
		var b booking
		err := rows.Scan(&b.ID, &b.Ticket, &b.Stall, &b.Sequence, &b.Reference, &b.Customer, &b.Day, &b.Note, &b.CreatedAt)
		found = append(found, b)
		return err
	})
	return found, err
}

func eachRow(stmt *sql.Stmt, args []any, scan func(*sql.Rows) error) error {
	rows, err := stmt.Query(args...)
	if err != nil {
		return err
	}
	for err == nil && rows.Next() {
		err = scan(rows)
	}
	return errors.Join(err, rows.Err(), rows.Close())
}
