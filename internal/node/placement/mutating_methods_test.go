package placement

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestEveryAdminChangeReportsAnUnknownOutcome(t *testing.T) {
	isIdempotent := regexp.MustCompile(`^(Init|Status|SafeToStop|CheckRevocation|List\w+)$`).MatchString
	for _, method := range rootdiffv1.Admin_ServiceDesc.Methods {
		fullName := "/" + rootdiffv1.Admin_ServiceDesc.ServiceName + "/" + method.MethodName
		require.Equal(t, !isIdempotent(method.MethodName), slices.Contains(mutatingMethods, fullName), fullName)
	}
}
