package auto

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// maxReplyBytes bounds the decoded body of an answer that is compared, and maxSpareBytes that of one that is kept.
	maxReplyBytes, maxSpareBytes = 8 << 20, 128 << 10
)

// A trial is a reader's answer, and the same in the learner's terms. Only its header outlives Close.
type trial struct {
	*reader.Trial
	judged       agreement.Trial
	isComparable bool
}

func (j *job) try(ctx context.Context, req *exchange.Request, atLeast id.Version, admitted func()) (*trial, error) {
	began := time.Now()
	answered, err := j.reader.Try(ctx, req, atLeast, admitted)
	if err != nil {
		return nil, err
	}
	t := &trial{Trial: answered}
	if reply, ok := replyOf(t.Answer, began); ok {
		t.judged.Reply, t.isComparable = *reply, true
	} else {
		t.judged.Fixed = agreement.Key{1} // which agrees with nothing
	}
	t.noteFiles()
	return t, nil
}

func (t *trial) settle() {
	t.Settle()
	t.noteFiles()
}

func (t *trial) noteFiles() {
	judged := &t.judged
	judged.Base, judged.Version = t.Base, t.Version
	judged.Files, judged.Changed, judged.MadeOnly = t.Files, t.Changed != "", t.MadeOnly
}

// isIncidental reports whether a field of a response says when or how it was made, and nothing about the resource.
func isIncidental(name string) bool {
	switch name {
	case "Date", "Expires", "Age", "Content-Length", "Connection", "Keep-Alive", "Transfer-Encoding",
		"Server-Timing", "X-Runtime", "X-Response-Time", "X-Process-Time":
		return true
	}
	return strings.HasPrefix(name, "Driftwell-") || exchange.DescribesAttempt(name)
}

var cookieExpiry = regexp.MustCompile(`(?i);\s*expires=\w+, [^;]* 2\d\d\d [^;]*`)

// replyOf returns false for an answer that is too large, or cannot be decoded. It was asked for at that time.
func replyOf(a *exchange.Answer, began time.Time) (*agreement.Reply, bool) {
	if a.Stream != nil || a.Body.IsPassing() || a.Body.Len() > maxReplyBytes {
		return nil, false
	}
	body, err := a.Body.Bytes()
	if err != nil {
		return nil, false
	}
	// A cookie outlasts the page, so one that differs is never taken for noise.
	var fixed wire.Writer
	fixed.Text(strconv.Itoa(a.Status))
	for _, cookie := range a.Header["Set-Cookie"] {
		fixed.Text(cookieExpiry.ReplaceAllString(cookie, ""))
	}
	var text bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(a.Header)) {
		if !isIncidental(name) && name != "Set-Cookie" {
			text.WriteString(name + " " + strings.Join(a.Header[name], "\t") + "\n")
		}
	}
	text.WriteByte('\n')
	if !decode(&text, a.Header, body) {
		return nil, false
	}
	reply := agreement.Reply{Status: a.Status, Fixed: agreement.KeyOf(fixed), Text: text.Bytes()}
	reply.From, reply.To = began, time.Now()
	return &reply, true
}

// decode leaves a body as it is unless it is whole and in gzip.
func decode(to *bytes.Buffer, h http.Header, body []byte) bool {
	if h.Get("Content-Encoding") != "gzip" || h["Content-Range"] != nil || len(body) == 0 {
		to.Write(body)
		return true
	}
	plain, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return false
	}
	n, err := to.ReadFrom(io.LimitReader(plain, maxReplyBytes+1))
	return err == nil && n <= maxReplyBytes
}

// bodyOf returns the decoded body within a reply from [replyOf].
func bodyOf(reply *agreement.Reply) []byte {
	_, body, _ := bytes.Cut(reply.Text, []byte("\n\n"))
	return body
}

// A spare is an answer of the primary's that no client has had.
type spare struct {
	header http.Header
	body   []byte
}

// spareOf returns nil for an answer that is too large.
func spareOf(a *exchange.Answer) *spare {
	if a.Body.Len()+exchange.HeadMemoryBytes(a.Header, 0) > maxSpareBytes {
		return nil
	}
	body, err := a.Body.Bytes()
	if err != nil {
		return nil
	}
	return &spare{a.Header.Clone(), bytes.Clone(body)}
}
