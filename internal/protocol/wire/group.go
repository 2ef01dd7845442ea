package wire

import "time"

// A member of a consumer group renews its lease four times per lease, so one call may time out and be
// repeated on another node. A dead member's shards pass on at the end of its lease.
const (
	GroupHeartbeatInterval = 500 * time.Millisecond
	GroupLeaseDuration     = 2 * time.Second
	GroupHeartbeatTimeout  = GroupLeaseDuration / 2
)

// MaxConsumerNameBytes bounds the name of a consumer, an instance, a group or a member.
const MaxConsumerNameBytes = 128
