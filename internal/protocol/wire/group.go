package wire

import (
	"time"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// A member of a consumer group renews its lease four times per lease, so one call may time out and be
// repeated on another node. A dead member's shards pass on at the end of its lease.
const (
	GroupHeartbeatInterval = 500 * time.Millisecond
	GroupLeaseDuration     = 2 * time.Second
	GroupHeartbeatTimeout  = GroupLeaseDuration / 2
)

// MaxConsumerNameBytes bounds the name of a consumer, an instance, a group or a member.
const MaxConsumerNameBytes = 128

// MaxUnconfirmedLeaseCount bounds the former leases of a shard that the cursor of a later batch also confirms.
const MaxUnconfirmedLeaseCount = 32

// ValidateConsumerName checks the name of a consumer, a group or a member, which may be empty. subject says which it is.
func ValidateConsumerName(subject, name string) error {
	if len(name) > MaxConsumerNameBytes || !utf8.ValidString(name) {
		return apierror.New(apierror.InvalidArgument, "%s %.40q has %d bytes, expected UTF-8 of at most %d bytes", subject, name, len(name), MaxConsumerNameBytes)
	}
	return nil
}

// ErrMemberUnreachable is the cause with which a proxy cancels the Follow of a member that will not return. Its shards then
// pass on at once, even if it has a fixed ID.
var ErrMemberUnreachable = apierror.New(apierror.Unavailable, "the member's machine has acknowledged no data for %s", GroupLeaseDuration-GroupHeartbeatInterval)
