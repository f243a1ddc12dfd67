package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// partBytes is held in memory. An object has at most 10,000 parts, so 312 GiB.
const partBytes = 32 << 20

// object is a key in a bucket. Its store and credentials come from the
// environment, as for Amazon's own tools.
type object struct {
	client      *minio.Client
	bucket, key string
}

func locateObject(path string) (Place, error) {
	bucket, key, _ := strings.Cut(path, "/")
	if bucket == "" || key == "" {
		return nil, errors.New("an object is named by s3://BUCKET/KEY")
	}
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("AWS_ENDPOINT_URL must be a URL such as https://s3.example.com")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
	})
	return object{client, bucket, key}, err
}

func (o object) Save(ctx context.Context, write func(io.Writer) error) error {
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(w)
		// The client would take some errors for the end of the object, and complete it.
		if err != nil {
			w.CloseWithError(errAbandoned)
		}
		_ = w.Close() // keeps an earlier error
		written <- err
	}()
	// Each part goes with an MD5, which every store checks, in place of the signed chunks that some cannot read.
	// An upload that fails is aborted, which an ended ctx would prevent. write ends with ctx.
	_, err := o.client.PutObject(context.WithoutCancel(ctx), o.bucket, o.key, r, -1,
		minio.PutObjectOptions{PartSize: partBytes, ContentType: "application/octet-stream", SendContentMd5: true, DisableContentSha256: true})
	if err != nil && !errors.Is(err, errAbandoned) {
		err = o.failed(err)
		r.CloseWithError(err)
		<-written //nolint:errcheck // it follows from err
		return err
	}
	return <-written
}

var errAbandoned = errors.New("the backup was abandoned")

func (o object) Open(ctx context.Context) (io.ReadCloser, int64, error) {
	content, info, _, err := minio.Core{Client: o.client}.GetObject(ctx, o.bucket, o.key, minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, o.failed(err)
	}
	return content, info.Size, nil
}

func (o object) failed(err error) error {
	return fmt.Errorf("s3://%s/%s at %s: %w", o.bucket, o.key, o.client.EndpointURL().Host, err)
}
