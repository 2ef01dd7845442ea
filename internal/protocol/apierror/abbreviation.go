package apierror

import (
	"slices"
	"strings"
)

// An error often quotes its caller's input, and quoting binary data quadruples it. So arguments are cut before they are formatted.
const (
	// messageEndBytes is what a message keeps of each end. A status carries it twice, percent-encoded and in base64, and many
	// gRPC libraries accept only 8 KiB of metadata.
	messageEndBytes    = 640
	maxQuotedKeyBytes  = 256
	maxQuotedItemCount = 8
	maxQuotedItemBytes = 64
	ellipsis           = "..."
)

// shortenMessage keeps both ends of message.
func shortenMessage(message string) string {
	if len(message) <= 2*messageEndBytes {
		return message
	}
	return strings.ToValidUTF8(message[:messageEndBytes]+ellipsis+message[len(message)-messageEndBytes:], "")
}

// abbreviateArguments replaces the long texts, keys and lists among arguments with shorter copies.
func abbreviateArguments(arguments []any) {
	for index, argument := range arguments {
		switch argument := argument.(type) {
		case string:
			if len(argument) > 2*messageEndBytes {
				arguments[index] = shortenMessage(argument)
			}
		case []byte:
			if len(argument) > maxQuotedKeyBytes {
				arguments[index] = abbreviateItem(argument, maxQuotedKeyBytes)
			}
		case [][]byte:
			arguments[index] = abbreviateList(argument)
		case []string:
			arguments[index] = abbreviateList(argument)
		}
	}
}

func abbreviateItem[Item string | []byte](item Item, maxBytes int) Item {
	if len(item) <= maxBytes {
		return item
	}
	return Item(string(item[:maxBytes]) + ellipsis)
}

func abbreviateList[Item string | []byte](items []Item) []Item {
	kept := slices.Clone(items[:min(len(items), maxQuotedItemCount)])
	for index, item := range kept {
		kept[index] = abbreviateItem(item, maxQuotedItemBytes)
	}
	if len(kept) < len(items) {
		kept = append(kept, Item(ellipsis))
	}
	return kept
}
