package apierror

import (
	"encoding/base64"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestStatusOfLongMessageFitsMetadataLimit(t *testing.T) {
	for _, character := range []string{"k", "\xff", "€"} {
		status := New(NotFound, "key %q does not exist", strings.Repeat(character, 4096)).GRPCStatus()
		details, err := proto.Marshal(status.Proto())
		require.NoError(t, err)
		require.Less(t, len(url.PathEscape(status.Message()))+base64.StdEncoding.EncodedLen(len(details)), 7<<10)
		require.Regexp(t, `^not_found: key ".*" does not exist$`, Convert(status.Err()).Error())
	}
}
