package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// stallTimeout is how long a download waits for the store's next byte, before it gives up that connection.
	stallTimeout = 30 * time.Second
	// maxIdleTries is how many connections in a row may bring nothing.
	maxIdleTries = 3
)

var (
	errStalled  = errors.New("the store has stopped sending")
	errReplaced = errors.New("the object was replaced while it was being read; try again")
)

// resumable is an object whose download outlasts its connections. A restore leaves it unread while it sends the image
// on, which may take longer than the store lets a connection idle.
type resumable struct {
	object
	patience time.Duration
}

func (r resumable) Open(ctx context.Context) (io.ReadCloser, int64, error) {
	d := &resumption{resumable: r, ctx: ctx}
	if err := d.connect(); err != nil {
		return nil, 0, r.failed(err)
	}
	return d, d.size, nil
}

// resumption reads one version of an object.
type resumption struct {
	resumable
	ctx          context.Context
	etag         string
	offset, size int64

	// body is nil between connections. hangUp ends its request.
	body   io.ReadCloser
	hangUp context.CancelCauseFunc
}

// watch hangs up unless stop is called in time. So the time between reads does not count.
func (d *resumption) watch() (stop func() bool) {
	hangUp := d.hangUp
	return time.AfterFunc(d.patience, func() { hangUp(errStalled) }).Stop
}

func (d *resumption) connect() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := errors.Join(options.SetMatchETag(d.etag), options.SetRange(d.offset, 0)); err != nil {
			return err
		}
	}
	ctx, hangUp := context.WithCancelCause(d.ctx)
	d.hangUp = hangUp
	defer d.watch()()
	body, info, header, err := minio.Core{Client: d.client}.GetObject(ctx, d.bucket, d.key, options)
	switch d.body = body; {
	case minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed:
		err = errReplaced
	case err != nil:
		err = cmp.Or(context.Cause(ctx), err)
	case d.offset == 0:
		d.etag, d.size = info.ETag, info.Size
	case info.ETag != d.etag:
		err = errReplaced
	case !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset)):
		err = errors.New("the store cannot send the rest alone")
	}
	if err != nil {
		_ = d.Close() // it was only read
	}
	return err
}

func (d *resumption) Read(p []byte) (n int, err error) {
	for range maxIdleTries {
		n, err = d.readOnce(p)
		switch d.offset += int64(n); {
		case n > 0 || err == nil:
			return n, nil
		case d.offset == d.size:
			return 0, io.EOF
		case d.ctx.Err() != nil || errors.Is(err, errReplaced):
			return 0, d.failed(err)
		}
	}
	// It is not wrapped, or an early end of the connection would pass for that of the object.
	return 0, d.failed(fmt.Errorf("the connection broke before the whole object had come (%s); try again", err.Error()))
}

func (d *resumption) readOnce(p []byte) (int, error) {
	if d.offset == d.size {
		return 0, io.EOF
	}
	if d.body == nil {
		if err := d.connect(); err != nil {
			return 0, err
		}
	}
	defer d.watch()()
	n, err := d.body.Read(p)
	if errors.Is(err, io.EOF) && d.size < 0 { // The store has named no length.
		d.size = d.offset + int64(n)
	}
	if err != nil {
		_ = d.Close() // it was only read
	}
	return n, err
}

func (d *resumption) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	d.hangUp(nil)
	return err
}
