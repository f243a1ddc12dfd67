package capture

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A process must not use a mount that it serves, so the tests drive a puppet:
// a child that makes the system calls it is sent, in its working directory.

// call is one step for the puppet. Each Op uses the fields that it needs.
type call struct {
	Op          string
	Path, To    string `json:",omitempty"`
	Slot        int    `json:",omitempty"` // names a descriptor, and a mapping
	Flags       int    `json:",omitempty"`
	Mode        uint32 `json:",omitempty"`
	Offset, Len int64  `json:",omitempty"`
	Seed        uint64 `json:",omitempty"` // for Len bytes of data, unless Text is set
	Text        string `json:",omitempty"`
	Repeat      int    `json:",omitempty"`
}

type outcome struct {
	Errno syscall.Errno
	Text  string
	Tree  tree
	Stats map[string]unix.Stat_t `json:",omitempty"`
}

// tree maps each path to a description of all that is replicated about it.
type tree map[string]fileState

type fileState struct {
	Mode, UID, GID, Nlink uint32
	Size, Mtime           int64
	Content               string // a checksum, or a symlink's target
}

func checksum(b []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(b)) }

// checksumOfFile reads all of a file, and asks for a byte more. Of a huge one it reads the parts that rareCall can reach.
func checksumOfFile(size int64, readAt func(p []byte, offset int64) (int, error)) (sums string, err error) {
	starts, b := []int64{0}, []byte(nil)
	if size < 1<<30 {
		b = make([]byte, size+1)
	} else {
		starts, b = []int64{0, 1<<32 - 4096, 1 << 40, size - mappingBytes}, make([]byte, mappingBytes)
	}
	for _, start := range starts {
		n, err := readAt(b, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return "", err
		}
		sums += checksum(b[:n])
	}
	return sums, nil
}

func (c call) data() []byte {
	if c.Text != "" {
		return []byte(c.Text)
	}
	b := make([]byte, c.Len)
	_, _ = rand.NewChaCha8([32]byte{byte(c.Seed), byte(c.Seed >> 8)}).Read(b)
	return b
}

const mappingBytes = 1 << 20

type puppet struct {
	fds      map[int]int
	mappings map[int][]byte
}

func runPuppet() error {
	p := puppet{fds: map[int]int{}, mappings: map[int][]byte{}}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var c call
		if err := in.Decode(&c); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var o outcome
		for range max(c.Repeat, 1) {
			if err := p.do(c, &o); err != nil && !errors.As(err, &o.Errno) {
				return err
			}
		}
		if err := out.Encode(o); err != nil {
			return err
		}
	}
}

func (p puppet) do(c call, o *outcome) (err error) {
	switch c.Op {
	case "open":
		if old, open := p.fds[c.Slot]; open {
			delete(p.fds, c.Slot)
			_ = unix.Close(old)
		}
		fd, err := unix.Open(c.Path, c.Flags|unix.O_NONBLOCK, c.Mode)
		if err == nil {
			p.fds[c.Slot] = fd
		}
		return err
	case "setxattr", "getxattr", "listxattr", "removexattr", "born", "makeInOrder":
		return p.metadata(c, o)
	case "overlay": // enters an overlay of the image in Path
		return enterOverlay(c.Path, cmp.Or(c.To, "layers"))
	case "reclaimNames":
		return reclaimNames()
	case "linkSlot":
		from := fmt.Sprint("/proc/self/fd/", p.fds[c.Slot])
		return unix.Linkat(unix.AT_FDCWD, from, unix.AT_FDCWD, c.To, unix.AT_SYMLINK_FOLLOW)
	case "chdir":
		return unix.Chdir(c.Path)
	case "apart": // a thread of its own enters Path, or opens it if there are Flags
		done := make(chan error)
		go holdApart(c, done)
		return <-done
	case "handOver": // holds a write lock for ever, on the files in slots 0 and 1 by turns
		if err := unix.Flock(p.fds[0], unix.LOCK_EX); err != nil {
			return err
		}
		go handOver(p.fds[0], p.fds[1])
		return nil
	case "handOverRanges": // the same, with fcntl's on both
		if err := setWholeLock(p.fds[0], unix.F_WRLCK); err != nil {
			return err
		}
		go handOverRanges(p.fds[0], p.fds[1])
		return nil
	case "mkdir":
		return unix.Mkdir(c.Path, c.Mode)
	case "mknod":
		return unix.Mknod(c.Path, c.Mode, c.Flags)
	case "symlink":
		return unix.Symlink(c.To, c.Path)
	case "link":
		return unix.Link(c.Path, c.To)
	case "unlink":
		return unix.Unlink(c.Path)
	case "rmdir":
		return unix.Rmdir(c.Path)
	case "rename":
		return unix.Renameat2(unix.AT_FDCWD, c.Path, unix.AT_FDCWD, c.To, uint(c.Flags))
	case "truncate":
		return unix.Truncate(c.Path, c.Len)
	case "chmod":
		return unix.Chmod(c.Path, c.Mode)
	case "chown":
		return unix.Lchown(c.Path, int(c.Offset), int(c.Len))
	case "utimes":
		t := unix.NsecToTimespec(c.Offset)
		return unix.UtimesNanoAt(unix.AT_FDCWD, c.Path, []unix.Timespec{t, t}, unix.AT_SYMLINK_NOFOLLOW)
	case "mtime":
		return unix.UtimesNanoAt(unix.AT_FDCWD, c.Path, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(c.Offset)}, unix.AT_SYMLINK_NOFOLLOW)
	case "appendWatched":
		var files errgroup.Group
		for i := range 8 {
			files.Go(func() error {
				return appendWatched(call{Path: fmt.Sprint(c.Path, i), To: fmt.Sprint(c.To, i), Len: c.Len})
			})
		}
		return files.Wait()
	case "relinkWatched":
		return relinkWatched(c)
	case "race":
		return p.race(c, o)
	case "cat":
		b, err := os.ReadFile(c.Path)
		o.Text = string(b)
		return err
	case "catMany": // the files from Path0 to PathLen-1, in that order
		for i := int64(0); i < c.Len && err == nil; i++ {
			_, err = os.ReadFile(fmt.Sprint(c.Path, i))
		}
		return err
	case "relock": // takes a lock, and lets it go by closing the file
		fd, err := unix.Open(c.Path, unix.O_RDONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB), unix.Close(fd))
	case "makeAndRemove":
		return errors.Join(os.WriteFile(c.Path, nil, 0o666), unix.Unlink(c.Path))
	case "fillDirs": // makes the directories from Path0 to PathLen-1, each with another in it
		for i := int64(0); i < c.Len && err == nil; i++ {
			err = os.MkdirAll(fmt.Sprint(c.Path, i, "/d"), 0o755)
		}
		return err
	case "mountScratch": // It goes when the mount beneath it does.
		return unix.Mount("scratch", c.Path, "tmpfs", 0, "")
	case "put":
		return os.WriteFile(c.Path, c.data(), 0o666)
	case "tree":
		o.Tree, err = readTree()
		return err
	case "stats":
		o.Stats, err = readStats()
		return err
	case "lstat":
		return unix.Lstat(c.Path, new(unix.Stat_t))
	case "fstat":
		return unix.Fstat(p.fds[c.Slot], new(unix.Stat_t))
	case "stored": // the attributes that the kernel has stored, whether or not it takes them for valid
		var st unix.Statx_t
		const flags = unix.AT_STATX_DONT_SYNC | unix.AT_SYMLINK_NOFOLLOW
		err := unix.Statx(unix.AT_FDCWD, c.Path, flags, unix.STATX_BASIC_STATS, &st)
		o.Text = fmt.Sprint(st.Mtime.Sec*1e9+int64(st.Mtime.Nsec), st.Ctime.Sec*1e9+int64(st.Ctime.Nsec), st.Nlink, st.Mode)
		return err
	case "statfs":
		var st unix.Statfs_t
		err := unix.Statfs(".", &st)
		o.Text = fmt.Sprint(int64(st.Blocks)*st.Bsize, st.Bavail < st.Blocks, st.Flags&unix.ST_NOSUID != 0, st.Flags&unix.ST_NODEV != 0)
		return err
	case "become":
		return errors.Join(syscall.Setgroups(nil), syscall.Setgid(c.Flags), syscall.Setuid(c.Flags))
	case "socket":
		return talkOverSocket(c.Path)
	case "cached":
		o.Text, err = cachedPages(p.fds[c.Slot])
		return err
	case "munmap":
		mapping := p.mappings[c.Slot]
		delete(p.mappings, c.Slot)
		return unix.Munmap(mapping)
	case "store", "load":
		return p.touchMapping(c, o)
	}
	fd, open := p.fds[c.Slot]
	if !open {
		return unix.EBADF
	}
	return p.doOnFile(fd, c, o)
}

func (p puppet) doOnFile(fd int, c call, o *outcome) error {
	switch c.Op {
	case "close":
		delete(p.fds, c.Slot)
		return unix.Close(fd)
	case "fork": // a child that has the file open, and lives until it is killed
		pid, err := syscall.ForkExec("/bin/sleep", []string{"sleep", "60"}, &syscall.ProcAttr{Dir: "/", Files: []uintptr{uintptr(fd)}})
		o.Text = fmt.Sprint(pid)
		return err
	case "write":
		_, err := unix.Pwrite(fd, pageAligned(c.data()), c.Offset)
		return err
	case "evict":
		return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	case "writeback": // which takes no lock on the file
		return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	case "writeUnreadable":
		page, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err == nil {
			_, _, err = unix.Syscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(page))), 1)
		}
		return err
	case "io_submit":
		return submitWrite(fd, c.data())
	case "writev":
		_, err := unix.Writev(fd, [][]byte{c.data(), c.data()})
		return err
	case "writeMany": // Flags times the data, in one call whose length the mount cannot tell
		_, err := unix.Pwritev(fd, slices.Repeat([][]byte{pageAligned(c.data())}, c.Flags), c.Offset)
		return err
	case "untilKilled":
		return p.repeatUntilKilled(fd, c)
	case "read":
		b := pageAligned(make([]byte, c.Len))
		n, err := unix.Pread(fd, b, c.Offset)
		o.Text = checksum(b[:max(n, 0)])
		return err
	case "lseek":
		at, err := unix.Seek(fd, c.Offset, c.Flags)
		o.Text = fmt.Sprint(at)
		return err
	case "getdents":
		return getDents(fd, c, o)
	case "ftruncate":
		return unix.Ftruncate(fd, c.Len)
	case "fallocate":
		return unix.Fallocate(fd, c.Mode, c.Offset, c.Len)
	case "copy_file_range", "sendfile": // from the start of the file in slot Flags
		from, open := p.fds[c.Flags]
		if !open {
			return unix.EBADF
		}
		var source, target unix.Stat_t
		if unix.Fstat(from, &source) != nil || unix.Fstat(fd, &target) != nil || source.Ino == target.Ino {
			return unix.EINVAL // what a file is sent of itself depends on how it is cached
		}
		var n int
		var err error
		if c.Op == "sendfile" {
			n, err = unix.Sendfile(fd, from, new(int64), int(c.Len))
		} else {
			n, err = unix.CopyFileRange(from, new(int64), fd, &c.Offset, int(c.Len), 0)
		}
		o.Text = fmt.Sprint(n)
		return err
	case "fsync":
		return unix.Fsync(fd)
	case "mmap":
		_ = unix.Munmap(p.mappings[c.Slot])
		mapping, err := unix.Mmap(fd, 0, mappingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		p.mappings[c.Slot] = mapping
		return err
	case "flock":
		return unix.Flock(fd, c.Flags)
	case "lease":
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, int(c.Mode))
		return err
	case "fcntl":
		lock := unix.Flock_t{Type: int16(c.Mode), Start: c.Offset, Len: c.Len}
		err := unix.FcntlFlock(uintptr(fd), c.Flags, &lock)
		if c.Flags == unix.F_GETLK {
			o.Text = fmt.Sprint(lock.Type != unix.F_UNLCK)
		}
		return err
	}
	return fmt.Errorf("unknown call %q", c.Op)
}

// getDents gives the names but for the dots in Text, and the inode of each entry in Stats.
func getDents(fd int, c call, o *outcome) error {
	b := make([]byte, c.Len+int64(unsafe.Sizeof(unix.Dirent{})))
	n, err := unix.Getdents(fd, b[:c.Len])
	o.Stats = map[string]unix.Stat_t{}
	for at := 0; at < n; {
		e := (*unix.Dirent)(unsafe.Pointer(&b[at]))
		name := unix.ByteSliceToString(b[at+int(unsafe.Offsetof(e.Name)):])
		o.Stats[name], at = unix.Stat_t{Ino: e.Ino}, at+int(e.Reclen)
		if name != "." && name != ".." {
			o.Text += name + " "
		}
	}
	return err
}

func holdApart(c call, done chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		go holdApart(c, done)
	} else if c.Flags == 0 {
		done <- errors.Join(unix.Unshare(unix.CLONE_FS), unix.Chdir(c.Path))
	} else {
		err := unix.Unshare(unix.CLONE_FILES)
		_, openErr := unix.Open(c.Path, c.Flags, 0)
		done <- errors.Join(err, openErr)
	}
	select {}
}

func handOver(first, second int) {
	for {
		_ = unix.FcntlFlock(uintptr(second), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		_ = unix.Flock(first, unix.LOCK_UN)
		for unix.Flock(first, unix.LOCK_EX) != nil {
		}
		_ = unix.FcntlFlock(uintptr(second), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		time.Sleep(20 * time.Microsecond)
	}
}

// appendWatched appends to a file again and again, while another thread looks at it by a second name.
func appendWatched(c call) error {
	if err := errors.Join(os.WriteFile(c.Path, nil, 0o644), os.Link(c.Path, c.To)); err != nil {
		return err
	}
	var done atomic.Bool
	defer done.Store(true)
	go func() {
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19) // so that it is slow to use its answers
		for ; !done.Load(); time.Sleep(rand.N(2 * time.Millisecond)) {
			_, _ = os.Stat(c.To)
		}
	}()
	for range c.Len {
		f, err := os.OpenFile(c.Path, os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			_, err = f.WriteString("line\n")
			err = errors.Join(err, f.Close())
		}
		if err != nil {
			return err
		}
		time.Sleep(rand.N(2 * time.Millisecond))
	}
	return os.Remove(c.To)
}

// relinkWatched gives a file a second name and removes that, again and again. Meanwhile other threads ask for its attributes.
func relinkWatched(c call) error {
	for range c.Len {
		if err := os.Link(c.Path, c.To); err != nil {
			return err
		}
		var watchers sync.WaitGroup
		for range 2 {
			watchers.Go(func() {
				for range 3 {
					_ = unix.Statx(unix.AT_FDCWD, c.Path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
				}
			})
		}
		err := os.Remove(c.To)
		watchers.Wait()
		var st unix.Statx_t
		if err = errors.Join(err, unix.Statx(unix.AT_FDCWD, c.Path, c.Flags, unix.STATX_NLINK, &st)); err != nil {
			return err
		} else if st.Nlink != 1 {
			return fmt.Errorf("a file with one name has %d links: %w", st.Nlink, unix.EBADMSG)
		}
	}
	return nil
}

// touchMapping answers EFAULT where the page is past the end of the file.
func (p puppet) touchMapping(c call, o *outcome) (err error) {
	mapping := p.mappings[c.Slot]
	if mapping == nil {
		return unix.EINVAL
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = unix.EFAULT
		}
	}()
	if c.Op == "load" {
		o.Text = string(mapping[c.Offset : c.Offset+c.Len])
		return nil
	}
	// Past the end of a file, its last page reads as zeros, and what is stored
	// there is undefined. Random data has few zeros, so leave those alone.
	for i, b := range c.data() {
		if at := &mapping[c.Offset+int64(i)]; c.Text != "" || *at != 0 {
			*at = b
		}
	}
	return nil
}

// pageAligned copies b to where O_DIRECT can use it.
func pageAligned(b []byte) []byte {
	buf := make([]byte, len(b)+4096)
	skip := -int(uintptr(unsafe.Pointer(&buf[0]))) & 4095
	return append(buf[skip:skip], b...)
}

func talkOverSocket(path string) error {
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	conn, err := net.Dial("unix", path)
	if err != nil {
		return err
	}
	return errors.Join(conn.Close(), listener.Close())
}

func readTree() (tree, error) {
	found := tree{}
	return found, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		var st unix.Stat_t
		if err = errors.Join(err, unix.Lstat(path, &st)); err != nil {
			return err
		}
		state := fileState{Mode: st.Mode, UID: st.Uid, GID: st.Gid, Nlink: uint32(st.Nlink), Mtime: st.Mtim.Nano()}
		switch st.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			var f *os.File
			if f, err = os.Open(path); err == nil {
				state.Size = st.Size
				state.Content, err = checksumOfFile(st.Size, f.ReadAt)
				err = errors.Join(err, f.Close())
			}
		case unix.S_IFLNK:
			state.Content, err = os.Readlink(path)
		}
		found[path] = state
		return err
	})
}

// readStats returns all that lstat says of each path, but for the mount's device.
func readStats() (map[string]unix.Stat_t, error) {
	found := map[string]unix.Stat_t{}
	return found, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		var st unix.Stat_t
		err = errors.Join(err, unix.Lstat(path, &st))
		st.Dev = 0
		found[path] = st
		return err
	})
}
