package recordfile

import (
	"testing"

	"github.com/fourwinds-freight/rootdiff/internal/testing/propertyseed"
)

func TestMain(m *testing.M) { propertyseed.Main(m) }
