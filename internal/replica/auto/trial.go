package auto

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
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
	// maxReplyBytes bounds the decoded body of an answer that is compared. One of over maxTextBytes is kept only as a
	// digest, and so agrees only if it is the same.
	maxReplyBytes, maxTextBytes = 16 << 20, 256 << 10
)

// A trial is a reader's answer, and the same in the learner's terms. Only its header outlives Close.
type trial struct {
	*reader.Trial
	judged       agreement.Trial
	reply        reply
	isComparable bool
}

func (j *job) try(ctx context.Context, req *exchange.Request, atLeast id.Version, admitted func()) (*trial, error) {
	began := time.Now()
	answered, err := j.reader.Try(ctx, req, atLeast, admitted)
	if err != nil {
		return nil, err
	}
	t := &trial{Trial: answered}
	t.reply, t.isComparable = replyOf(t.Answer, began)
	t.judged.Reply = t.reply.Reply
	if !t.isComparable {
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

// A reply is an answer in the learner's terms, with the digest and the length of its decoded body.
type reply struct {
	agreement.Reply
	bodySum   [sha256.Size]byte
	bodyBytes int64
}

// replyOf returns false for an answer that is too large, or cannot be decoded. It was asked for at that time.
func replyOf(a *exchange.Answer, began time.Time) (r reply, ok bool) {
	if a.Stream != nil || a.Body.IsPassing() || a.Body.Len() > maxReplyBytes {
		return reply{}, false
	}
	body, err := decoded(a)
	if err != nil {
		return reply{}, false
	}
	var text bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(a.Header)) {
		if !isIncidental(name) && name != "Set-Cookie" {
			text.WriteString(name + " " + strings.Join(a.Header[name], "\t") + "\n")
		}
	}
	text.WriteByte('\n')
	headBytes, hash := text.Len(), sha256.New()
	kept, err := io.Copy(io.MultiWriter(&text, hash), io.LimitReader(body, maxTextBytes))
	rest, restErr := io.Copy(hash, io.LimitReader(body, maxReplyBytes))
	if err != nil || restErr != nil || rest == maxReplyBytes {
		return reply{}, false
	}
	r.bodySum, r.bodyBytes = [sha256.Size]byte(hash.Sum(nil)), kept+rest

	// A cookie outlasts the page, so a time in one is never taken for a clock.
	var fixed wire.Writer
	fixed.Text(strconv.Itoa(a.Status))
	for _, cookie := range a.Header["Set-Cookie"] {
		fixed.Text(cookieExpiry.ReplaceAllString(cookie, ""))
	}
	r.Status, r.Text, r.From, r.To = a.Status, text.Bytes(), began, time.Now()
	if rest > 0 {
		r.Text, fixed = bytes.Clone(r.Text[:headBytes]), append(fixed, r.bodySum[:]...)
	}
	r.Fixed, r.MayLogOut = agreement.KeyOf(fixed), mayLogOut(a)
	return r, true
}

// mayLogOut reports whether an answer redirects, or removes a cookie.
func mayLogOut(a *exchange.Answer) bool {
	removes := func(line string) bool {
		c, err := http.ParseSetCookie(line)
		return err == nil && (c.Value == "" || c.MaxAge < 0 || !c.Expires.IsZero() && c.Expires.Before(time.Now()))
	}
	redirects := a.Status/100 == 3 && a.Status != http.StatusNotModified
	return redirects || a.Header["Clear-Site-Data"] != nil || slices.ContainsFunc(a.Header["Set-Cookie"], removes)
}

// decoded leaves a body as it is unless it is whole and in gzip.
func decoded(a *exchange.Answer) (io.Reader, error) {
	if a.Header.Get("Content-Encoding") != "gzip" || a.Header["Content-Range"] != nil || a.Body.Len() == 0 {
		return a.Body.NewReader(), nil
	}
	return gzip.NewReader(a.Body.NewReader())
}
