// Package docs_test holds the documents together: their links lead somewhere, each
// can be found from the README, and the list of packages is complete.
package docs_test

import (
	"bytes"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

var (
	root = os.DirFS("../..")

	fencedCode = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode = regexp.MustCompile("`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// document is a Markdown file.
type document struct {
	anchors []string
	// links are relative to the root, and end in their anchor if they have one.
	links []string
}

func parse(name, text string) (d document) {
	text = fencedCode.ReplaceAllString(text, "")
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		d.anchors = append(d.anchors, strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	for _, match := range link.FindAllStringSubmatch(inlineCode.ReplaceAllString(text, ""), -1) {
		switch target := match[1]; {
		case strings.Contains(target, "://"):
		case strings.HasPrefix(target, "#"):
			d.links = append(d.links, name+target)
		default:
			d.links = append(d.links, path.Join(path.Dir(name), target))
		}
	}
	return d
}

func documents(t *testing.T) map[string]document {
	found := map[string]document{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if slices.Contains([]string{".git", ".cache", "bin", "build"}, name) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		found[name] = parse(name, string(text))
		return err
	})
	if err != nil || len(found["README.md"].links) == 0 {
		t.Fatalf("found no README with links: %v", err)
	}
	return found
}

func TestRelativeLinksResolve(t *testing.T) {
	all := documents(t)
	for name, d := range all {
		for _, target := range d.links {
			file, anchor, _ := strings.Cut(target, "#")
			if _, err := fs.Stat(root, file); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, file)
			} else if other, ok := all[file]; ok && anchor != "" && !slices.Contains(other.anchors, anchor) {
				t.Errorf("%s links to %s, but the headings there are %q", name, target, other.anchors)
			}
		}
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	all := documents(t)
	indexes := map[string]string{"docs": "README.md", "docs/reference": "README.md", "journal": "journal/README.md"}
	for dir, index := range indexes {
		for name := range all {
			if path.Dir(name) == dir && name != index && !slices.Contains(all[index].links, name) {
				t.Errorf("%s needs a link to %s", index, name)
			}
		}
	}
}

func TestEveryPackageIsOnTheMap(t *testing.T) {
	const root = "../../internal"
	page, err := os.ReadFile(root + "/README.md")
	testkit.Check(t, err)
	testkit.Check(t, fs.WalkDir(os.DirFS(root), ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if entry.Name() == "testdata" {
			return fs.SkipDir
		}
		if code, _ := filepath.Glob(filepath.Join(root, dir, "*.go")); len(code) > 0 && !bytes.Contains(page, []byte("`"+dir+"`")) {
			t.Errorf("internal/README.md lacks %s", dir)
		}
		return nil
	}))
}
