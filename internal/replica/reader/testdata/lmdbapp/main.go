// Command lmdbapp keeps one value in LMDB, with its default options: POST /value and GET /value.
package main

/*
#cgo LDFLAGS: -llmdb
#include <lmdb.h>
#include <stdio.h>
#include <string.h>

static MDB_env *env;
static MDB_val key = {1, "k"};

static int start() { return mdb_env_create(&env) || mdb_env_open(env, "/data", 0, 0644); }

static int put(char *text) {
	MDB_txn *txn; MDB_dbi dbi; MDB_val value = {strlen(text) + 1, text};
	return mdb_txn_begin(env, NULL, 0, &txn) || mdb_dbi_open(txn, NULL, 0, &dbi) || mdb_put(txn, dbi, &key, &value, 0) || mdb_txn_commit(txn);
}

static int get(char *text, int size) {
	MDB_txn *txn; MDB_dbi dbi; MDB_val value;
	if (mdb_txn_begin(env, NULL, MDB_RDONLY, &txn) || mdb_dbi_open(txn, NULL, 0, &dbi)) return 1;
	snprintf(text, size, "%s", mdb_get(txn, dbi, &key, &value) ? "none" : (char *)value.mv_data);
	mdb_txn_abort(txn);
	return 0;
}
*/
import "C"

import (
	"io"
	"log"
	"net/http"
)

func must(status C.int) {
	if status != 0 {
		log.Fatal("LMDB failed")
	}
}

func main() {
	must(C.start())
	http.HandleFunc("POST /value", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		must(C.put(C.CString(string(body))))
	})
	http.HandleFunc("GET /value", func(w http.ResponseWriter, _ *http.Request) {
		var text [256]C.char
		must(C.get(&text[0], C.int(len(text))))
		_, _ = io.WriteString(w, C.GoString(&text[0]))
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
