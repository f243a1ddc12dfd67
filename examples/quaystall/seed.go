package main

import (
	cryptorand "crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	scanBytes      = 4040 // fills a page
	seedBatch      = 50_000
	seedCacheKiB   = 1 << 20 // holds the indexes of a large market
	seededRowBytes = 4400    // a booking, its index entries and its permit
)

// seed adds past bookings, each with a scanned permit of random bytes, until
// the database has the given size.
func seed(dir string, sizeBytes int64, progress io.Writer) error {
	s, err := openStore(settings{dir: dir, journal: "truncate", synchronous: "normal"})
	if err != nil {
		return err
	}
	return errors.Join(s.fill(sizeBytes, progress), s.close())
}

func (s *store) fill(sizeBytes int64, progress io.Writer) error {
	if _, err := s.writer.Exec(fmt.Sprintf(`PRAGMA cache_size = -%d`, seedCacheKiB)); err != nil {
		return err
	}
	for {
		var size int64
		if err := s.writer.QueryRow(`SELECT page_count * page_size FROM pragma_page_count, pragma_page_size`).Scan(&size); err != nil {
			return err
		}
		_, _ = fmt.Fprintf(progress, "\r%d of %d MiB", size>>20, sizeBytes>>20)
		if size >= sizeBytes {
			break
		}
		count := min(seedBatch, (sizeBytes-size)/seededRowBytes+1)
		if err := transact(s.writer, func(tx *sql.Tx) error { return s.addPastBookings(tx, count) }); err != nil {
			return err
		}
	}
	_, _ = fmt.Fprintln(progress)
	// Leave the database as serve expects it, so that its first start changes nothing.
	_, err := s.writer.Exec(`PRAGMA journal_mode = WAL`)
	return err
}

func (s *store) addPastBookings(tx *sql.Tx, count int64) error {
	insertPermit, err := tx.Prepare(`INSERT INTO permits (ticket, scan) VALUES (?, ?)`)
	if err != nil {
		return err
	}
	countBooking, insertBooking := tx.Stmt(s.countBooking), tx.Stmt(s.insertBooking)
	var key [32]byte
	_, _ = cryptorand.Read(key[:]) // never fails
	noise, scan := rand.NewChaCha8(key), make([]byte, scanBytes)
	for range count {
		when := time.Now().UTC().Add(-rand.N(5 * 365 * 24 * time.Hour))
		b := booking{
			ID: cryptorand.Text(), Stall: 1 + rand.Int64N(stallCount), CreatedAt: when.Format(time.RFC3339Nano),
			order: order{
				Reference: fmt.Sprintf("%016x", rand.Uint64()),
				Customer:  fmt.Sprintf("trader-%d", rand.IntN(1_000_000)),
				Day:       when.Format(time.DateOnly),
			},
		}
		if err := b.insert(countBooking, insertBooking); err != nil {
			return err
		}
		_, _ = noise.Read(scan) // never fails
		if _, err := insertPermit.Exec(b.Ticket, scan); err != nil {
			return err
		}
	}
	return nil
}

func parseSize(text string) (int64, error) {
	for unit, bytes := range map[string]float64{"MiB": 1 << 20, "GiB": 1 << 30, "MB": 1e6, "GB": 1e9} {
		if digits, ok := strings.CutSuffix(text, unit); ok {
			if n, err := strconv.ParseFloat(digits, 64); err == nil && n > 0 {
				return int64(n * bytes), nil
			}
		}
	}
	return 0, fmt.Errorf("size %q should look like 500MiB or 8GiB", text)
}
