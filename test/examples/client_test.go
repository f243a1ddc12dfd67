//go:build examples

package examples_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

const retryInterval = 20 * time.Millisecond

// errInDoubt stands for a write that ran at most once, and whose answer is lost.
var errInDoubt = errors.New("the write is in doubt")

// power counts the beginnings and the ends of cutting a node's power, so it is odd during one.
type power struct{ steps atomic.Int64 }

// watch returns a function that reports whether power has been cut at any time since. A nil power never is.
func (p *power) watch() (wasCut func() bool) {
	if p == nil {
		return func() bool { return false }
	}
	before := p.steps.Load()
	return func() bool { return before%2 == 1 || p.steps.Load() != before }
}

// browser is one user. Like a real one it keeps cookies, Driftwell's among them,
// and follows redirects. Each request goes to the next of its gateways.
type browser struct {
	ctx       context.Context
	transport http.RoundTripper
	host      string
	gateways  []string
	// header goes with every request.
	header  http.Header
	cookies map[string]string
	// frozen keeps the cookies as they are.
	frozen bool
	// reloads is for a spec that lists no reads. Every GET is then a write, so a power loss can leave
	// one in doubt, and the browser makes a new request as its user would.
	reloads *power

	sent int
	// servedBy counts the sites whose containers answered its GETs.
	servedBy map[string]int
}

func newBrowser(ctx context.Context, transport http.RoundTripper, host string, gateways ...string) *browser {
	return &browser{
		ctx: ctx, transport: transport, host: host, gateways: gateways,
		header: http.Header{}, cookies: map[string]string{}, servedBy: map[string]int{},
	}
}

// request is such as "POST /path".
type request struct {
	line, contentType, body string
}

func get(format string, args ...any) request {
	return request{line: "GET " + fmt.Sprintf(format, args...)}
}

func postJSON(path string, value any) request {
	body, _ := json.Marshal(value) // only maps of plain values are passed
	return request{"POST " + path, "application/json", string(body)}
}

func postForm(path string, form url.Values) request {
	return request{"POST " + path, "application/x-www-form-urlencoded", form.Encode()}
}

// postFile is a form with some fields, and an upload in the field "file".
func postFile(path, name, content string, fields map[string]string) request {
	var body strings.Builder // writing to it cannot fail
	form := multipart.NewWriter(&body)
	file, _ := form.CreateFormFile("file", name)
	_, _ = io.WriteString(file, content)
	for field, value := range fields {
		_ = form.WriteField(field, value)
	}
	_ = form.Close()
	return request{"POST " + path, form.FormDataContentType(), body.String()}
}

// expectText is do for an answer that must be exactly that text.
func (b *browser) expectText(r request, text string) error {
	answer, err := b.do(r)
	if err == nil && answer.Body != text {
		err = unexpected(r, answer)
	}
	return err
}

// expect is do for an answer that must have that status. It is decoded into result, unless that is nil.
func (b *browser) expect(status int, r request, result any) error {
	answer, err := b.do(r)
	switch {
	case err != nil:
		return err
	case answer.Status != status:
		return unexpected(r, answer)
	case result == nil:
		return nil
	}
	if err := answer.Decode(result); err != nil {
		return errors.Join(err, unexpected(r, answer))
	}
	return nil
}

func unexpected(r request, answer rig.Answer) error {
	return fmt.Errorf("%s: %s from %s: %.1000s", r.line, answer.Outcome(), answer.Header.Get("Driftwell-Served-By"), answer.Body)
}

// do returns the app's answer, after any redirect.
func (b *browser) do(r request) (rig.Answer, error) {
	answer, err := b.insist(r)
	if location := answer.Header.Get("Location"); err == nil && answer.Status/100 == 3 && location != "" {
		target, err := url.Parse(location)
		if err != nil || target.Host != "" && target.Host != b.host {
			return answer, fmt.Errorf("%s: redirected away, to %s", r.line, location)
		}
		return b.do(get("%s", target.RequestURI()))
	}
	return answer, err
}

// insist repeats a request, with one key, for as long as Driftwell says that is safe.
func (b *browser) insist(r request) (rig.Answer, error) {
	ctx, cancel := context.WithTimeout(b.ctx, rig.Patience)
	defer cancel()
	for key := rand.Text(); ; {
		wasCut := b.reloads.watch()
		answer, err := b.attempt(ctx, r, key)
		switch code := answer.Header.Get("Driftwell-Error"); {
		case err != nil:
		case code == "":
			return answer, nil
		case code == "in-doubt" && strings.HasPrefix(r.line, "GET "):
			if !wasCut() {
				return answer, unexpected(r, answer)
			}
			err = errInDoubt
		case code == "in-doubt":
			return answer, errInDoubt
		case answer.Status == http.StatusServiceUnavailable || answer.Status == http.StatusGatewayTimeout:
			err = unexpected(r, answer)
		default:
			return answer, unexpected(r, answer)
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return answer, fmt.Errorf("gave up: %w", err)
		}
	}
}

func (b *browser) attempt(ctx context.Context, r request, key string) (rig.Answer, error) {
	b.sent++
	method, path, _ := strings.Cut(r.line, " ")
	req, err := http.NewRequestWithContext(ctx, method, b.gateways[b.sent%len(b.gateways)]+path, strings.NewReader(r.body))
	if err != nil {
		return rig.Answer{}, err
	}
	req.Host = b.host
	maps.Copy(req.Header, b.header)
	if method != http.MethodGet {
		req.Header.Set("Idempotency-Key", key)
		req.Header.Set("Content-Type", r.contentType)
	}
	for name, value := range b.cookies {
		req.AddCookie(&http.Cookie{Name: name, Value: value})
	}
	resp, err := b.transport.RoundTrip(req)
	if err != nil {
		return rig.Answer{}, err
	}
	defer resp.Body.Close()
	for _, cookie := range resp.Cookies() {
		switch {
		case b.frozen:
		case cookie.MaxAge < 0:
			delete(b.cookies, cookie.Name)
		default:
			b.cookies[cookie.Name] = cookie.Value
		}
	}
	if method == http.MethodGet && resp.Header.Get("Driftwell-Error") == "" {
		b.servedBy[resp.Header.Get("Driftwell-Served-By")]++
	}
	body, err := io.ReadAll(resp.Body)
	return rig.Answer{Status: resp.StatusCode, Header: resp.Header, Body: string(body)}, err
}
