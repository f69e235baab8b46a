package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minio-go/v7"
)

const (
	// The S3 client repeats a request only until the headers of its reply have come. One whose body breaks off, or that meets a conflict, is made
	// so many times, with a pause that doubles.
	maxTries   = 8
	firstPause = 20 * time.Millisecond
)

type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket takes s3://BUCKET/PREFIX?endpoint=URL&region=NAME, and finds credentials where AWS's own tools do.
func openBucket(u *url.URL) (Store, error) {
	query := u.Query()
	address, region := query.Get("endpoint"), query.Get("region")
	query.Del("endpoint")
	query.Del("region")
	if u.Host == "" || u.User != nil || len(query) > 0 {
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX?endpoint=URL&region=NAME; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	settings, err := loadAWSSettings(region)
	if err != nil {
		return nil, err
	}
	address = cmp.Or(address, settings.endpoint)
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint %q must begin with https:// or http://, and have no path", address)
	}
	transport, err := newTransport(endpoint.Scheme == "https", settings.roots)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: settings.credentials, Secure: endpoint.Scheme == "https", Region: settings.region, Transport: transport,
	})
	return bucket{minio.Core{Client: client}, u.Host, strings.Trim(path.Clean("/"+u.Path), "/")}, err
}

func (b bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b bucket) Site() uint64 {
	return xxhash.Sum64String(b.client.EndpointURL().Host + " " + b.String())
}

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

func (b bucket) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	data, _, err := b.get(ctx, name, maxBytes)
	return data, err
}

func (b bucket) get(ctx context.Context, name string, maxBytes int64) (data []byte, etag string, _ error) {
	err := repeat(ctx, func() (brokeOff bool, _ error) {
		ctx, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		body, info, _, err := b.client.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
		if err != nil {
			return false, err
		}
		defer body.Close()
		etag = info.ETag
		data, err = readWithin(body, info.Size, maxBytes)
		return err != nil && !errors.Is(err, ErrTooLarge), err
	})
	return data, etag, b.explain(name, err)
}

// repeat makes a request for as long as it asks for that, within a bound.
func repeat(ctx context.Context, request func() (again bool, _ error)) error {
	for tries := 1; ; tries++ {
		again, err := request()
		if !again || tries == maxTries {
			return err
		}
		select {
		case <-time.After(firstPause << (tries - 1)):
		case <-ctx.Done():
			return err
		}
	}
}

// Swap is a conditional write. On a server that lacks those, only the comparison just before it guards the file.
func (b bucket) Swap(ctx context.Context, name string, old, data []byte) error {
	return repeat(ctx, func() (again bool, _ error) {
		err := b.swap(ctx, name, old, data)
		// S3 says so while another write of the file is under way, which may yet fail.
		refusal, _ := errors.AsType[minio.ErrorResponse](err)
		return refusal.StatusCode == http.StatusConflict, err
	})
}

func (b bucket) swap(ctx context.Context, name string, old, data []byte) error {
	var condition minio.PutObjectOptions
	switch found, etag, err := b.get(ctx, name, int64(len(old))); {
	case errors.Is(err, ErrTooLarge):
		return ErrChanged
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
	switch found, failure := b.Get(ctx, name, int64(len(data))); {
	case failure == nil && bytes.Equal(found, data):
		return nil
	case status == http.StatusPreconditionFailed:
		return ErrChanged
	}
	return b.explain(name, err)
}

func (b bucket) List(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	options := minio.ListObjectsOptions{Prefix: b.key(""), Recursive: true}
	err := repeat(ctx, func() (brokeOff bool, _ error) {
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
