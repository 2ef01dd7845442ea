package recordfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyTemplateRefusesAnUnpairedSurrogate(t *testing.T) {
	template, err := parseKeyTemplate("parcels/${id}")
	require.NoError(t, err)
	var entry Entry
	require.ErrorContains(t, template.decodeObject([]byte(`{"id": "a\ud800"}`), &entry), `the field "id"`)
	require.NoError(t, template.decodeObject([]byte(`{"id": "a\ud83d\udce6"}`), &entry))
	require.Equal(t, "parcels/a\U0001F4E6", string(entry.Key))
}
