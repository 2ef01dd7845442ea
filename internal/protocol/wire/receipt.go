package wire

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	receiptPrefix    = "g1."
	receiptSeparator = "~"
)

// Receipt is what a member confirms if the cluster stores its cursors: the batches of one lease that it has finished.
// It has all that the coordinator needs to undo their effect if the lease had ended, however long ago.
type Receipt struct {
	Shard uint32
	// LeaseID and RewindCount are those of the ShardLease under which the last batch was read.
	LeaseID, RewindCount uint64
	// BatchCount is the number of batches in this lease that may have changed the copy, failed ones included.
	BatchCount uint64
	// Cursor is that of the last batch that succeeded. SafeCursor is one that the coordinator has stored during this
	// lease, so only batches after it can have been applied late. Empty means before a snapshot.
	Cursor, SafeCursor string
}

// String returns the URL-safe form that takes the place of a cursor in a confirmation.
func (r Receipt) String() string {
	return fmt.Sprintf("%s%d.%d.%d.%d.%s.%s", receiptPrefix, r.Shard, r.LeaseID, r.RewindCount, r.BatchCount, r.Cursor, r.SafeCursor)
}

// JoinReceipts returns one URL-safe text that confirms all of receipts. Nodes accept more than one from FormatVersion3.
func JoinReceipts(receipts []Receipt) string {
	texts := make([]string, len(receipts))
	for index, receipt := range receipts {
		texts[index] = receipt.String()
	}
	return strings.Join(texts, receiptSeparator)
}

// SplitReceipts returns cursors with each result of JoinReceipts replaced by its receipts.
func SplitReceipts(cursors []string) (texts []string) {
	for _, cursor := range cursors {
		texts = append(texts, strings.SplitN(cursor, receiptSeparator, MaxUnconfirmedLeaseCount+1)...)
	}
	return texts
}

// IsReceipt tells the text of a Receipt from that of a cursor.
func IsReceipt(text string) bool { return strings.HasPrefix(text, receiptPrefix) }

// ParseReceipt is the inverse of Receipt.String. It does not validate the cursors.
func ParseReceipt(text string) (Receipt, error) {
	var numbers [4]uint64
	fields := strings.SplitN(strings.TrimPrefix(text, receiptPrefix), ".", len(numbers)+2)
	isValid := IsReceipt(text) && len(fields) == len(numbers)+2
	for index := 0; isValid && index < len(numbers); index++ {
		number, err := strconv.ParseUint(fields[index], 10, 64)
		numbers[index], isValid = number, err == nil
	}
	if !isValid || numbers[0] != uint64(uint32(numbers[0])) {
		return Receipt{}, apierror.New(apierror.InvalidArgument, "cursor %.40q is truncated or damaged", text)
	}
	return Receipt{Shard: uint32(numbers[0]), LeaseID: numbers[1], RewindCount: numbers[2], BatchCount: numbers[3], Cursor: fields[4], SafeCursor: fields[5]}, nil
}
