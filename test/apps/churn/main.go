// Churn changes its files in each of the ways that the kernel treats apart, for the checks on stock kernels.
//
//	POST /write  stores through mmap, appends, allocates, punches, zeroes and renames, and answers as /sum does
//	GET /sum     answers with a hash of all its files, which the command `churn sum` prints too
//	POST /hoard  takes memory until it is killed
package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	random "math/rand/v2"
	"net/http"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const fileBytes = 256 << 10

var allocations = []uint32{
	0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE,
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func open(name string, flags int) *os.File {
	file, err := os.OpenFile("/data/"+name, os.O_CREATE|os.O_RDWR|flags, 0o644)
	must(err)
	return file
}

func sum() string {
	hash := sha256.New()
	for _, name := range []string{"mapped", "appended", "holes", "renamed"} {
		data, _ := os.ReadFile("/data/" + name) // one that is missing counts as empty
		_, _ = fmt.Fprint(hash, name, len(data), string(data))
	}
	return fmt.Sprintf("%x\n", hash.Sum(nil)[:8])
}

func main() {
	if os.Args[len(os.Args)-1] == "sum" {
		fmt.Print(sum())
		return
	}
	mapped, appended, holes := open("mapped", 0), open("appended", os.O_APPEND), open("holes", 0)
	must(mapped.Truncate(fileBytes))
	memory, err := unix.Mmap(int(mapped.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(err)
	var mu sync.Mutex
	http.HandleFunc("POST /write", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		noise := bytes.Repeat([]byte(rand.Text()), 200)
		copy(memory[random.N(fileBytes):], noise)
		_, notAppended := appended.Write(noise[:1+random.N(200)])
		_, notWritten := holes.WriteAt(noise, random.Int64N(fileBytes))
		mode := allocations[random.N(len(allocations))]
		must(errors.Join(
			notAppended, notWritten, unix.Fallocate(int(holes.Fd()), mode, random.Int64N(fileBytes), 1+random.Int64N(9000)),
			os.WriteFile("/data/new", noise, 0o644), os.Rename("/data/new", "/data/renamed"),
		))
		_, _ = fmt.Fprint(w, sum())
	})
	http.HandleFunc("GET /sum", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = fmt.Fprint(w, sum())
	})
	http.HandleFunc("POST /hoard", func(http.ResponseWriter, *http.Request) {
		for {
			_, err := unix.Mmap(-1, 0, 16<<20, unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE)
			must(err)
		}
	})
	must(http.ListenAndServe(":8080", nil))
}
