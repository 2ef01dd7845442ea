package limits_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestSoleRequestWithTheMostRangesSucceeds(t *testing.T) {
	f := newFixture(t, 1)
	request := &rootdiffv1.ReadRangesRequest{}
	var body []byte
	for index := range 1 << 16 {
		request.Ranges = append(request.Ranges, &rootdiffv1.KeyRange{AfterKey: fmt.Appendf(nil, "%0124d", 2*index), EndKey: fmt.Appendf(nil, "%0124d", 2*index+1)})
		body = fmt.Appendf(body, "{\"after_key\":\"%049d\",\"end_key\":\"%049d\"}\n", 2*index, 2*index+1)
	}
	require.Len(t, body, 8<<20)
	t.Run("HTTP", func(t *testing.T) {
		f.withTest(t).requireBoundedMemory(1, f.newHTTPRequest(http.MethodPost, "/v1/shards/0/ranges", body, 1))
	})
	t.Run("gRPC", func(t *testing.T) {
		f.withTest(t).requireBoundedMemory(1, f.newGRPCRequest(rootdiffv1.Store_ReadRanges_FullMethodName, request, 1))
	})
}
