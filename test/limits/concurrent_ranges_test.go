package limits_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func makeShortRanges(count int) (request *rootdiffv1.ReadRangesRequest, body []byte) {
	request = &rootdiffv1.ReadRangesRequest{}
	for index := range count {
		request.Ranges = append(request.Ranges, &rootdiffv1.KeyRange{AfterKey: fmt.Appendf(nil, "%08d", 2*index), EndKey: fmt.Appendf(nil, "%08d", 2*index+1)})
		body = fmt.Appendf(body, "{\"after_key\":\"%08d\",\"end_key\":\"%08d\"}\n", 2*index, 2*index+1)
	}
	return request, body
}

func TestConcurrentRangeReadsWaitForEachOther(t *testing.T) {
	f := newFixture(t, 1)
	request, body := makeShortRanges(1000)
	for name, sendRequest := range map[string]func(context.Context) error{
		"gRPC": f.newGRPCRequest(rootdiffv1.Store_ReadRanges_FullMethodName, request, 1),
		"HTTP": f.newHTTPRequest(http.MethodPost, "/v1/shards/0/ranges", body, 1),
	} {
		callers, ctx := errgroup.WithContext(f.ctx)
		for range 200 {
			callers.Go(func() error { return sendRequest(ctx) })
		}
		require.NoError(t, callers.Wait(), name)
	}
}
