package gateway

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormMayHaveAsManyParametersAsAListHasItems(t *testing.T) {
	expected := make([]string, 1<<16)
	for index := range expected {
		expected[index] = strconv.Itoa(index)
	}
	form := "cursor=" + strings.Join(expected, "&cursor=")
	var parameters query
	require.NoError(t, parameters.addEncoded("cursor=from+the+URL"))
	require.NoError(t, parameters.addEncoded(form))
	require.Equal(t, slices.Insert(expected, 0, "from the URL"), parameters.takeAll("cursor"))

	require.ErrorContains(t, new(query).addEncoded(form+"&cursor=A"), "65537")
	require.ErrorContains(t, new(query).addEncoded("group=dock&cursor=%zz"), "malformed")
}
