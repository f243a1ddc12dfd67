package container

import (
	"os"
	"path/filepath"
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
