package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

const (
	maxLabelBytes  = 80
	labelHashBytes = 12
)

// AbbreviateLabel returns text if it is short, and otherwise its start and a hash of all of it, so
// that different texts keep different labels.
func AbbreviateLabel(text string) string {
	if len(text) <= maxLabelBytes {
		return text
	}
	hash := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%s...%x", strings.ToValidUTF8(text[:maxLabelBytes-len("...")-2*labelHashBytes], ""), hash[:labelHashBytes])
}
