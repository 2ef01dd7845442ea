package security

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRevokedCertificateExitsAsUnauthenticated(t *testing.T) {
	t.Parallel()
	certificates := createAuthority(t)
	certificates.revokeCertificate(t, "operator")
	n := newNode(t, formatFlags(certificates.getFiles(nodeHost))...)
	n.start(t, credential{files: certificates.getFiles("")})
	flags := append(formatFlags(certificates.getFiles("operator")), "--endpoints", n.GRPCAddress, "--timeout", "2s", "-o", "json")
	for _, arguments := range [][]string{{"status"}, {"get", "key"}, {"put", "key", "value"}} {
		// A busy machine can miss the timeout.
		waitUntil(t, func(collect *assert.CollectT) {
			output, exitCode := runCommand(t, slices.Concat(arguments, flags)...)
			assert.Equal(collect, 8, exitCode, output)
			assert.Contains(collect, output, `"unauthenticated"`)
		})
	}
}
