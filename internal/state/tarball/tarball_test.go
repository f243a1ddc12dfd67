package tarball

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// must is for calls that fail only if the code is broken.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
}

func newView(o volume.Options) *volume.View {
	return must(must(volume.Create(crashdisk.New(1), "volume", o)).Head())
}

const sparseBytes = 1 << 40

// sampleDir makes one of everything.
func sampleDir(t testing.TB) string {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	check(
		os.MkdirAll(in("a/b/"+strings.Repeat("long", 60)), 0o750),
		os.WriteFile(in("a/b/text"), []byte("some text"), 0o640),
		os.WriteFile(in("a/not \xff UTF-8"), nil, 0o600),
		os.WriteFile(in("zeros"), slices.Concat([]byte{1}, make([]byte, 3*bufferBytes), []byte{2}), 0o600),
		os.Link(in("a/b/text"), in("hard")),
		os.Symlink("/etc/passwd", in("a/outside")),
		os.Lchown(in("a/outside"), 5, 6),
		unix.Mkfifo(in("pipe"), 0o620),
		os.Chown(in("a/b/text"), 1000, 3_000_000),
		unix.Chmod(in("a/b/text"), 0o6750),
		unix.Chmod(in("a/b"), 0o3550),
		os.Chown(dir, 70, 71),
		unix.Chmod(dir, 0o710),
	)
	sparse := must(os.Create(in("sparse")))
	must(sparse.WriteAt([]byte("middle"), sparseBytes/2))
	must(sparse.WriteAt([]byte("start"), 0))
	check(sparse.Truncate(sparseBytes), sparse.Close())
	return dir
}

// describeDir lists all that an archive promises to keep.
func describeDir(dir string) map[string]string {
	list := map[string]string{}
	check(filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		check(err)
		stat := info.Sys().(*syscall.Stat_t)
		text := fmt.Sprintf("%o %d:%d links=%d mtime=%v", stat.Mode, stat.Uid, stat.Gid, stat.Nlink, stat.Mtim)
		if info.Mode().IsRegular() {
			file := must(os.Open(name))
			for _, offset := range []int64{0, sparseBytes / 2} {
				data := must(io.ReadAll(io.NewSectionReader(file, offset, 1<<20)))
				text += fmt.Sprintf(" %d %x", stat.Size, sha256.Sum256(data))
			}
			check(file.Close())
		} else if target, err := os.Readlink(name); err == nil {
			text += " " + target
		}
		list[strings.TrimPrefix(name, dir)] = text
		return nil
	}))
	return list
}

func TestRoundTrip(t *testing.T) {
	from, to, view := sampleDir(t), filepath.Join(t.TempDir(), "new"), newView(volume.Options{})
	var packed, exported bytes.Buffer
	check(PackDir(t.Context(), from, &packed))
	if estimate, got := must(DirBytes(from)), int64(packed.Len()); got < estimate*95/100 || got > estimate*105/100 {
		t.Errorf("packed %d bytes, against an estimate of %d", got, estimate)
	}
	check(Import(t.Context(), view, &packed, Options{Now: 1}))
	check(Export(t.Context(), view, volume.RootInode, &exported))
	check(UnpackDir(t.Context(), &exported, to))

	// All comes back but a file's set-ID bits.
	check(unix.Chmod(filepath.Join(from, "hard"), 0o750))
	if got, want := describeDir(to), describeDir(from); !maps.Equal(got, want) {
		t.Errorf("got\n%v\nwant\n%v", got, want)
	}
	for _, name := range []string{"sparse", "zeros"} {
		onDisk := must(os.Stat(filepath.Join(to, name))).Sys().(*syscall.Stat_t).Blocks * 512
		if blocks := must(view.Lookup(volume.RootInode, name)).Blocks; blocks != 2 || onDisk > bufferBytes {
			t.Errorf("%s takes %d blocks in the volume and %d bytes on disk", name, blocks, onDisk)
		}
	}
}

// The first file has so few holes that they travel as zeros, and the second more runs than one record lists.
func TestReservedRoomIsCarriedAndNoMore(t *testing.T) {
	roomy := volume.Options{QuotaBytes: 1 << 30}
	from, to := newView(roomy), newView(roomy)
	for name, runs := range map[string]int64{"few": 3, "many": maxListedRuns + 3} {
		file := must(from.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1)).Inode
		for i := range runs {
			must(from.WriteAt(file, []byte{0, 0, 1}, (4*i+2)*volume.BlockSize-2, 1))
		}
	}
	var first, second bytes.Buffer
	check(Export(t.Context(), from, volume.RootInode, &first), Import(t.Context(), to, bytes.NewReader(first.Bytes()), Options{}))
	check(Export(t.Context(), to, volume.RootInode, &second))
	if got, want := to.ReservedBytes(), int64(maxListedRuns+6)*volume.BlockSize; got != want || !bytes.Equal(first.Bytes(), second.Bytes()) {
		t.Errorf("%d bytes of %d are reserved, or others", got, want)
	}
	for _, list := range []string{"0", "0 2", "-1 1", "0 0", "0 1 0 1", "x 1", "9223372036854775807 1"} {
		if err := Import(t.Context(), newView(roomy), bytes.NewReader(stream(withRecord(file("f"), reservedRecord, list))), Options{}); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}

func stream(headers ...tar.Header) []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for _, h := range headers {
		check(w.WriteHeader(&h))
		must(w.Write(bytes.Repeat([]byte{'x'}, int(h.Size))))
	}
	check(w.Close())
	return b.Bytes()
}

func file(name string) tar.Header { return tar.Header{Name: name, Size: 3, Mode: 0o777} }

func link(kind byte, name, target string) tar.Header {
	return tar.Header{Typeflag: kind, Name: name, Linkname: target}
}

func withRecord(h tar.Header, key, value string) tar.Header {
	h.PAXRecords = map[string]string{key: value}
	return h
}

func hostileStreams(outside string) map[string][]byte {
	whole := stream(file("a"), file("b"))
	return map[string][]byte{
		"dot dot":                  stream(file("../secret")),
		"hidden dot dot":           stream(file("a/../../secret")),
		"unknown number":           stream(file("../1/secret")),
		"dot dot after a number":   stream(file("../0/../secret")),
		"number through a link":    stream(link(tar.TypeSymlink, "l", outside), file("../0/l/new")),
		"absolute":                 stream(file(outside + "/secret")),
		"file through a link":      stream(link(tar.TypeSymlink, "l", outside), file("l/new")),
		"file over a link":         stream(link(tar.TypeSymlink, "l", outside+"/secret"), file("l")),
		"directory over a link":    stream(link(tar.TypeSymlink, "l", ".."), tar.Header{Name: "l/", Mode: 0o777}),
		"hard link outside":        stream(link(tar.TypeLink, "h", "../secret")),
		"hard link through a link": stream(link(tar.TypeSymlink, "l", ".."), link(tar.TypeLink, "h", "l/secret")),
		"file as the root":         stream(file(".")),
		"the same file twice":      stream(file("a"), file("a")),
		"device":                   stream(tar.Header{Typeflag: tar.TypeBlock, Name: "sda"}),
		"data with no file":        stream(withRecord(file("a"), offsetRecord, "0")),
		"data past the end":        stream(file("a"), withRecord(file("a"), offsetRecord, "1")),
		"negative size":            stream(withRecord(file("a"), sizeRecord, "-1")),
		"cut inside a file":        whole[:513],
		"cut between files":        whole[:1024],
		"endless zeros":            endlessZeros(),
		"nothing":                  nil,
	}
}

func TestHostileStreamsAreRefused(t *testing.T) {
	outside := t.TempDir()
	target := filepath.Join(outside, "target")
	check(os.WriteFile(filepath.Join(outside, "secret"), []byte("secret"), 0o600))
	want := describeDir(filepath.Join(outside, "secret"))
	for name, data := range hostileStreams(outside) {
		if Import(t.Context(), newView(volume.Options{}), bytes.NewReader(data), Options{}) == nil {
			t.Errorf("%s: Import accepted it", name)
		}
		if UnpackDir(t.Context(), bytes.NewReader(data), target) == nil {
			t.Errorf("%s: UnpackDir accepted it", name)
		}
		if len(must(os.ReadDir(outside))) != 2 || !maps.Equal(describeDir(filepath.Join(outside, "secret")), want) {
			t.Fatalf("%s: it reached outside", name)
		}
		check(os.RemoveAll(target))
	}
}

func TestImportMakesParentsAndSkipsScratch(t *testing.T) {
	view := newView(volume.Options{})
	data := stream(file("./logs/today"), tar.Header{Name: "logs/", Mode: 0o700}, file("logs2/deep/file"))
	check(Import(t.Context(), view, bytes.NewReader(data), Options{Skip: []string{"logs/"}}))
	var exported bytes.Buffer
	check(Export(t.Context(), view, volume.RootInode, &exported))
	var got []string
	for in := tar.NewReader(&exported); ; {
		h, err := in.Next()
		if err != nil {
			break
		}
		got = append(got, fmt.Sprintf("%s %o", h.Name, h.Mode))
	}
	if want := []string{"./ 755", "logs/ 700", "logs2/ 755", "logs2/deep/ 755", "logs2/deep/file 777"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAFileThatIsLargerThanItsTargetAllowsIsExported(t *testing.T) {
	if testkit.KnownBug(t, "more than a file may have there") {
		return
	}
	const most = 1 << 20
	dir := t.TempDir()
	var packed bytes.Buffer
	check(os.WriteFile(dir+"/large", nil, 0o644), os.Truncate(dir+"/large", 2*most), PackDir(t.Context(), dir, &packed))
	var limit unix.Rlimit // It stands for a filesystem's, which gives the same error.
	check(unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	check(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: most, Max: limit.Max}))
	err := UnpackDir(t.Context(), &packed, t.TempDir())
	check(unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFileThatAlsoHasANameInScratchIsImported(t *testing.T) {
	t.Run("packed without scratch", func(t *testing.T) { importLinkFromScratch(t, "tmp") })
	t.Run("packed whole", func(t *testing.T) { // as by the previous release's client
		if !testkit.KnownBug(t, "it is a hard link to tmp/photo") {
			importLinkFromScratch(t)
		}
	})
}

func importLinkFromScratch(t *testing.T, leftOut ...string) {
	dir := t.TempDir()
	check(os.Mkdir(dir+"/tmp", 0o755), os.Mkdir(dir+"/uploads", 0o755))
	check(os.WriteFile(dir+"/tmp/photo", []byte("abc"), 0o644), os.Link(dir+"/tmp/photo", dir+"/uploads/photo"))
	var packed bytes.Buffer
	check(PackDir(t.Context(), dir, &packed, leftOut...))
	view := newView(volume.Options{})
	testkit.Check(t, Import(t.Context(), view, &packed, Options{Skip: []string{"tmp"}}))
	uploads := testkit.Must(view.Lookup(volume.RootInode, "uploads"))
	if photo, err := view.Lookup(uploads.Inode, "photo"); err != nil || photo.Size != 3 {
		t.Fatalf("the file has %d bytes (%v)", photo.Size, err)
	}
}

func TestFailuresAreReported(t *testing.T) {
	dir := sampleDir(t)
	var packed bytes.Buffer
	check(PackDir(t.Context(), dir, &packed))
	err := Import(t.Context(), newView(volume.Options{QuotaBytes: 3 * volume.BlockSize}), bytes.NewReader(packed.Bytes()), Options{})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("past the quota: %v", err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, err := range []error{
		PackDir(cancelled, dir, io.Discard), UnpackDir(cancelled, &packed, t.TempDir()), Export(cancelled, newView(volume.Options{}), volume.RootInode, io.Discard),
	} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("after cancelling: %v", err)
		}
	}
}

// Whatever can be imported can be exported, and then comes back the same.
func FuzzImport(f *testing.F) {
	f.Add(stream(file("a/b"), link(tar.TypeLink, "h", "a/b"), link(tar.TypeSymlink, "l", "a")))
	f.Add(stream(withRecord(file("a"), sizeRecord, "9000000"), withRecord(file("a"), offsetRecord, "8000000")))
	for _, data := range hostileStreams("/outside") {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second := newView(volume.Options{}), newView(volume.Options{})
		var err error
		importCost(data).Bound(t, func() { err = Import(t.Context(), first, bytes.NewReader(data), Options{}) })
		if err != nil {
			return
		}
		var once, twice bytes.Buffer
		check(Export(t.Context(), first, volume.RootInode, &once))
		check(Import(t.Context(), second, bytes.NewReader(once.Bytes()), Options{}))
		check(Export(t.Context(), second, volume.RootInode, &twice))
		if !bytes.Equal(once.Bytes(), twice.Bytes()) {
			t.Fatal("the second export differs")
		}
	})
}

func TestSystemFilesMustFitTheirBudget(t *testing.T) {
	sparse := func(name string) tar.Header { return withRecord(file(name), sizeRecord, "600") }
	check(ImportSystem(t.Context(), newView(volume.Options{}), bytes.NewReader(stream(sparse("a"))), 1000))
	err := ImportSystem(t.Context(), newView(volume.Options{}), bytes.NewReader(stream(sparse("a"), sparse("b"))), 1000)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("files of 1,200 bytes in all gave %v", err)
	}
}

func TestAnImportReservesWhatTookRoomOnTheDisk(t *testing.T) {
	const size = 4 << 20
	for name, c := range map[string]struct {
		zeros, allocated, reserved int64
	}{
		"zeros":         {zeros: size, reserved: size},
		"allocated":     {allocated: size, reserved: size},
		"holes":         {},
		"a small hole":  {zeros: size - 64<<10, reserved: size - 64<<10},
		"mostly a hole": {zeros: 64 << 10, reserved: 64 << 10},
	} {
		dir := t.TempDir()
		file := testkit.Must(os.Create(dir + "/f"))
		testkit.Must(file.Write(make([]byte, c.zeros)))
		if c.allocated > 0 {
			testkit.Check(t, syscall.Fallocate(int(file.Fd()), 0, 0, c.allocated))
		}
		testkit.Check(t, errors.Join(file.Truncate(size), file.Close()))
		v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{QuotaBytes: 2 * size}))
		head := testkit.Must(v.Head())
		stream, stop := Packed(t.Context(), dir, false)
		testkit.Check(t, Import(t.Context(), head, stream, Options{}))
		stop()
		if head.ReservedBytes() != c.reserved {
			t.Errorf("%s: %d bytes are reserved, not %d", name, head.ReservedBytes(), c.reserved)
		}
		testkit.Check(t, v.Close())
	}
}

func TestAnExportThatIsImportedHasTheRoomThatItHad(t *testing.T) {
	roomy := volume.Options{QuotaBytes: 1 << 30}
	from, to, dir := newView(roomy), newView(roomy), t.TempDir()
	for name, size := range map[string]int64{"whole": 2<<20 - 100, "with a small hole": 2<<20 + 64<<10, "mostly a hole": 16 << 20} {
		file := must(from.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1)).Inode
		check(from.Truncate(file, size, 1), from.Fallocate(file, volume.FallocateKeepSize, 0, 2<<20, 1))
		must(from.WriteAt(file, []byte("data"), 10_000, 1))
	}
	var exported, packed, again bytes.Buffer
	check(Export(t.Context(), from, volume.RootInode, &exported))
	check(UnpackDir(t.Context(), bytes.NewReader(exported.Bytes()), dir))
	check(PackDir(t.Context(), dir, &packed))
	check(Import(t.Context(), to, &packed, Options{}))
	check(Export(t.Context(), to, volume.RootInode, &again))
	if !bytes.Equal(again.Bytes(), exported.Bytes()) {
		t.Errorf("the state came back changed, with %d of %d bytes reserved", to.ReservedBytes(), from.ReservedBytes())
	}
}

// A node ends an export whose stream is left unread for minutes, which is how long many zeros can take.
func TestAnExportIsReadToItsEndBeforeItsRoomIsWritten(t *testing.T) {
	const roomBytes = 16 << 20
	from, dir := newView(volume.Options{QuotaBytes: 1 << 30}), t.TempDir()
	file := must(from.Create(volume.RootInode, "room", volume.NewFile{Mode: 0o444}, 1)).Inode
	check(from.Fallocate(file, 0, 0, roomBytes, 1))
	var exported bytes.Buffer
	check(Export(t.Context(), from, volume.RootInode, &exported))
	takenBytes := func() int64 { return must(os.Stat(dir+"/room")).Sys().(*syscall.Stat_t).Blocks * 512 }
	end := readerFunc(func(p []byte) (int, error) {
		if taken := takenBytes(); taken > roomBytes/2 {
			t.Errorf("the stream waited for %d bytes of zeros", taken)
		}
		return exported.Read(p)
	})
	check(UnpackDir(t.Context(), io.MultiReader(io.LimitReader(&exported, int64(exported.Len()-1)), end), dir))
	if info := must(os.Stat(dir + "/room")); takenBytes() < roomBytes || info.Mode() != 0o444 || info.ModTime().UnixNano() != 1 {
		t.Errorf("the file takes %d bytes, has mode %v and is of %v", takenBytes(), info.Mode(), info.ModTime())
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
