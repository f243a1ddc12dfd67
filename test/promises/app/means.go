package main

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// means are the ways in which stores add to a file. Each leaves it as it was, or one entry longer.
var means = []func(log string, end int64, entry []byte){
	func(log string, _ int64, entry []byte) {
		with(log, os.O_WRONLY|os.O_APPEND, func(f *os.File) { must(f.Write(entry)) })
	},
	func(log string, end int64, entry []byte) {
		with(log, os.O_WRONLY|os.O_SYNC, func(f *os.File) { must(f.WriteAt(entry, end)) })
	},
	func(log string, end int64, entry []byte) { // into room that was made first
		with(log, os.O_WRONLY, func(f *os.File) {
			check(syscall.Fallocate(int(f.Fd()), 0, end, int64(len(entry))))
			must(f.WriteAt(entry, end))
		})
	},
	func(log string, end int64, entry []byte) { // through a mapping that outlives its descriptor, and is never synced
		var mapped []byte
		with(log, os.O_RDWR, func(f *os.File) {
			check(f.Truncate(end + int64(len(entry))))
			mapped = must(syscall.Mmap(int(f.Fd()), 0, int(end)+len(entry), syscall.PROT_WRITE, syscall.MAP_SHARED))
		})
		copy(mapped[end:], entry)
		check(syscall.Munmap(mapped))
	},
	staged(func(to, from *os.File, _ int) { must(io.Copy(to, from)) }), // by copy_file_range
	staged(func(to, from *os.File, n int) { must(syscall.Sendfile(int(to.Fd()), int(from.Fd()), nil, n)) }),
	func(log string, end int64, entry []byte) { // by splice
		r, w, err := os.Pipe()
		check(err)
		defer r.Close()
		must(w.Write(entry))
		check(w.Close())
		with(log, os.O_WRONLY, func(f *os.File) { must(syscall.Splice(int(r.Fd()), nil, int(f.Fd()), &end, len(entry), 0)) })
	},
	func(log string, end int64, entry []byte) { // through a second name, which is gone by then
		_ = os.Remove(log + ".alias")
		check(os.Link(log, log+".alias"))
		with(log+".alias", os.O_WRONLY, func(f *os.File) {
			check(os.Remove(f.Name()))
			must(f.WriteAt(entry, end))
		})
	},
	func(log string, _ int64, entry []byte) { // in another process
		child := exec.Command(os.Args[0], "append", log)
		child.Stdin = bytes.NewReader(entry)
		check(child.Run())
	},
	func(log string, _ int64, entry []byte) { // by replacing the whole file, from another directory
		check(os.MkdirAll(log+".work", 0o755))
		check(os.WriteFile(log+".work/new", append(must(os.ReadFile(log)), entry...), 0o644))
		check(os.Rename(log+".work/new", log))
		check(os.Remove(log + ".work"))
	},
}

func with(path string, flag int, use func(*os.File)) {
	f := must(os.OpenFile(path, flag, 0o644))
	use(f)
	check(f.Close())
}

// staged writes the entry to a file that has no name, and has the kernel copy it from there.
func staged(transfer func(to, from *os.File, n int)) func(string, int64, []byte) {
	return func(log string, end int64, entry []byte) {
		with(log+".staged", os.O_RDWR|os.O_CREATE|os.O_TRUNC, func(from *os.File) {
			check(os.Remove(from.Name()))
			must(from.WriteAt(entry, 0))
			with(log, os.O_WRONLY, func(to *os.File) {
				must(to.Seek(end, io.SeekStart))
				transfer(to, from, len(entry))
			})
		})
	}
}
