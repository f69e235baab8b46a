package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// transferTimeout is for one file, so that a server that trickles cannot stop a backup for good.
	transferTimeout = 5 * time.Minute
	// The S3 client repeats a request only until the headers of its reply have come. One whose body breaks off is made
	// so many times, with a pause that doubles.
	maxDownloads       = 8
	firstDownloadPause = 20 * time.Millisecond
)

type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket takes s3://BUCKET/PREFIX?endpoint=URL&region=NAME, and finds credentials where AWS's own tools do.
func openBucket(u *url.URL) (Store, error) {
	query := u.Query()
	address := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"),
		"https://s3.amazonaws.com")
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	query.Del("endpoint")
	query.Del("region")
	if u.Host == "" || u.User != nil || len(query) > 0 {
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX?endpoint=URL&region=NAME; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("the endpoint %q must begin with https:// or http://", address)
	}
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		sources = append(sources, &credentials.IAM{})
	}
	transport, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials(sources),
		Secure: endpoint.Scheme == "https", Region: region, Transport: transport,
	})
	return bucket{minio.Core{Client: client}, u.Host, strings.Trim(path.Clean("/"+u.Path), "/")}, err
}

func (b bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.explain(name, b.put(ctx, name, data, minio.PutObjectOptions{}))
}

func (b bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	_, err := b.client.Client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b bucket) key(name string) string { return strings.TrimPrefix(b.prefix+"/"+name, "/") }

func (b bucket) Get(ctx context.Context, name string) ([]byte, error) {
	data, _, err := b.get(ctx, name)
	return data, err
}

func (b bucket) get(ctx context.Context, name string) (data []byte, etag string, _ error) {
	err := download(ctx, func() (brokeOff bool, _ error) {
		ctx, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		body, info, _, err := b.client.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
		if err != nil {
			return false, err
		}
		defer body.Close()
		etag = info.ETag
		data, err = io.ReadAll(body)
		return err != nil, err
	})
	return data, etag, b.explain(name, err)
}

// download repeats a read that breaks off.
func download(ctx context.Context, read func() (brokeOff bool, _ error)) error {
	for tries := 1; ; tries++ {
		brokeOff, err := read()
		if !brokeOff || tries == maxDownloads {
			return err
		}
		select {
		case <-time.After(firstDownloadPause << (tries - 1)):
		case <-ctx.Done():
			return err
		}
	}
}

// Swap is a conditional write. On a server that lacks those, only the comparison just before it guards the file.
func (b bucket) Swap(ctx context.Context, name string, old, data []byte) error {
	var condition minio.PutObjectOptions
	switch found, etag, err := b.get(ctx, name); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case !bytes.Equal(found, old):
		return ErrChanged
	case err != nil:
		condition.SetMatchETagExcept("*")
	default:
		condition.SetMatchETag(etag)
	}
	err := b.put(ctx, name, data, condition)
	status := minio.ToErrorResponse(err).StatusCode
	switch {
	case err == nil:
		return nil
	case status == http.StatusNotImplemented:
		return b.Put(ctx, name, data)
	}
	// The S3 client repeats a write whose reply was lost, and the condition then fails against the first try.
	switch found, failure := b.Get(ctx, name); {
	case failure == nil && bytes.Equal(found, data):
		return nil
	case status == http.StatusPreconditionFailed, status == http.StatusConflict:
		return ErrChanged
	}
	return b.explain(name, err)
}

func (b bucket) List(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	options := minio.ListObjectsOptions{Prefix: b.key(""), Recursive: true}
	err := download(ctx, func() (brokeOff bool, _ error) {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				_, unanswered := errors.AsType[*url.Error](object.Err)
				return !unanswered && minio.ToErrorResponse(object.Err).Code == "", object.Err
			}
			options.StartAfter = object.Key
			if name := strings.TrimPrefix(object.Key, b.key("")); strings.Count(name, "/") == 1 {
				sizes[name] = object.Size
			}
		}
		return false, ctx.Err()
	})
	if err != nil {
		return nil, b.explain("", err)
	}
	return sizes, nil
}

func (b bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

func (b bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%v/%s: %w", b, name, err)
}
