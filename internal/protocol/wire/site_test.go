package wire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateSite(t *testing.T) {
	for _, site := range []string{"", "a", "eu-north-1", "DC_2.old", strings.Repeat("a", maxSiteBytes)} {
		require.NoError(t, ValidateSite(site))
	}
	for _, site := range []string{"-a", "a/b", "a b", "a,b", "å", strings.Repeat("a", maxSiteBytes+1)} {
		require.Error(t, ValidateSite(site), site)
	}
}
