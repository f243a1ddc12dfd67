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

// problemFor returns Driftwell's form of a refusal with that status.
func problemFor(status int, reason string) (int, http.Header, []byte) {
	code := "bad-request"
	if status >= http.StatusInternalServerError {
		status, code = http.StatusNotImplemented, "unsupported-protocol"
	}
	body, _ := json.Marshal(map[string]any{ // It has only strings and numbers.
		"type": "urn:driftwell:error:" + code, "title": http.StatusText(status), "status": status, "code": code,
		"detail": "The request is not HTTP that Driftwell can read (" + reason + "). Nothing ran.",
	})
	return status, http.Header{"Content-Type": {"application/problem+json"}, "Driftwell-Error": {code}}, body
}

func writeProblem(w io.Writer, refusal *http.Response) error {
	status, header, body := problemFor(refusal.StatusCode, refusal.Status)
	problem := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: header,
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	buffered := bufio.NewWriter(w)
	if err := problem.Write(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}
