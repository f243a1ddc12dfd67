package container

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAListingSeesContentsChangeAndFollowsNoLink(t *testing.T) {
	dir := t.TempDir()
	c := &Container{upper: testkit.Must(os.Open(dir))}
	defer c.upper.Close()
	file := filepath.Join(dir, "db")
	// A store to a page that is already mapped leaves a file's size and time as they were.
	list := func(contents string) map[string]Stamp {
		for _, err := range []error{os.WriteFile(file, []byte(contents), 0o600), unix.Utimes(file, make([]unix.Timeval, 2))} {
			if err != nil {
				t.Fatal(err)
			}
		}
		return testkit.Must(c.Written(func(string) bool { return false }))
	}
	if os.Symlink("/etc", filepath.Join(dir, "link")) != nil || unix.Mkfifo(filepath.Join(dir, "pipe"), 0o600) != nil {
		t.Fatal("the link or the pipe could not be made")
	}
	first, same, other := list("one"), list("one"), list("two")
	if len(first) != 1 || first["/db"] != same["/db"] || first["/db"] == other["/db"] {
		t.Errorf("the listings are %v, %v and %v", first, same, other)
	}
}

func TestAListingOfLongPathsTakesLittleMemory(t *testing.T) {
	dir := t.TempDir()
	c := &Container{upper: testkit.Must(os.Open(dir))}
	defer c.upper.Close()
	deep := filepath.Join(dir, strings.Repeat(strings.Repeat("d", 250)+"/", 14))
	testkit.Check(t, os.MkdirAll(deep, 0o700))
	for i := range 2000 {
		testkit.Check(t, os.WriteFile(filepath.Join(deep, strconv.Itoa(i)), []byte("x"), 0o600))
	}
	judgedBytes := 0
	files := testkit.Must(c.Written(func(path string) bool { judgedBytes += len(path); return false }))
	if len(files) == 0 || judgedBytes > 2<<20 {
		t.Errorf("it listed %d files, and went through %d bytes of paths", len(files), judgedBytes)
	}
}

func TestAListingSaysThatItIsPartialAndHidesNoSidecar(t *testing.T) {
	crowded, db := t.TempDir(), t.TempDir()
	c := &Container{upper: testkit.Must(os.Open(crowded))}
	c.sidecars = []*Container{{upper: testkit.Must(os.Open(db)), app: c, config: Config{Name: "db"}}}
	defer c.upper.Close()
	defer c.sidecars[0].upper.Close()
	testkit.Check(t, os.WriteFile(filepath.Join(db, "rows"), []byte("x"), 0o600))
	for i := range maxListedEntries + 1 {
		testkit.Check(t, os.Link(filepath.Join(db, "rows"), filepath.Join(crowded, strconv.Itoa(i))))
	}
	files := testkit.Must(c.Written(func(string) bool { return false }))
	if files["db:/rows"].Size == 0 || files[Unlisted].Size == 0 {
		t.Errorf("the sidecar's file is %v, and the mark %v", files["db:/rows"], files[Unlisted])
	}
}

func TestAListingCanHaveEmptyFilesAndTellsAProcessID(t *testing.T) {
	dir := t.TempDir()
	c := &Container{upper: testkit.Must(os.Open(dir))}
	defer c.upper.Close()
	texts := map[string]string{"paid": "", "pid": "71\n", "note": "71 pence\n", "order": "71\nloaves\n"}
	for name, text := range texts {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	files := testkit.Must(c.Touched(func(string) bool { return false }))
	if len(files) != 4 || !files["/pid"].NamesProcess || files["/note"].NamesProcess || files["/order"].NamesProcess {
		t.Errorf("the listing is %v", files)
	}
}
