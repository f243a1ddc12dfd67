// Command register keeps the bodies of its POSTs as numbered rows, and lists them for any other request.
// It uses the PostgreSQL at $DATABASE_URL, or else SQLite in /data.
// A POST with the header Linger goes on for that long after its row has been stored.
package main

import (
	"database/sql"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"time"

	_ "github.com/lib/pq"
	_ "github.com/mattn/go-sqlite3"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	driver, source, serial := "sqlite3", "/data/register.db?_journal_mode=WAL", "INTEGER"
	if url := os.Getenv("DATABASE_URL"); url != "" {
		driver, source, serial = "postgres", url, "BIGSERIAL"
	}
	db := must(sql.Open(driver, source))
	db.SetMaxOpenConns(2)
	must(db.Exec(`CREATE TABLE IF NOT EXISTS entries (number ` + serial + ` PRIMARY KEY, body TEXT)`))
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Build", os.Getenv("BUILD"))
		var number int
		body := string(must(io.ReadAll(r.Body)))
		if r.Method == http.MethodPost {
			must(0, db.QueryRow(`INSERT INTO entries (body) VALUES ($1) RETURNING number`, body).Scan(&number))
			if linger, err := time.ParseDuration(r.Header.Get("Linger")); err == nil {
				time.Sleep(linger)
			}
			fmt.Fprint(w, number)
			return
		}
		rows := must(db.Query(`SELECT number, body FROM entries ORDER BY number`))
		for rows.Next() {
			must(0, rows.Scan(&number, &body))
			fmt.Fprintln(w, number, body)
		}
		must(0, rows.Err())
	})))
}
