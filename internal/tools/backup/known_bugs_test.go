package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// mockTransport answers requests without a network, so it works in virtual time.
type mockTransport func(*http.Request) (*http.Response, error)

func (m mockTransport) RoundTrip(request *http.Request) (*http.Response, error) { return m(request) }

func newMockBucket(t *testing.T, transport mockTransport) *s3Location {
	store, err := minio.New("127.0.0.1", &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Region: "us-east-1", Transport: transport})
	require.NoError(t, err)
	return &s3Location{client: store, bucket: "backups"}
}

// answerUpload answers each request of a multipart upload with success.
func answerUpload(request *http.Request) *http.Response {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("ETag", `"tag"`)
	switch {
	case request.Method == http.MethodDelete:
		recorder.WriteHeader(http.StatusNoContent)
	case request.URL.Query().Has("uploads"):
		_, _ = recorder.WriteString("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case request.Method == http.MethodPost:
		_, _ = recorder.WriteString("<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	}
	return recorder.Result()
}

func uploadSmallFile(ctx context.Context, bucket *s3Location) error {
	return bucket.writeFile(ctx, "shard", func(output io.Writer) error {
		_, err := io.WriteString(output, "records")
		return err
	})
}

func TestStalledUploadEnds(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		bucket := newMockBucket(t, func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodPut {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			return answerUpload(request), nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		err := uploadSmallFile(ctx, bucket)
		require.Error(t, err)
		var violation error
		if ctx.Err() != nil {
			violation = fmt.Errorf("only the caller's timeout of 24 hours ended the upload: %w", err)
		}
		knownbug.ExpectFailure(t, "audit-4", violation)
	})
}

func TestInterruptedCompletionResponseLeavesNoFileOfAFailedUpload(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		completionCount, isStored := 0, false
		bucket := newMockBucket(t, func(request *http.Request) (*http.Response, error) {
			response, hasUploadID := answerUpload(request), request.URL.Query().Has("uploadId")
			if request.Method == http.MethodPost && hasUploadID {
				if completionCount, isStored = completionCount+1, true; completionCount == 1 {
					response.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
				}
			} else if request.Method == http.MethodDelete && !hasUploadID {
				isStored = false
			}
			return response, nil
		})
		err := uploadSmallFile(t.Context(), bucket)
		require.Positive(t, completionCount)
		var violation error
		if err != nil && isStored {
			violation = fmt.Errorf("the object exists, although writeFile failed: %w", err)
		}
		knownbug.ExpectFailure(t, "audit-5", violation)
		require.NoError(t, uploadSmallFile(t.Context(), bucket))
	})
}

func TestInterruptedDownloadContinuesItsRange(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const maxResponseBytes = 600
		content := bytes.Repeat([]byte("0123456789"), 100)
		bucket := newMockBucket(t, func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			http.ServeContent(recorder, request, "shard", time.Now(), bytes.NewReader(content))
			response := recorder.Result()
			response.Body = io.NopCloser(io.LimitReader(response.Body, maxResponseBytes))
			return response, nil
		})
		_, err := bucket.readAt(t.Context(), "shard", make([]byte, maxResponseBytes), 0)
		require.NoError(t, err)
		_, err = bucket.readAt(t.Context(), "shard", make([]byte, len(content)), 0)
		knownbug.ExpectFailure(t, "public-3", err)
	})
}

func TestCopyOfAChainAcrossBucketsUsesTheCopiedParent(t *testing.T) {
	reference, err := formatReference(&s3Location{bucket: "daily", prefix: "chain/monday/"}, &s3Location{bucket: "weekly", prefix: "chain/sunday/"})
	require.NoError(t, err)
	config := S3Config{Endpoint: "http://127.0.0.1", AccessKeyID: "id", SecretAccessKey: "secret"}
	parent, err := resolveReference(&s3Location{bucket: "archive", prefix: "chain/monday/"}, reference, config)
	require.NoError(t, err)
	var violation error
	if expected, actual := "s3://archive/chain/sunday", parent.describe(""); actual != expected {
		violation = fmt.Errorf("expected the parent %s, actual %s", expected, actual)
	}
	knownbug.ExpectFailure(t, "public-2", violation)
}

func TestRelativeLocationResolvesBehindASymbolicLink(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"volume/work", "volume/backups"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o700))
	}
	require.NoError(t, os.Symlink(filepath.Join(root, "volume/work"), filepath.Join(root, "link")))
	t.Chdir(filepath.Join(root, "link"))
	require.DirExists(t, "../backups")
	_, err := directory("../backups").getURL()
	knownbug.ExpectFailure(t, "operator-8", err)
}
