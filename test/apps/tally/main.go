// Command tally counts its POSTs in SQLite, and answers any request with the count. It has no cache.
//
// It has one connection, on which its start-up leaves a query unfinished, as Python's fetchone does.
// That keeps a read transaction open, which sees that connection's own writes and nobody else's.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"net/http"
	"sync"

	_ "github.com/mattn/go-sqlite3"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	conn := must(must(sql.Open("sqlite3", "/data/tally.db?_journal_mode=WAL")).Conn(ctx))
	must(conn.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS posts (n)`))
	unfinished := must(conn.QueryContext(ctx, `SELECT name FROM sqlite_master`))
	must(unfinished.Next(), unfinished.Err())
	var mu sync.Mutex
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPost {
			must(conn.ExecContext(ctx, `INSERT INTO posts VALUES (1)`))
		}
		var count int
		must(count, conn.QueryRowContext(ctx, `SELECT count(*) FROM posts`).Scan(&count))
		fmt.Fprint(w, count)
	})))
}
