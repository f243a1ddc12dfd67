package app

// Webdis stops reading at "Connection: close", and so never answers a request that is longer than its first read. To
// leave the field out on a guess could let a body run as a request. But its parser misses the field if a tab follows
// the colon, whereas any that keeps to HTTP reads both spellings alike. So here a wrong guess does no harm.

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	closeField, tabbedCloseField = "Connection: close\r\n", "Connection:\tclose\r\n"
	// A request of under firstReadBytes comes in one read, and one with stallBodyBytes does not.
	firstReadBytes, stallBodyBytes = 4 << 10, 20 << 10
)

// closeFieldFor returns the line that tells the app that no request follows this one, if it is to be told.
func (c *client) closeFieldFor(req *exchange.Request) string {
	if !c.announcesClose(req) {
		return ""
	}
	const ownFieldsBytes = 100
	bytes := req.Body.Len() + int64(len(req.Method)+len(req.URI)+len(req.Host)+ownFieldsBytes)
	for name, values := range req.Header {
		for _, value := range values {
			bytes += int64(len(name) + len(": \r\n") + len(value))
		}
	}
	if bytes >= firstReadBytes && c.stallsAtClose != nil && c.stallsAtClose() {
		return tabbedCloseField
	}
	return closeField
}

// stallQuestion is what a [parser] knows of that.
type stallQuestion struct {
	mu            sync.Mutex
	known, stalls bool
	askAt         time.Time
}

// stallsAtClose reports whether the server has left a long request with closeField unanswered, and has then answered
// one with tabbedCloseField.
func (p *parser) stallsAtClose() bool {
	q := &p.stall
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.known || time.Now().Before(q.askAt) || p.memory != nil && isRelease(&p.memory.readsOn, p.release) {
		return q.stalls
	}
	status, err := p.askAtLength(closeField)
	if err != nil {
		status, _ = p.askAtLength(tabbedCloseField)
		q.known, q.stalls, q.askAt = status != 0, status != 0, time.Now().Add(parserPause)
		return q.stalls
	}
	// One that hangs up may have died of the question, or of something else. So its next run is asked once more.
	q.known = true
	if p.memory != nil && (status != 0 || isRelease(&p.memory.hungUp, p.release)) {
		p.memory.readsOn.Store(new(p.release))
	} else if p.memory != nil {
		p.memory.hungUp.Store(new(p.release))
	}
	return false
}

func (p *parser) askAtLength(field string) (status int, err error) {
	const format = "HEAD %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
	return p.send(fmt.Sprintf(format, parserPath, field, stallBodyBytes, strings.Repeat("x", stallBodyBytes)))
}
