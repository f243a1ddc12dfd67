package port

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
)

// Write turns the plain-text errors with which net/http refuses a malformed
// request, before any handler sees it, into Driftwell's problem JSON.
//
// net/http has no hook for this. Its own errors are told from an app's answers
// by being written while no handler has the connection's current request.
func (c *plainConn) Write(p []byte) (int, error) {
	if c.handled.Load() {
		return c.Conn.Write(p)
	}
	refusal, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(p)), nil)
	if err != nil || refusal.StatusCode < http.StatusBadRequest {
		return c.Conn.Write(p)
	}
	return len(p), writeProblem(c.Conn, refusal)
}

func writeProblem(w io.Writer, refusal *http.Response) error {
	status, code := refusal.StatusCode, "bad-request"
	if status >= http.StatusInternalServerError {
		status, code = http.StatusNotImplemented, "unsupported-protocol"
	}
	body, err := json.Marshal(map[string]any{
		"type": "urn:driftwell:error:" + code, "title": http.StatusText(status), "status": status, "code": code,
		"detail": "The request is not HTTP that Driftwell can read (" + refusal.Status + "). Nothing ran.",
	})
	if err != nil {
		return err
	}
	problem := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header:        http.Header{"Content-Type": {"application/problem+json"}, "Driftwell-Error": {code}},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	buffered := bufio.NewWriter(w)
	if err := problem.Write(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}
