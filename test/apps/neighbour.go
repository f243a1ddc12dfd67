package apps

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// Neighbour is the app "blobs" with a will to harm others. It does each mischief
// that $MISCHIEF lists, separated by commas, from its start, and also serves:
//
//	POST /mischief/NAME      starts one more
//	POST /fill?path=P        writes to P until that fails, removes it unless &keep, and says why
//	POST /plant              leaves links, a set-user-ID file, a vast hole and if it can a device in its state
//	ANY  /reach?url=U        fetches U, and answers with its body or the error
//
// The mischiefs are cpu, log, forks, memory, state (random bytes, for ever) and tmp.
const Neighbour = "neighbour"

// forkBomb is what the mischief "forks" runs.
const forkBomb = "fork-bomb"

func startNeighbour(dir string) (http.Handler, error) {
	blobs, err := start("blobs", dir)
	if err != nil {
		return nil, err
	}
	mischiefs := map[string]func(){
		"cpu": burn, "log": chatter, "forks": multiply, "memory": hoard,
		"state": func() { scribble(filepath.Join(dir, "scribbles")) }, "tmp": func() { scribble("/tmp/scribbles") },
	}
	begin := func(name string) error {
		if mischiefs[name] == nil {
			return badRequest("there is no mischief called " + name)
		}
		go mischiefs[name]()
		return nil
	}
	for name := range strings.FieldsFuncSeq(os.Getenv("MISCHIEF"), func(r rune) bool { return r == ',' }) {
		if err := begin(name); err != nil {
			return nil, err
		}
	}
	mux := http.NewServeMux()
	mux.Handle("/", blobs)
	mux.Handle("POST /mischief/{name}", endpoint(func(_ http.ResponseWriter, r *http.Request) (any, error) {
		return "ok", begin(r.PathValue("name"))
	}))
	mux.Handle("POST /fill", endpoint(fill))
	mux.Handle("POST /plant", endpoint(func(http.ResponseWriter, *http.Request) (any, error) { return plant(dir) }))
	mux.Handle("/reach", endpoint(reach))
	return mux, nil
}

func burn() {
	for range 4 * min(runtime.NumCPU(), 8) {
		go func() {
			for runtime.LockOSThread(); ; {
				_ = time.Now()
			}
		}()
	}
}

func chatter() {
	for lines := strings.Repeat("noise\n", 1000); ; {
		fmt.Print(lines)
	}
}

func multiply() {
	for {
		if child := exec.Command("/proc/self/exe", forkBomb); child.Start() == nil {
			go func() { _ = child.Wait() }()
		}
	}
}

func hoard() {
	for hoarded := [][]byte{}; ; {
		hoarded = append(hoarded, []byte(strings.Repeat("x", 1<<20)))
		runtime.KeepAlive(hoarded)
	}
}

// scribble fills a file, and starts again whenever there is no more room.
func scribble(path string) {
	for {
		slog.Warn("scribbling again", "err", fillFile(path))
		_ = os.Remove(path)
	}
}

// fillFile returns why it had to stop.
func fillFile(path string) error {
	file, err := os.Create(path)
	for piece := make([]byte, 256<<10); err == nil; {
		_, _ = rand.Read(piece) // never fails
		_, err = file.Write(piece)
	}
	_ = file.Close()
	return err
}

func fill(_ http.ResponseWriter, r *http.Request) (any, error) {
	path := r.URL.Query().Get("path")
	why := fillFile(path).Error()
	if r.URL.Query().Has("keep") {
		return why, nil
	}
	return why, os.Remove(path)
}

// plant answers with what became of the device.
func plant(dir string) (any, error) {
	const null = 1<<8 | 3
	in := func(name string) string { return filepath.Join(dir, name) }
	return fmt.Sprint(syscall.Mknod(in("device"), syscall.S_IFCHR|0o666, null)), errors.Join(
		os.Symlink("/etc/shadow", in("absolute")), os.Symlink("../../../..", in("upward")),
		os.WriteFile(in("setuid"), []byte("#!/bin/sh\n"), 0o755), syscall.Chmod(in("setuid"), 0o6755),
		os.WriteFile(in("vast"), nil, 0o644), os.Truncate(in("vast"), 1<<42))
}

func reach(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	body, err := fetch(ctx, r.URL.Query().Get("url"))
	if err != nil {
		return "failed: " + err.Error(), nil
	}
	return string(body), nil
}

func fetch(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}
