package app

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/httphead"
)

// readResponse is [http.ReadResponse], but it also heeds the fields which that would overlook.
func (cn *conn) readResponse(method string) (*http.Response, error) {
	if _, err := cn.r.Peek(1); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	buffered, _ := cn.r.Peek(cn.r.Buffered()) // which cannot fail
	if resp, headBytes := httphead.Response(buffered); resp != nil && method != http.MethodHead {
		_, _ = cn.r.Discard(headBytes) // Nor can this.
		resp.Body = http.NoBody
		if resp.ContentLength > 0 {
			resp.Body = &sizedReader{io.LimitedReader{R: cn.r, N: resp.ContentLength}}
		}
		return resp, nil
	}
	resp, err := cn.readStrictly(method)
	if err != nil {
		return nil, err
	}
	if trimNames(resp.Header) || resp.Header["Transfer-Encoding"] != nil {
		resp.Close = true // It may have said so.
		if err := cn.frame(resp, method); err != nil {
			return nil, err
		}
	}
	return resp, nil
}

// readStrictly leaves Transfer-Encoding in the header of an answer that says HTTP/1.0. net/http drops that field unseen, and curl heeds it.
func (cn *conn) readStrictly(method string) (*http.Response, error) {
	const oldProtocol = "HTTP/1.0"
	if start, _ := cn.r.Peek(len(oldProtocol)); string(start) != oldProtocol { // A failure comes again.
		return http.ReadResponse(cn.r, &http.Request{Method: method})
	}
	buffered, _ := cn.r.Peek(cn.r.Buffered())
	head, source := bytes.NewBuffer(bytes.Clone(buffered)), cn.limit.source
	cn.limit.source = io.TeeReader(source, head)
	resp, err := http.ReadResponse(cn.r, &http.Request{Method: method})
	cn.limit.source = source
	if err != nil {
		return nil, err
	}
	_, _ = head.ReadBytes('\n') // the status line
	fields, err := textproto.NewReader(bufio.NewReader(head)).ReadMIMEHeader()
	if coding := fields["Transfer-Encoding"]; coding != nil {
		resp.Header["Transfer-Encoding"] = coding
	}
	return resp, err
}

// trimNames removes spaces before colons, as a proxy must (RFC 9112, section 5.1), and reports whether there were any.
// net/http takes them for part of the name, and would send no client such a field.
func trimNames(header http.Header) bool {
	var spaced []string
	for name := range header {
		if strings.HasSuffix(name, " ") {
			spaced = append(spaced, name)
		}
	}
	slices.Sort(spaced)
	for _, name := range spaced {
		for _, value := range header[name] {
			header.Add(strings.TrimRight(name, " "), value)
		}
		delete(header, name)
	}
	return len(spaced) > 0
}

// frame gives an answer the body that its header describes.
func (cn *conn) frame(resp *http.Response, method string) error {
	coding := strings.ToLower(strings.Join(slices.Concat(resp.TransferEncoding, resp.Header["Transfer-Encoding"]), ","))
	delete(resp.Header, "Transfer-Encoding")
	hasBody := method != http.MethodHead && resp.StatusCode >= http.StatusOK && resp.StatusCode != http.StatusNoContent && resp.StatusCode != http.StatusNotModified
	switch lengths := slices.Compact(resp.Header["Content-Length"]); {
	case hasBody && coding == "chunked":
		delete(resp.Header, "Content-Length")
		resp.ContentLength, resp.TransferEncoding = -1, []string{coding}
		resp.Body = io.NopCloser(&chunkedReader{r: cn.r})
	case hasBody && coding != "" && coding != "identity":
		return fmt.Errorf("unsupported transfer encoding: %.40q", coding)
	case len(lengths) > 0:
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if err != nil || len(lengths) > 1 {
			return fmt.Errorf("bad Content-Length: %.40q", strings.Join(lengths, ","))
		}
		resp.Header["Content-Length"] = lengths
		if hasBody {
			resp.ContentLength = int64(length)
			resp.Body = &sizedReader{io.LimitedReader{R: cn.r, N: resp.ContentLength}}
		}
	}
	return nil
}

// sizedReader fails if its source ends early.
type sizedReader struct{ rest io.LimitedReader }

func (s *sizedReader) Read(p []byte) (int, error) {
	n, err := s.rest.Read(p)
	if errors.Is(err, io.EOF) && s.rest.N > 0 {
		err = io.ErrUnexpectedEOF
	} else if err == nil && s.rest.N == 0 {
		err = io.EOF
	}
	return n, err
}

func (*sizedReader) Close() error { return nil }
