package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestContainerImageHasRootCertificates(t *testing.T) {
	dockerfile, err := os.ReadFile("../../Dockerfile")
	require.NoError(t, err)
	requirements, err := os.ReadFile("../../go.mod")
	require.NoError(t, err)
	var violation error
	if strings.Contains(string(dockerfile), "\nFROM scratch\n") && !strings.Contains(string(dockerfile), "ca-certificates") &&
		!strings.Contains(string(requirements), "golang.org/x/crypto/x509roots/fallback") {
		violation = errors.New("the image starts from scratch and copies no CA bundle, and the executable embeds none")
	}
	knownbug.ExpectFailure(t, "audit-3", violation)
}
