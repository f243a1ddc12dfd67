package main

/*
int sqlite3_config(int option, ...);

static int stop_counting_memory(void) { return sqlite3_config(9, 0); } // SQLITE_CONFIG_MEMSTATUS
*/
import "C"

import _ "github.com/mattn/go-sqlite3"

// SQLite counts its memory under one global lock, on which concurrent requests
// would spend more time than on their queries. Its authors advise turning that off.
func init() { C.stop_counting_memory() }
