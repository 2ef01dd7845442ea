package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	// partBytes is the memory of an upload, and limits a shard's file to 10,000 times as much. The library's default is 528 MiB.
	partBytes = 16 << 20
	// cleanupTimeout is how long the requests that undo a failed upload may outlast its context.
	cleanupTimeout = 5 * time.Second
	// rangeTimeout ends an attempt to read a range, whose body the library neither times nor repeats.
	rangeTimeout      = 2 * time.Minute
	rangeAttemptCount = 5
)

// S3Config selects the server of s3:// URLs. The credentials are static: no other source is ever asked.
type S3Config struct {
	// Endpoint is an http:// or https:// URL. The default is AWS.
	Endpoint string
	// Region is read from the bucket if it is empty.
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
}

// ReadS3Environment returns the settings in the environment variables of the AWS tools.
func ReadS3Environment() S3Config {
	return S3Config{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
}

// s3Location is a prefix in a bucket.
type s3Location struct {
	client *minio.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

func newS3Location(address *url.URL, config S3Config) (location, error) {
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, apierror.New(apierror.InvalidArgument, "an s3:// URL needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	endpoint, err := url.Parse(cmp.Or(config.Endpoint, defaultS3Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, apierror.New(apierror.InvalidArgument, "the S3 endpoint is malformed, expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	if err := s3utils.CheckValidBucketName(address.Host); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "bucket %q: %v", address.Host, err)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, config.SessionToken), Secure: endpoint.Scheme == "https", Region: config.Region,
	})
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "S3 endpoint %s: %v", endpoint, err)
	}
	return &s3Location{client: client, bucket: address.Host, prefix: strings.TrimLeft(path.Clean("/"+address.Path)+"/", "/")}, nil
}

func (l *s3Location) describe(name string) string {
	return strings.TrimSuffix("s3://"+l.bucket+"/"+l.prefix+name, "/")
}

func (l *s3Location) getURL() (*url.URL, error) {
	return &url.URL{Scheme: "s3", Host: l.bucket, Path: "/" + l.prefix}, nil
}

func (l *s3Location) wrapError(operation, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s %s: %w", operation, l.describe(name), err)
}

func (l *s3Location) listFiles(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range l.client.ListObjectsIter(ctx, l.bucket, minio.ListObjectsOptions{Prefix: l.prefix}) {
		if object.Err != nil {
			return nil, l.wrapError("list", "", object.Err)
		}
		// Some tools mark a directory with an empty object.
		if name := strings.TrimPrefix(object.Key, l.prefix); name != "" {
			sizes[name] = object.Size
		}
	}
	return sizes, ctx.Err()
}

func (l *s3Location) readAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		byteCount, isInterrupted, err := l.readRange(ctx, name, buffer, offset)
		if !isInterrupted || attemptCount == rangeAttemptCount || !wait.Sleep(ctx, wait.GetBackoff(attemptCount, 100*time.Millisecond, 2*time.Second)) {
			return byteCount, l.wrapError("read", name, err)
		}
	}
}

// readRange sets isInterrupted if the response has begun and not ended.
func (l *s3Location) readRange(ctx context.Context, name string, buffer []byte, offset int64) (byteCount int, isInterrupted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return 0, false, err
	}
	body, object, _, err := minio.Core{Client: l.client}.GetObject(ctx, l.bucket, l.prefix+name, options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return 0, false, nil // The range starts at the end.
	} else if err != nil {
		return 0, false, err
	}
	defer body.Close()
	if object.Size < 0 || object.Size > int64(len(buffer)) {
		return 0, false, fmt.Errorf("expected a range of at most %d bytes, actual %d", len(buffer), object.Size)
	}
	byteCount, err = io.ReadFull(body, buffer[:object.Size])
	return byteCount, err != nil, err
}

// prepare returns a run ID, because the upload of a stream overwrites.
func (l *s3Location) prepare() (string, error) { return strings.ToLower(rand.Text()[:12]), nil }

// newPutOptions protects each request with an MD5. Some servers store the framing of a chunked signature as data.
func newPutOptions() minio.PutObjectOptions {
	return minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true, ContentType: "application/octet-stream"}
}

func (l *s3Location) writeFile(ctx context.Context, name string, write func(io.Writer) error) error {
	// The library aborts a failed upload under the upload's context.
	uploadContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	reader, writer := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		_, err := l.client.PutObject(uploadContext, l.bucket, l.prefix+name, reader, -1, newPutOptions())
		err = l.wrapError("write", name, err)
		_ = reader.CloseWithError(err)
		uploaded <- err
	}()
	err := write(writer)
	if err != nil {
		// The library takes an error that is io.ErrUnexpectedEOF for the end of the stream.
		_ = writer.CloseWithError(errors.New("the upload is abandoned"))
	}
	_ = writer.Close()
	return cmp.Or(err, <-uploaded)
}

func (l *s3Location) commitFile(ctx context.Context, name string, data []byte) error {
	options := newPutOptions()
	options.SetMatchETagExcept("*")
	_, err := l.client.PutObject(ctx, l.bucket, l.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).Code != minio.PreconditionFailed {
		return l.wrapError("write", name, err)
	}
	// The library repeats a request whose response was lost.
	stored := make([]byte, len(data)+1)
	byteCount, err := l.readAt(ctx, name, stored, 0)
	if err == nil && !bytes.Equal(stored[:byteCount], data) {
		return l.wrapError("write", name, fs.ErrExist)
	}
	return err
}

func (l *s3Location) removeFile(ctx context.Context, name string) error {
	return l.wrapError("remove", name, l.client.RemoveObject(ctx, l.bucket, l.prefix+name, minio.RemoveObjectOptions{}))
}
