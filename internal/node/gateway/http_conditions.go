package gateway

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A condition that is ignored turns a guarded write into an overwrite. So whatever looks like a condition is
// either evaluated or refused, including the null, false or empty value that an unset variable produces.

const (
	matchHeader     = "If-Match"
	noneMatchHeader = "If-None-Match"
	anyETag         = "*"
)

// etagPattern matches "*", an entity tag, or a value hash without its quotes. Proxies that compress a
// response add "W/".
var etagPattern = regexp.MustCompile(`^(\*|(W/)?"[^"]*"|[0-9a-fA-F]{64})$`)

func formatETag(valueHash tree.Hash) string { return `"` + valueHash.String() + `"` }

// parseETags returns the entity tags of header, each as anyETag or in quotes.
func (e *httpCall) parseETags(header string) (tags []string, _ error) {
	for _, value := range e.request.Header.Values(header) {
		for tag := range strings.SplitSeq(value, ",") {
			tag = strings.TrimSpace(tag)
			if !etagPattern.MatchString(tag) {
				return nil, newInvalidArgument("%s is %q, expected * or ETags in double quotes", header, value)
			}
			if tag != anyETag {
				tag = `"` + strings.Trim(strings.TrimPrefix(tag, "W/"), `"`) + `"`
			}
			tags = append(tags, tag)
		}
	}
	return tags, nil
}

func (e *httpCall) parseConditionHeaders() (match, noneMatch []string, err error) {
	match, err = e.parseETags(matchHeader)
	if err == nil {
		noneMatch, err = e.parseETags(noneMatchHeader)
	}
	return match, noneMatch, err
}

func matchesETag(tags []string, valueHash tree.Hash) bool {
	return slices.Contains(tags, anyETag) || slices.Contains(tags, formatETag(valueHash))
}

// refuseOtherConditionHeaders refuses every header whose name starts with "If", such as If-Unmodified-Since or a
// misspelling, except supportedHeaders.
func (e *httpCall) refuseOtherConditionHeaders(expectation string, supportedHeaders ...string) error {
	for name := range e.request.Header {
		if strings.HasPrefix(name, "If") && !slices.Contains(supportedHeaders, name) {
			return newInvalidArgument("header %s is not supported here; %s", name, expectation)
		}
	}
	return nil
}

// parseCondition sets the condition of operation from the request's headers.
func (e *httpCall) parseCondition(operation *client.Operation) error {
	const expectation = "a write takes If-Match with one ETag or *, or If-None-Match: *"
	if err := e.refuseOtherConditionHeaders(expectation, matchHeader, noneMatchHeader); err != nil {
		return err
	}
	match, noneMatch, err := e.parseConditionHeaders()
	switch {
	case err != nil || len(match)+len(noneMatch) == 0:
		return err
	case len(match)+len(noneMatch) > 1 || len(noneMatch) == 1 && noneMatch[0] != anyETag:
		return newInvalidArgument("If-Match is %s and If-None-Match is %s; %s", match, noneMatch, expectation)
	case len(noneMatch) == 1:
		operation.Condition = client.ConditionAbsent
	case match[0] == anyETag:
		operation.Condition = client.ConditionPresent
	default:
		valueHash, err := tree.ParseHash(strings.Trim(match[0], `"`))
		if err != nil {
			return apierror.New(apierror.ConditionFailed, "If-Match is %s, which matches no value: an ETag has 64 hexadecimal digits", match[0])
		}
		operation.Condition, operation.ValueHash = client.ConditionValueHash, valueHash
	}
	return nil
}
