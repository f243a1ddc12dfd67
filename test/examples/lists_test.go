//go:build examples

package examples_test

import (
	"bufio"
	"database/sql"
	"fmt"
	"net"
	"strconv"
	"strings"

	_ "github.com/lib/pq"
)

const (
	listCount = 4
	// tailEntries is how many of a list's last entries a reader asks for. It is even, so that no pair is split.
	tailEntries = 32
)

// tail is the end of a list, as one reply has shown it.
type tail struct {
	length int
	values []int
}

// lists is one client's connection to a database that keeps lists of numbers. After an error it is only closed.
type lists interface {
	// push appends the value twice, by two statements of one transaction, and returns the list's new length.
	push(list, value int) (length int, err error)
	// read returns up to count entries.
	read(list, count int) (tail, error)
	Close() error
}

var postgresTables = fmt.Sprintf(`psql -c 'create table heads as select generate_series(0, %d) list, 0 length;
	create table entries (list int, place int, value int, primary key (list, place))'`, listCount-1)

type postgresLists struct{ *sql.DB }

func dialPostgres(address string) (lists, error) {
	db, err := sql.Open("postgres", "postgres://postgres:example@"+address+"/postgres?sslmode=disable")
	return postgresLists{db}, err
}

func (p postgresLists) push(list, value int) (length int, err error) {
	tx, err := p.Begin()
	if err != nil {
		return 0, err
	}
	defer func() { _ = tx.Rollback() }() // which does nothing after a commit
	statement := fmt.Sprintf(`with head as (update heads set length = length + 1 where list = %d returning *)
		insert into entries select list, length, %d from head returning place`, list, value)
	for range 2 {
		if err := tx.QueryRow(statement).Scan(&length); err != nil {
			return 0, err
		}
	}
	return length, tx.Commit()
}

func (p postgresLists) read(list, count int) (seen tail, err error) {
	var values string
	err = p.QueryRow(fmt.Sprintf(`select coalesce(max(place), 0), coalesce(string_agg(value::text, ' ' order by place), '')
		from (select * from entries where list = %d order by place desc limit %d) t`, list, count)).
		Scan(&seen.length, &values)
	for text := range strings.FieldsSeq(values) {
		value, _ := strconv.Atoi(text) // The column is of integers.
		seen.values = append(seen.values, value)
	}
	return seen, err
}

// redisLists keeps its first error, after which all that it reads is zero.
type redisLists struct {
	net.Conn
	replies *bufio.Reader
	err     error
}

func dialRedis(address string) (lists, error) {
	conn, err := net.Dial("tcp", address)
	return &redisLists{Conn: conn, replies: bufio.NewReader(conn)}, err
}

// line reads a line that must have that prefix, and returns the number that follows, if any.
func (r *redisLists) line(prefix string) (number int) {
	var text string
	if r.err == nil {
		text, r.err = r.replies.ReadString('\n')
	}
	if rest, found := strings.CutPrefix(strings.TrimSpace(text), prefix); r.err == nil && !found {
		r.err = fmt.Errorf("got %q in place of %q", text, prefix)
	} else if r.err == nil && rest != "" {
		number, r.err = strconv.Atoi(rest)
	}
	return number
}

// transact sends two commands, and reads as far as their replies.
func (r *redisLists) transact(first, second string) {
	_, r.err = fmt.Fprintf(r, "MULTI\r\n%s\r\n%s\r\nEXEC\r\n", first, second)
	for _, prefix := range []string{"+OK", "+QUEUED", "+QUEUED", "*2"} {
		r.line(prefix)
	}
}

func (r *redisLists) push(list, value int) (int, error) {
	command := fmt.Sprintf("RPUSH %d %d", list, value)
	r.transact(command, command)
	r.line(":")
	length := r.line(":")
	return length, r.err
}

func (r *redisLists) read(list, count int) (tail, error) {
	r.transact(fmt.Sprint("LLEN ", list), fmt.Sprintf("LRANGE %d -%d -1", list, count))
	seen := tail{length: r.line(":")}
	for range r.line("*") {
		r.line("$")
		seen.values = append(seen.values, r.line(""))
	}
	return seen, r.err
}
