package wire

import (
	"time"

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

// ErrMemberUnreachable is the cause with which a proxy cancels the Follow of a member that will not return. Its shards then
// pass on at once, even if it has a fixed ID.
var ErrMemberUnreachable = apierror.New(apierror.Unavailable, "the member's machine has acknowledged no data for %s", GroupLeaseDuration-GroupHeartbeatInterval)
