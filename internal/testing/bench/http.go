package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// maxProfileCount bounds the nodes that are profiled.
const maxProfileCount = 8

// HTTPClient reads the metrics and profiles of nodes. Both fields are optional.
type HTTPClient struct {
	TLS   *tls.Config
	Token string
}

// NewRequest returns a GET request to a node.
func (c HTTPClient) NewRequest(ctx context.Context, address, path string) (*http.Request, error) {
	scheme := "http"
	if c.TLS != nil {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	if token := c.Token; token != "" && (c.TLS != nil || rpc.IsLoopback(address)) {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, nil
}

// FetchPath returns the body of a GET request to a node.
func (c HTTPClient) FetchPath(ctx context.Context, address, path string) ([]byte, error) {
	request, err := c.NewRequest(ctx, address, path)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// SaveProfiles saves, for the first few addresses, nodeN.pprof and, at its end, nodeN-heap.pprof.
func SaveProfiles(ctx context.Context, client HTTPClient, addresses []string, directory string, duration time.Duration) error {
	var profilers errgroup.Group
	for index, address := range addresses[:min(len(addresses), maxProfileCount)] {
		saveProfile := func(path, suffix string) error {
			profile, err := client.FetchPath(ctx, address, "/debug/pprof/"+path)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(directory, fmt.Sprintf("node%d%s.pprof", index+1, suffix)), profile, 0o640)
		}
		profilers.Go(func() error {
			if err := saveProfile(fmt.Sprintf("profile?seconds=%d", max(int(duration.Seconds()), 1)), ""); err != nil {
				return err
			}
			return saveProfile("heap", "-heap")
		})
	}
	return profilers.Wait()
}
