package rpc

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// protocolVersionHeader is the metadata entry in which every call of a node or a Go client names its protocol version.
const protocolVersionHeader = "rootdiff-protocol"

// protocolVersionCredentials adds protocolVersionHeader to each call.
type protocolVersionCredentials struct{}

func (protocolVersionCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{protocolVersionHeader: strconv.Itoa(wire.LatestFormatVersion)}, nil
}

func (protocolVersionCredentials) RequireTransportSecurity() bool { return false }

// CheckProtocolVersion refuses a call of a node or a Go client of another version. Versions 1 to 3 neither send nor check the
// header, so the services that they share with later versions have other names, and each side refuses the other's.
//
// The code is one that ends a client's call at once, and that stops no node: the caller may belong to another cluster.
func CheckProtocolVersion(method string, headers metadata.MD) error {
	for _, prefix := range []string{"/rootdiff.peer.v1.", "/rootdiff.v1.Replica/", "/rootdiff.v1.Push/"} {
		if strings.HasPrefix(method, prefix) {
			return newProtocolVersionError("3 or earlier")
		}
	}
	for _, actual := range headers[protocolVersionHeader] {
		if actual != strconv.Itoa(wire.LatestFormatVersion) {
			return newProtocolVersionError(strconv.QuoteToASCII(actual[:min(len(actual), 16)]))
		}
	}
	return nil
}

func newProtocolVersionError(actual string) error {
	return apierror.New(apierror.InvalidArgument, "expected protocol version %d, actual %s; run the same release on all nodes, and build Go clients with it",
		wire.LatestFormatVersion, actual)
}
