//go:build s3

package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const bucketURL = "s3://backups"

// startS3Server runs SeaweedFS on loopback, with one static credential and the bucket of bucketURL.
func startS3Server(t *testing.T) S3Config {
	directory := t.TempDir()
	config := S3Config{AccessKeyID: "test-id", SecretAccessKey: "test-secret", Region: "us-east-1"}
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		config.AccessKeyID, config.SecretAccessKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for _, flag := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		port, reservation, err := localcluster.ReservePort()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reservation.Close() })
		arguments, config.Endpoint = append(arguments, fmt.Sprintf("-%s=%d", flag, port)), cmp.Or(config.Endpoint, "http://"+localcluster.FormatAddress(port))
	}
	var output bytes.Buffer
	server := exec.Command("weed", arguments...)
	server.Dir, server.Stdout, server.Stderr, server.Env = directory, &output, &output, []string{"HOME=" + directory, "TMPDIR=" + directory}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		if t.Failed() {
			t.Logf("end of the server's log:\n%s", output.Bytes()[max(output.Len()-4096, 0):])
		}
	})
	opened, err := openLocation(bucketURL, config)
	require.NoError(t, err)
	bucket := opened.(*s3Location)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_ = bucket.client.MakeBucket(t.Context(), bucket.bucket, minio.MakeBucketOptions{}) // An earlier attempt may have made it.
		assert.NoError(collect, bucket.commitFile(t.Context(), "ready", []byte("ready")))
	}, 2*time.Minute, 200*time.Millisecond)
	return config
}

// startProxy returns config for a proxy whose requests pass through handle.
func startProxy(t *testing.T, config S3Config, handle func(*http.Request) (*http.Response, error)) S3Config {
	target, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.FlushInterval, proxy.ErrorLog = roundTripFunc(handle), -1, log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	config.Endpoint = server.URL
	return config
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestS3(t *testing.T) {
	config := startS3Server(t)
	for name, test := range map[string]func(*fixture){
		"random_chain": testRandomChain, "damaged_chain": testDamagedChain, "large_shard": testLargeShardOverBrokenConnections,
		"interruption": testInterruptionBeforeEachRequest, "two_runs": testTwoRunsAtOneURL, "mixed_chain": testChainAcrossStores, "refusals": testRefusals,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, bucketURL+"/"+name+"/ü+ %25", config, 0)) })
	}
}

// The shard's file has several parts and ranges. Every third response ends early, and that of the manifest's upload is lost.
func testLargeShardOverBrokenConnections(f *fixture) {
	source := rand.NewChaCha8([32]byte{})
	for index := range 2*partBytes>>20 + 1 {
		key, value := fmt.Sprint("{large}", index), make([]byte, 1<<20)
		_, _ = source.Read(value)
		require.NoError(f, f.store.PutAsync(f.Context(), []byte(key), value, nil))
		f.expected[key] = string(value)
	}
	require.NoError(f, f.store.Flush(f.Context()))
	var readCount, manifestWriteCount atomic.Int32
	f.s3 = startProxy(f.T, f.s3, func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		switch {
		case err != nil:
		case request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, manifestFileName) && manifestWriteCount.Add(1) == 1:
			return nil, errors.Join(response.Body.Close(), io.ErrClosedPipe)
		case request.Header.Get("Range") != "" && readCount.Add(1)%3 == 0:
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, response.ContentLength/2), iotest.ErrReader(io.ErrClosedPipe)), response.Body}
		}
		return response, err
	})
	f.createBackup("backup", "", CreateOptions{})
	require.EqualValues(f, 2, manifestWriteCount.Load())
	f.requireRestore("backup", testShardCount, f.expected)
}

// From some request on none arrives, as after a kill. The backup then either does not exist, or is complete.
func testInterruptionBeforeEachRequest(f *fixture) {
	f.changeRecords(200)
	f.createBackup("parent", "", CreateOptions{})
	f.changeRecords(200)
	for allowedCount := int32(0); ; allowedCount++ {
		ctx, cancel := context.WithCancel(f.Context())
		var requestCount atomic.Int32
		proxied := startProxy(f.T, f.s3, func(request *http.Request) (*http.Response, error) {
			if requestCount.Add(1) <= allowedCount {
				return http.DefaultTransport.RoundTrip(request)
			}
			cancel()
			return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}, Body: http.NoBody}, nil
		})
		name := fmt.Sprint("backup", allowedCount)
		_, err := Create(ctx, f.store, f.getURL(name), CreateOptions{S3: proxied, Since: f.getURL("parent")})
		cancel()
		if err == nil {
			require.Greater(f, allowedCount, int32(testShardCount))
			f.requireRestore(name, testShardCount, f.expected)
			return
		}
		require.Greater(f, requestCount.Load(), allowedCount, "%v", err)
		require.Error(f, f.verifyBackup(name))
	}
}

// The second run starts after the first has found the prefix empty, and finishes first.
func testTwoRunsAtOneURL(f *fixture) {
	f.changeRecords(200)
	var hasStarted atomic.Bool
	secondEnded := make(chan struct{})
	proxied := startProxy(f.T, f.s3, func(request *http.Request) (*http.Response, error) {
		if request.Method != http.MethodGet && !hasStarted.Swap(true) {
			f.changeRecords(200)
			f.createBackup("backup", "", CreateOptions{})
			close(secondEnded)
		} else if request.Method != http.MethodGet {
			<-secondEnded
		}
		return http.DefaultTransport.RoundTrip(request)
	})
	_, err := Create(f.Context(), f.store, f.getURL("backup"), CreateOptions{S3: proxied})
	require.ErrorIs(f, err, os.ErrExist)
	files, err := f.openLocation("backup").listFiles(f.Context())
	require.NoError(f, err)
	require.Len(f, files, testShardCount+1)
	f.requireRestore("backup", testShardCount, f.expected)
}

func testChainAcrossStores(f *fixture) {
	var parentURL string
	for _, url := range []string{f.getURL("first"), filepath.Join(f.TempDir(), "second"), f.getURL("third")} {
		f.changeRecords(200)
		manifest, err := Create(f.Context(), f.store, url, CreateOptions{S3: f.s3, Since: parentURL})
		require.NoError(f, err)
		require.Equal(f, parentURL != "", manifest.Parent != nil)
		parentURL = url
	}
	f.requireRestore("third", testShardCount, f.expected)
}

// A refusal of the server is no damage.
func testRefusals(f *fixture) {
	f.createBackup("backup", "", CreateOptions{})
	f.createBackup("back", "", CreateOptions{})
	_, err := Create(f.Context(), f.store, f.getURL("backup"), CreateOptions{S3: f.s3})
	require.ErrorContains(f, err, "expected an empty or new directory")
	require.ErrorContains(f, f.verifyBackup("absent"), "is not a backup")
	_, err = Create(f.Context(), f.store, "s3://absent/backup", CreateOptions{S3: f.s3})
	require.ErrorContains(f, err, "bucket")
	f.s3.SecretAccessKey = "wrong"
	err = f.verifyBackup("backup")
	require.ErrorContains(f, err, "signature")
	require.NotErrorIs(f, err, ErrDamaged)
}
