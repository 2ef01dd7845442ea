package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestConsumerNamesStayText(t *testing.T) {
	var output strings.Builder
	printConsumers(&output, []*rootdiffv1.ConsumerStatus{{Name: "a\nbilling\tonline", Instance: "\x1b[2J"}, {Name: "Zoë"}})
	require.Contains(t, output.String(), `"a\nbilling\tonline"`+"\t"+`"\x1b[2J"`+"\toffline")
	require.Contains(t, output.String(), "\nZoë\t-\toffline")
}
