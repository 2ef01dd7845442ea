package wire

import (
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const maxSiteBytes = 63

// ValidateSite accepts the empty name.
func ValidateSite(site string) error {
	const alphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	if site != "" && (len(site) > maxSiteBytes || !strings.Contains(alphanumerics, site[:1]) || strings.Trim(site, alphanumerics+"._-") != "") {
		return apierror.New(apierror.InvalidArgument,
			"site is %.80q, expected up to %d letters, digits, dots, hyphens and underscores that start with a letter or digit", site, maxSiteBytes)
	}
	return nil
}
