package auto

// Most of a page's requests are for files that are the same for everybody. One caller's comparison speaks for all if
// the app says so, or if it gives strangers a file of its image. The reader still runs each such read, so a file that
// has been replaced or closed to the public is noticed as any other change to the files is.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/exchange"
)

// maxImageFiles bounds the index of an image.
const maxImageFiles = 1 << 18

// publish takes a comparison in which both replies were the same.
func (j *job) publish(ctx context.Context, t *trial, c comparison) {
	if t.Status != http.StatusOK && t.Status != http.StatusNotModified || t.Header["Set-Cookie"] != nil {
		return
	}
	j.mu.Lock()
	isKnown := j.of.learner.IsPublic(c)
	j.mu.Unlock()
	if isKnown {
		return
	}
	lifetime := sharedLifetime(t.Header)
	_, isPublic := hasDirective(t.Header, "Cache-Control", "public")
	isForAll := isPublic && lifetime > 0
	if !isForAll && j.isImageFile(ctx, t, c) {
		lifetime, isForAll = math.MaxInt64, true
	}
	if isForAll || lifetime > 0 && j.read.IsStranger {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.of.learner.Publish(c, lifetime, !isForAll)
	}
}

// sharedLifetime is for how long HTTP lets a response pass between clients.
func sharedLifetime(h http.Header) time.Duration {
	for _, directive := range [...]string{"private", "no-store", "no-cache"} {
		if _, found := hasDirective(h, "Cache-Control", directive); found {
			return 0
		}
	}
	for name := range strings.SplitSeq(strings.Join(h["Vary"], ","), ",") {
		if name = strings.TrimSpace(name); name != "" && exchange.MayNameCaller(http.CanonicalHeaderKey(name)) {
			return 0
		}
	}
	age, isForShared := hasDirective(h, "Cache-Control", "s-maxage")
	if !isForShared {
		age, _ = hasDirective(h, "Cache-Control", "max-age")
	}
	seconds, err := strconv.ParseUint(age, 10, 31)
	if err != nil {
		return 0
	}
	return time.Duration(seconds) * time.Second
}

// isImageFile reports whether the reply is the image's file of that name, and the primary gives it to a stranger too.
func (j *job) isImageFile(ctx context.Context, t *trial, c comparison) bool {
	target, _, _ := strings.Cut(j.req.URI, "?")
	name := path.Base(target)
	if path.Ext(name) == "" || t.reply.bodyBytes == 0 || !j.of.image.has(ctx, t.ImageRoot, name, t.reply) {
		return false
	}
	if j.read.IsStranger || j.primary == nil {
		return true
	}
	answer, err := j.primary(ctx, withoutCredentials(j.req))
	if err != nil {
		return false
	}
	defer answer.Close()
	reply, ok := replyOf(answer, time.Now())
	return ok && reply.Fixed == c.Primary.Fixed && bytes.Equal(reply.Text, c.Primary.Text)
}

// imageFiles finds an image's files by name. It lists them when it is first asked.
type imageFiles struct {
	once sync.Once
	// dirs has the directories that hold a name, by its hash.
	dirs map[uint64][]string
}

func (f *imageFiles) has(ctx context.Context, image, name string, content reply) bool {
	root, err := os.OpenRoot(image)
	if err != nil {
		return false
	}
	defer root.Close()
	f.once.Do(func() { f.list(ctx, root.FS()) })
	for _, dir := range f.dirs[xxh3.HashString(name)] {
		file := path.Join(dir, name)
		if info, err := root.Lstat(file); err != nil || !info.Mode().IsRegular() || info.Size() != content.bodyBytes {
			continue
		}
		if own, err := root.ReadFile(file); err == nil && sha256.Sum256(own) == content.bodySum {
			return true
		}
	}
	return false
}

// list leaves out whatever it cannot read, which costs only time.
func (f *imageFiles) list(ctx context.Context, image fs.FS) {
	f.dirs = map[uint64][]string{}
	count := 0
	for queue := []string{"."}; len(queue) > 0 && count < maxImageFiles && ctx.Err() == nil; queue = queue[1:] {
		entries, _ := fs.ReadDir(image, queue[0])
		count += len(entries)
		for _, entry := range entries {
			if name := entry.Name(); entry.IsDir() {
				queue = append(queue, path.Join(queue[0], name))
			} else if path.Ext(name) != "" {
				f.dirs[xxh3.HashString(name)] = append(f.dirs[xxh3.HashString(name)], queue[0])
			}
		}
	}
}
