package gateway

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

// downloadChunkBytes is how much is written to a client under one deadline. See [pace].
const downloadChunkBytes, pacedChunkBytes = 32 << 10, 128 << 10

// setHead prepares the head of the app's answer, with Driftwell's fields added.
func (v *clientRequest) setHead(a *exchange.Answer, took time.Duration) {
	h := v.w.Header()
	set := fieldSetter(h, 5)
	set(headerTiming, formatTiming(a.Timing, took))
	copyAppHeader(h, a.Header)
	v.confineCookies(h)
	if a.Status/100 == 3 {
		v.numberRedirect(a.Status, h)
	}
	if a.Status != http.StatusSwitchingProtocols {
		dismiss(h, v.r, v.draining)
	}
	// The length in an answer to HEAD is that of a body which was not sent.
	if a.Stream != nil && statedLength(a) == 0 {
		delete(h, "Content-Length")
	} else if a.Stream == nil && v.r.Method != http.MethodHead {
		set("Content-Length", strconv.FormatInt(a.Body.Len(), 10))
	}
	if (v.r.Method == http.MethodGet || v.r.Method == http.MethodHead) && mayBeCached(a.Status, h) && h.Get("Vary") != "*" {
		if keyField := v.svc.Spec.Instances.Header; keyField != "" { // The app need not know what chose its instance.
			h.Add("Vary", keyField)
		}
		// Or a cache would hand a client an earlier token than it sent. Some caches heed only one line.
		set("Vary", strings.Join(append(h["Vary"], headerSession), ", "))
	}
	set(headerServedBy, string(a.ServedBy))
	if a.Primary != "" {
		set(headerPrimary, string(a.Primary))
	}
	if a.Replayed {
		set(headerReplayed, "true")
	}
	if a.Stream != nil {
		v.session.markStream()
	} else if exchange.NoStreams.In(a.Header) {
		v.session.streamMark = 0
	}
	v.writeSession()
	v.writeJar()
}

// mayBeCached reports whether a cache may keep an answer to GET, or update what it keeps (RFC 9111, section 3).
func mayBeCached(status int, h http.Header) bool {
	for name := range h {
		if strings.HasSuffix(name, "-Cache-Control") || name == "Surrogate-Control" || name == "X-Accel-Expires" {
			return true // A CDN heeds these first (RFC 9213).
		}
	}
	if control := h.Get("Cache-Control"); control != "" || h["Expires"] != nil {
		return control != "no-store"
	}
	return status < http.StatusBadRequest || slices.Contains([]int{404, 405, 410, 414, 501}, status)
}

// relay sends the client a whole answer, whose head is set.
func (v *clientRequest) relay(a *exchange.Answer) {
	v.w.WriteHeader(a.Status)
	waiting := transfer{all: v.transfers, r: v.r}
	defer waiting.finish()
	longHeadBytes := max(0, exchange.HeadMemoryBytes(a.Header, 0)-fair.PlaceBytes)
	waiting.grow(longHeadBytes + a.Body.Len())
	if longHeadBytes > 0 {
		// With a short body the server would send the head after this returns, when it is no longer weighed.
		control := http.NewResponseController(v.w)
		if control.SetWriteDeadline(time.Now().Add(clientStallTimeout)) == nil {
			_ = control.Flush() // the copy below fails too
		}
	}
	err := v.sendBody(a.Body)
	v.isCutShort = err != nil && !errors.Is(err, http.ErrBodyNotAllowed)
}

func (v *clientRequest) sendBody(body *exchange.Body) error {
	if body.Len() <= exchange.TinyBytes { // The server's buffer takes it.
		_, err := io.Copy(download{v.w, downloadChunkBytes}, body.NewReader())
		return err
	}
	control := http.NewResponseController(v.w)
	client := pace{link: connectionOf(v.r).link, setDeadline: control.SetWriteDeadline}
	client.begin()
	defer client.end()
	to := download{v.w, downloadChunkBytes}
	if client.link != nil && v.r.ProtoMajor == 1 { // The pace sees all of this client's progress.
		to.chunkBytes = pacedChunkBytes
	}
	if _, err := io.Copy(to, body.NewReader()); err != nil {
		return err
	}
	_ = control.Flush() // If that fails, so does the server's own.
	return nil
}

// breakOff ends an answer so that its client can tell that some is missing. Over HTTP/2 a short body is not enough,
// since browsers ignore its stated length. The head goes first, or some clients would send a write again.
func breakOff(w http.ResponseWriter) {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(clientStallTimeout)) // These fail only if the client has gone.
	_ = control.Flush()
	panic(http.ErrAbortHandler)
}

func copyAppHeader(to, app http.Header) {
	all := make([]string, 0, len(app)) // one allocation for most headers
	for name, values := range app {
		name = http.CanonicalHeaderKey(name)
		if !isReserved(name) && (name == "Connection" || !isHopByHop(name)) {
			start := len(all)
			all = append(append(all, to[name]...), values...)
			to[name] = slices.Clip(all[start:])
		}
	}
	removeNamed(to, to["Connection"])
	delete(to, "Connection")
	if cookies, ok := to["Set-Cookie"]; ok {
		to["Set-Cookie"] = slices.DeleteFunc(cookies, isOwnCookie)
	}
	// The server would make these up, and a replay would then differ.
	for _, name := range [...]string{"Content-Type", "Date"} {
		if _, ok := to[name]; !ok {
			to[name] = nil
		}
	}
}

// formatTiming counts as forwarding all that the member does not account for:
// the network, earlier attempts, and waiting for a primary.
func formatTiming(t exchange.Timing, took time.Duration) string {
	text := make([]byte, 0, 96)
	add := func(prefix string, d time.Duration) {
		text = appendMillis(append(text, prefix...), d)
	}
	add("forwarding;dur=", took-t.Queue-t.App-t.Commit)
	add(", queue;dur=", t.Queue)
	add(", app;dur=", t.App)
	add(", commit;dur=", t.Commit)
	return string(text)
}

// appendMillis writes up to three decimals, and nothing below zero.
func appendMillis(text []byte, d time.Duration) []byte {
	micros := max(0, d.Microseconds())
	if text = strconv.AppendInt(text, micros/1000, 10); micros%1000 != 0 {
		text = append(text, '.')
	}
	for rest := micros % 1000; rest != 0; rest = rest % 100 * 10 {
		text = append(text, '0'+byte(rest/100))
	}
	return text
}

// download writes to a client for as long as it makes progress.
type download struct {
	w          http.ResponseWriter
	chunkBytes int
}

func (d download) Write(p []byte) (written int, err error) {
	for chunk := range slices.Chunk(p, d.chunkBytes) {
		_ = http.NewResponseController(d.w).SetWriteDeadline(time.Now().Add(clientStallTimeout))
		n, err := d.w.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
