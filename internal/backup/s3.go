package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/driftwell/driftwell/internal/notify"
)

// partBytes is held in memory twice. An object has at most 10,000 parts, so 312 GiB.
const partBytes = 32 << 20

// maxWaitingBytes is how much a backup reads ahead while a part is sent again, and partAttempts how often that is
// tried at a store that stalls.
const maxWaitingBytes, partAttempts = 4 * partBytes, 10

// abortTimeout bounds the clearing up after an upload that failed.
const abortTimeout = 30 * time.Second

// partStallTimeout ends an upload that its caller does not watch. It allows a slow link to drain the kernel's buffers.
const partStallTimeout = 2 * time.Minute

// object is a key in a bucket.
type object struct {
	client      *minio.Client
	bucket, key string
}

func locateObject(path string) (Place, error) {
	bucket, key, _ := strings.Cut(path, "/")
	if bucket == "" || key == "" {
		return nil, errors.New("an object is named by s3://BUCKET/KEY")
	}
	client, err := Server{}.client()
	return resumable{object{client, bucket, key}, stallTimeout}, err
}

// Server is an S3-compatible store, and the way into it. Unless it has a KeyID, what it leaves out comes from the
// environment, as for Amazon's own tools.
type Server struct {
	Endpoint, Region string
	KeyID, SecretKey string
	// Transport may be nil.
	Transport http.RoundTripper
}

func (s Server) client() (*minio.Client, error) {
	keys := credentials.NewStaticV4(s.KeyID, s.SecretKey, "")
	if s.KeyID == "" {
		s.Endpoint = cmp.Or(s.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
		s.Region = cmp.Or(s.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
		keys = credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		})
	}
	endpoint, err := url.Parse(cmp.Or(s.Endpoint, "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("AWS_ENDPOINT_URL must be a URL such as https://s3.example.com")
	}
	if s.Transport == nil {
		s.Transport, err = newPatient(endpoint.Scheme == "https")
		if err != nil {
			return nil, err
		}
	}
	return minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme == "https", Region: s.Region, Creds: keys, Transport: s.Transport,
	})
}

// Save does not use the client's PutObject, which goes on with an upload that got no ID. A store takes
// the parts of such an upload for the object itself, and the request that aborts it for one to delete that.
func (o object) Save(ctx context.Context, write func(io.Writer) error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	u := &upload{object: o, ctx: ctx, core: minio.Core{Client: o.client}}
	var err error
	u.id, err = u.core.NewMultipartUpload(ctx, o.bucket, o.key, minio.PutObjectOptions{ContentType: "application/octet-stream"})
	if err == nil && u.id == "" {
		err = errors.New("the answer that should begin the upload gives it no ID")
	}
	if err != nil {
		return o.failed(err)
	}
	if err = write(u); err == nil {
		err = u.complete()
	}
	if err != nil {
		giveUp()
		u.land()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = u.core.AbortMultipartUpload(ctx, o.bucket, o.key, u.id) // parts that are left only take room
	}
	return err
}

// upload sends what it is given in parts. After an error it sends no more.
// It takes the next part as fast as the store takes the last, since a node ends a download that pauses for long.
type upload struct {
	object
	ctx  context.Context
	core minio.Core
	id   string

	part, spare []byte
	flight      *flight // or nil
	sent        []minio.CompletePart
	err         error
}

// flight is a part on its way to the store.
type flight struct {
	taken       atomic.Int64
	moved, done chan struct{}
	// mostWaiting bounds what the upload takes meanwhile.
	mostWaiting int64
	// These are set before done is closed.
	stored minio.ObjectPart
	err    error
}

// attempt is the body of a flight's request.
type attempt struct {
	io.ReadSeeker
	*flight
	// advance is its context's [notify.Progress].
	advance func()
}

func (f attempt) Read(p []byte) (int, error) {
	n, err := f.ReadSeeker.Read(p)
	f.advance()
	f.makeRoom(int64(n))
	return n, err
}

func (f *flight) makeRoom(bytes int64) {
	f.taken.Add(bytes)
	select {
	case f.moved <- struct{}{}:
	default:
	}
}

func (u *upload) Write(p []byte) (written int, _ error) {
	for written < len(p) && u.err == nil {
		room := partBytes
		if u.flight != nil {
			room = int(min(u.flight.mostWaiting, u.flight.taken.Load()))
		}
		switch n := min(len(p)-written, room-len(u.part)); {
		case n > 0:
			u.part, written = append(u.part, p[written:written+n]...), written+n
		case u.flight == nil:
			u.send()
		default:
			select {
			case <-u.flight.moved:
			case <-u.flight.done:
				u.land()
			}
		}
	}
	return written, u.err
}

// send gives each part an MD5, which every store checks, in place of the signed chunks that some cannot read.
func (u *upload) send() {
	n := min(len(u.part), partBytes) // Some stores take only parts of one size.
	part, number := u.part[:n], len(u.sent)+1
	sum := md5.Sum(part)
	f := &flight{moved: make(chan struct{}, 1), done: make(chan struct{}), mostWaiting: maxWaitingBytes}
	put := func(ctx context.Context) {
		body := attempt{bytes.NewReader(part), f, notify.Progress(ctx)}
		f.stored, f.err = u.core.PutObjectPart(ctx, u.bucket, u.key, u.id, number, body, int64(n),
			minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:]), DisableContentSha256: true})
	}
	isWatched := notify.Progress(u.ctx) != nil
	if isWatched { // by a node, whose memory no tenant's store may fill
		f.mostWaiting = partBytes
	}
	u.flight, u.part, u.spare = f, append(u.spare[:0], u.part[n:]...), part
	go func() {
		defer close(f.done)
		if isWatched {
			put(u.ctx)
		} else {
			f.outlastStalls(u.ctx, put)
		}
	}()
}

// outlastStalls sends a part again after each stall. It also lets the backup be read on a little, as the node demands.
func (f *flight) outlastStalls(ctx context.Context, put func(context.Context)) {
	for range partAttempts {
		watched, done := notify.WithStallTimeout(ctx, partStallTimeout)
		put(watched)
		hasStalled := f.err != nil && watched.Err() != nil && ctx.Err() == nil
		done()
		if !hasStalled {
			return
		}
		f.makeRoom(partBytes / partAttempts)
	}
}

// land waits for the part that is on its way, if one is.
func (u *upload) land() {
	if f := u.flight; f != nil {
		<-f.done
		if f.err != nil {
			u.err = u.failed(f.err)
		}
		u.flight, u.sent = nil, append(u.sent, minio.CompletePart{PartNumber: len(u.sent) + 1, ETag: f.stored.ETag})
	}
}

func (u *upload) complete() error {
	for u.land(); u.err == nil && (len(u.part) > 0 || len(u.sent) == 0); {
		u.send()
		u.land()
	}
	if u.err != nil {
		return u.err
	}
	return u.failed(awaitCompletion(u.ctx, func(ctx context.Context) error {
		_, err := u.core.CompleteMultipartUpload(ctx, u.bucket, u.key, u.id, u.sent, minio.PutObjectOptions{})
		return err
	}))
}

func (o object) Open(ctx context.Context) (io.ReadCloser, int64, error) {
	content, info, _, err := minio.Core{Client: o.client}.GetObject(ctx, o.bucket, o.key, minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, o.failed(err)
	}
	return download{content, o}, info.Size, nil
}

// download keeps a connection that breaks from passing for the end of the object.
type download struct {
	io.ReadCloser
	from object
}

func (d download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = d.from.failed(errors.New("the connection broke before the whole object had come; try again"))
	}
	return n, err
}

// failed says where an error happened, if there is one.
func (o object) failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s at %s: %w", o.bucket, o.key, o.client.EndpointURL().Host, err)
}
