// Command sqlapp lets a test do anything to an SQLite database over HTTP.
//
//	POST /sql       runs the body on the one connection that writes
//	GET  /sql?q=    returns a query's single value, using a pool
//	GET  /pin       leaves a read transaction open
//	GET  /stall     prints "stalled", and waits in a read transaction until /resume
//	GET  /sleep?for= answers after that long
//	POST /file      replaces a file by rename
//	GET  /file      reads that file, through a descriptor that it never closes
//	POST /flock     shares the lock that START_LOCK asks for, until POST /unflock
//	GET  /call/ID?by=&waits=  calls out by tcp or udp, as START_CALL has it do at its start
//	GET  /break     makes this and every later request fail with 502
//	GET  /exit      ends the process
//
// The environment's JOURNAL is the journal mode; its SETUP is run on each new connection, and START once.
// With LISTEN, it also listens on that Unix socket.
// With REOPEN, each request has a connection of its own.
// With START_LOCK, a process does not start until it has had a file to itself for a moment.
package main

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mattn/go-sqlite3"
)

func open(connections int) *sql.DB {
	idle, options := connections, "_busy_timeout=100"
	if os.Getenv("REOPEN") != "" { // A connection that opens waits for one that closes.
		idle, options = 0, "_busy_timeout=20000"
	}
	db, err := sql.Open("app", "file:/data/app.db?"+options+"&_synchronous=off&_journal_mode="+os.Getenv("JOURNAL"))
	if err != nil {
		log.Fatal(err)
	}
	db.SetMaxOpenConns(connections)
	db.SetMaxIdleConns(idle)
	return db
}

func handle(pattern string, serve func(r *http.Request, body []byte) (string, error)) {
	http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		answer, err := serve(r, body)
		if err != nil {
			answer = "error: " + err.Error()
		}
		_, _ = io.WriteString(w, answer)
	})
}

func lockAtStart() {
	file, err := os.OpenFile("/data/lock", os.O_CREATE, 0o644)
	flock := func(how int) error { return syscall.Flock(int(file.Fd()), how) }
	if err := errors.Join(err, flock(syscall.LOCK_EX), flock(syscall.LOCK_UN)); err != nil {
		log.Fatal(err)
	}
	handle("POST /flock", func(*http.Request, []byte) (string, error) { return "", flock(syscall.LOCK_SH) })
	handle("POST /unflock", func(*http.Request, []byte) (string, error) { return "", flock(syscall.LOCK_UN) })
}

// call sends a byte to the resolver by UDP, or by TCP to an address that is kept for documentation.
func call(network string, waits bool) error {
	conn, err := net.Dial(network, map[string]string{"udp": "127.0.0.53:53", "tcp": "203.0.113.1:80"}[network])
	if err != nil {
		return err
	}
	if _, err = conn.Write([]byte{0}); err == nil && waits {
		_, err = conn.Read([]byte{0})
	}
	return errors.Join(err, conn.Close())
}

func main() {
	sql.Register("app", &sqlite3.SQLiteDriver{ConnectHook: func(c *sqlite3.SQLiteConn) error {
		_, err := c.Exec(os.Getenv("SETUP")+";SELECT 1", nil)
		return err
	}})
	writer, readers := open(1), open(4)
	if _, err := writer.Exec("CREATE TABLE IF NOT EXISTS t (k INTEGER PRIMARY KEY, v INTEGER, pad BLOB);" + os.Getenv("START")); err != nil {
		log.Fatal(err)
	}
	begin := func() (*sql.Tx, string, error) {
		var count string
		tx, err := readers.Begin()
		if err == nil {
			err = tx.QueryRow("SELECT count(*) FROM t").Scan(&count)
		}
		return tx, count, err
	}
	if os.Getenv("START_LOCK") != "" {
		lockAtStart()
	}
	resumed := make(chan struct{})
	kept := sync.OnceValues(func() (*os.File, error) { return os.Open("/data/file") })

	handle("POST /sql", func(_ *http.Request, body []byte) (string, error) {
		_, err := writer.Exec(string(body))
		return "", err
	})
	handle("GET /sql", func(r *http.Request, _ []byte) (value string, err error) {
		err = readers.QueryRow(r.FormValue("q")).Scan(&value)
		return value, err
	})
	handle("GET /pin", func(*http.Request, []byte) (string, error) {
		_, count, err := begin()
		return count, err
	})
	handle("GET /stall", func(*http.Request, []byte) (string, error) {
		tx, count, err := begin()
		if err != nil {
			return "", err
		}
		fmt.Println("stalled")
		<-resumed
		return count, tx.Rollback()
	})
	handle("GET /sleep", func(r *http.Request, _ []byte) (string, error) {
		duration, err := time.ParseDuration(r.FormValue("for"))
		time.Sleep(duration)
		return "", err
	})
	handle("GET /resume", func(*http.Request, []byte) (string, error) {
		close(resumed)
		return "", nil
	})
	handle("POST /file", func(_ *http.Request, body []byte) (string, error) {
		return "", errors.Join(os.WriteFile("/data/next", body, 0o644), os.Rename("/data/next", "/data/file"))
	})
	handle("GET /file", func(*http.Request, []byte) (string, error) {
		f, err := kept()
		if err != nil {
			return "", err
		}
		b, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
		return string(b), err
	})
	handle("GET /call/{id}", func(r *http.Request, _ []byte) (string, error) {
		return "", call(r.FormValue("by"), r.FormValue("waits") != "")
	})
	if by := os.Getenv("START_CALL"); by != "" {
		log.Print(call(by, true))
	}
	handle("GET /exit", func(*http.Request, []byte) (string, error) {
		os.Exit(1)
		return "", nil
	})
	if path := os.Getenv("LISTEN"); path != "" {
		_ = os.Remove(path)
		if _, err := net.Listen("unix", path); err != nil {
			log.Fatal(err)
		}
	}
	var broken atomic.Bool
	front := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		broken.CompareAndSwap(false, r.URL.Path == "/break")
		if broken.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		http.DefaultServeMux.ServeHTTP(w, r)
	})
	log.Fatal((&http.Server{Addr: ":8080", Handler: front, ReadHeaderTimeout: time.Minute}).ListenAndServe())
}
