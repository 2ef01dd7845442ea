package wire

import (
	"time"
)

const (
	// MaxPushBytes bounds the changes of one push. A longer diff is read in pages, whose fixed costs it outweighs.
	MaxPushBytes = MaxPageBytes / 2
	// MinProgressInterval and MaxProgressInterval bound PushSubscription.progress_interval_ms.
	MinProgressInterval = 250 * time.Millisecond
	MaxProgressInterval = 20 * time.Second
	// MinPushHeartbeatInterval is the PushHeartbeat.Interval of a node that has few subscribers.
	MinPushHeartbeatInterval = 250 * time.Millisecond
	// FingerprintBytes is the size of a change's element of Push.Fingerprints.
	FingerprintBytes = 4
	// compressedPushFlag shares a byte with Push.Depth.
	compressedPushFlag = 0x80
)

// PushHeartbeat begins each message of a push stream.
type PushHeartbeat struct {
	// Clock is the age of the stream.
	Clock time.Duration
	// ConfirmationAge applies to each shard that has had a push and no end. With this message, the receiver has all
	// changes that were committed that long before Clock.
	ConfirmationAge time.Duration
	// PushAge is how long before Clock each root in this message was current.
	PushAge time.Duration
	// Interval is the time within which the next message is due, while the stream has a subscription.
	Interval time.Duration
	// Retention is the cluster's retention period, or 0 if that is unknown.
	Retention time.Duration
}

// GetMaxCursorDelay bounds both the progress interval and the time for which a follower withholds an empty batch. Together they fit in the
// part of the retention margin that a delivered root does not need, so a stored cursor lasts for the retention period after its follower stops.
func GetMaxCursorDelay(retention time.Duration) time.Duration {
	return (GetRetentionMargin(retention) - GetRetentionMargin(0)) / 2
}

// GetMaxPushAge returns for how long after it was current a pushed root may be delivered. That is within the retention margin. A hold
// needs no limit, since it covers each root that a replica has sent under an open slot.
func GetMaxPushAge(retention time.Duration) time.Duration {
	return min(max(retention/200, 1500*time.Millisecond), 45*time.Second)
}

// AppendPushHeartbeat appends a packed heartbeat.
func AppendPushHeartbeat(buffer []byte, h PushHeartbeat) []byte {
	return AppendUvarints(buffer, uint64(h.Clock), uint64(h.ConfirmationAge.Milliseconds()), uint64(h.PushAge.Milliseconds()),
		uint64(h.Interval.Milliseconds()), uint64(h.Retention.Milliseconds()))
}

// ReadPushHeartbeat reads a packed heartbeat.
func (d *Decoder) ReadPushHeartbeat() PushHeartbeat {
	readMilliseconds := func() time.Duration { return time.Duration(d.ReadUvarint()) * time.Millisecond }
	return PushHeartbeat{time.Duration(d.ReadUvarint()), readMilliseconds(), readMilliseconds(), readMilliseconds(), readMilliseconds()}
}

// PushAddress names one period for which a shard belongs to a subscription.
type PushAddress struct {
	SubscriptionID uint64
	Shard          uint32
	// StartNumber differs from that of the shard's earlier periods, whose pushes may still be on their way.
	StartNumber uint32
}

func appendPushAddress(buffer []byte, address PushAddress) []byte {
	return AppendUvarints(buffer, address.SubscriptionID, uint64(address.Shard), uint64(address.StartNumber))
}

func (d *Decoder) readPushAddress() PushAddress {
	return PushAddress{d.ReadUvarint(), uint32(d.ReadUvarint()), uint32(d.ReadUvarint())}
}

func appendPackedRoot(buffer []byte, root *Root) []byte {
	return append(AppendUvarints(buffer, root.Epoch, root.Generation), root.Hash[:]...)
}

func (d *Decoder) readPackedRoot(root *Root) {
	root.Position = d.ReadPosition()
	copy(root.Hash[:], d.ReadFixed(uint64(len(root.Hash))))
}

// PushShardRequest adds a shard to a subscription, or removes it if StartNumber is 0.
type PushShardRequest struct {
	PushAddress
	// The first push leads from From to a root at or after MinGeneration.
	From          Root
	MinGeneration uint64
}

// AppendPushShardRequest appends a packed request.
func AppendPushShardRequest(buffer []byte, request *PushShardRequest) []byte {
	buffer = appendPushAddress(buffer, request.PushAddress)
	if request.StartNumber == 0 {
		return buffer
	}
	return AppendUvarints(appendPackedRoot(buffer, &request.From), request.MinGeneration)
}

// ReadPushShardRequest reads a packed request.
func (d *Decoder) ReadPushShardRequest() (request PushShardRequest) {
	if request.PushAddress = d.readPushAddress(); request.StartNumber != 0 {
		d.readPackedRoot(&request.From)
		request.MinGeneration = d.ReadUvarint()
	}
	return request
}

// PushKind says what a Push reports.
type PushKind uint8

const (
	// PushDiff follows a write to a key of the filter. It has no change if all such keys have changed back.
	PushDiff PushKind = iota
	// PushProgress says that no key of the filter was written.
	PushProgress
	// PushRefused removes the shard because of its diff or its consumer, which should read pages.
	PushRefused
	// PushUnavailable removes the shard because of its replica, so another replica may continue.
	PushUnavailable
)

// IsEnd reports whether the node has removed the shard from the subscription.
func (k PushKind) IsEnd() bool { return k >= PushRefused }

// Push is a complete diff of one shard, from the target of its previous one, or else an end, which has no further fields.
type Push struct {
	PushAddress
	Kind PushKind
	// Depth is the minimum write-back depth of the roots that the diff covers, whatever its filter.
	Depth uint8
	// FromGeneration lets the receiver verify that the pushes are consecutive.
	FromGeneration uint64
	To             Root
	ChangeCount    uint32
	// Changes is packed by AppendChange, in key order. If IsCompressed, it is then passed through CompressChanges.
	Changes      []byte
	IsCompressed bool
	// Fingerprints has two bytes of the hash of each change's old value, and two of its new value. They tell a receiver
	// that merges consecutive pushes that a key has not changed back.
	Fingerprints []byte
}

// AppendPushHeader appends a packed push up to its changes, of which changeBytes must follow, and then its fingerprints.
// It ignores those two fields of push.
func AppendPushHeader(buffer []byte, push *Push, changeBytes int) []byte {
	buffer = append(appendPushAddress(buffer, push.PushAddress), byte(push.Kind))
	if push.Kind.IsEnd() {
		return buffer
	}
	depth := push.Depth
	if push.IsCompressed {
		depth |= compressedPushFlag
	}
	return AppendUvarints(appendPackedRoot(append(buffer, depth), &push.To), push.FromGeneration, uint64(push.ChangeCount), uint64(changeBytes))
}

// ReadPush overwrites push, whose bytes then alias the decoder's data.
func (d *Decoder) ReadPush(push *Push) {
	*push = Push{PushAddress: d.readPushAddress(), Kind: PushKind(d.ReadUint8())}
	if push.Kind.IsEnd() {
		return
	}
	depth := d.ReadUint8()
	push.Depth, push.IsCompressed = min(depth&^compressedPushFlag, MaxDepth), depth&compressedPushFlag != 0
	d.readPackedRoot(&push.To)
	push.FromGeneration, push.ChangeCount, push.Changes = d.ReadUvarint(), uint32(d.ReadUvarint()), d.ReadBytes()
	push.Fingerprints = d.ReadFixed(uint64(push.ChangeCount) * FingerprintBytes)
}
