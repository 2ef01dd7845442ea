package wire

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const receiptPrefix = "g2."

// Receipt is what a member confirms if the cluster stores its cursors. It covers the earlier batches of its lease.
type Receipt struct {
	Shard                uint32
	LeaseID, BatchNumber uint64
	// StartsSnapshot marks a receipt that confirms no batch. It commits the root of Cursor as that of the shard's next snapshot.
	StartsSnapshot bool
	Cursor         string
}

// String returns the URL-safe form that takes the place of a cursor in a confirmation.
func (r Receipt) String() string {
	snapshotFlag := 0
	if r.StartsSnapshot {
		snapshotFlag = 1
	}
	return fmt.Sprintf("%s%d.%d.%d.%d.%s", receiptPrefix, r.Shard, r.LeaseID, r.BatchNumber, snapshotFlag, r.Cursor)
}

// IsReceipt tells the text of a Receipt from that of a cursor.
func IsReceipt(text string) bool { return strings.HasPrefix(text, receiptPrefix) }

// ParseReceipt is the inverse of Receipt.String. It does not validate the cursor.
func ParseReceipt(text string) (Receipt, error) {
	var numbers [4]uint64
	fields := strings.SplitN(strings.TrimPrefix(text, receiptPrefix), ".", len(numbers)+1)
	isValid := IsReceipt(text) && len(fields) == len(numbers)+1
	for index := 0; isValid && index < len(numbers); index++ {
		number, err := strconv.ParseUint(fields[index], 10, 64)
		numbers[index], isValid = number, err == nil
	}
	if !isValid || numbers[0] > math.MaxUint32 || numbers[3] > 1 {
		return Receipt{}, apierror.New(apierror.InvalidArgument, "cursor %.40q is truncated or damaged", text)
	}
	return Receipt{Shard: uint32(numbers[0]), LeaseID: numbers[1], BatchNumber: numbers[2], StartsSnapshot: numbers[3] == 1, Cursor: fields[4]}, nil
}
