package doorbell

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// SlowSubscriberTimeout is how long a send to a subscriber may stay blocked.
const SlowSubscriberTimeout = 5 * time.Second

// ErrSlowSubscriber ends a watch stream whose send stayed blocked for SlowSubscriberTimeout.
var ErrSlowSubscriber = apierror.New(apierror.SlowSubscriber, "the watch stream was not read for %s; resume from the last cursors", SlowSubscriberTimeout)

// frameSender is the part of rpc.Sender that a subscriber uses.
type frameSender interface {
	Send(parts ...[]byte) error
	IsWritable() bool
}

// subscriber is one watch stream. It has at most one frame in flight, which lasts until its sender is writable again.
type subscriber struct {
	sender         frameSender
	wakeDispatcher signal
	// unservedVisits counts the dispatcher's visits from the one that passed a frame until that frame is
	// sent. It is 0 while no frame is in flight.
	unservedVisits atomic.Int64
	disconnect     context.CancelCauseFunc

	// The remaining fields are guarded by Relay.mutex.
	selection *selection
	cohort    *cohort
	// version is the table version of the last frame. The subscriber has every root up to it, except:
	version uint64
	// withheldVersions are the versions at which shards were first withheld for lack of a confirmation.
	withheldVersions map[uint32]uint64
	sentAt           time.Time
	blockedDuration  time.Duration
}

// getSentVersion returns the table version up to which s has shard.
func (s *subscriber) getSentVersion(shard uint32) uint64 {
	if version, found := s.withheldVersions[shard]; found {
		return version
	}
	return s.version
}

// ServeWatch sends frames to one subscriber until the stream ends, the subscriber is too slow, or the
// relay closes. The caller must end the stream when it returns, which discards an unsent frame.
func (r *Relay) ServeWatch(request *rootdiffv1.WatchFramesRequest, stream grpc.ServerStream) error {
	return r.serveSubscriber(stream.Context(), request, func(onWritable func()) frameSender { return rpc.NewSender(stream, onWritable) })
}

func (r *Relay) serveSubscriber(parent context.Context, request *rootdiffv1.WatchFramesRequest, newSender func(onWritable func()) frameSender) error {
	topology := r.config.GetTopology()
	if topology == nil {
		return r.newNoShardMapError()
	}
	shards, err := wire.SelectShards(request.Shards, topology.ShardCount)
	if err != nil {
		return err
	}
	ctx, disconnect := context.WithCancelCause(parent)
	defer disconnect(nil)
	s := &subscriber{wakeDispatcher: r.wake, disconnect: disconnect}
	s.sender = newSender(s.finishFrame)
	r.addSubscriber(s, shards, topology)
	defer r.removeSubscriber(s)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.ctx.Done():
		return errClosed
	}
}

func (r *Relay) newNoShardMapError() error {
	return apierror.New(apierror.Unavailable, "node %d has no shard map yet", r.config.NodeID)
}

// delivery is a frame that the dispatcher has passed to a subscriber.
type delivery struct {
	subscriber *subscriber
	frame      *frame
}

// sendFrames never blocks. The frames of one cohort share a goroutine, because waking one per subscriber costs as much as the write.
func sendFrames(deliveries []delivery) {
	for _, delivery := range deliveries {
		if err := delivery.subscriber.sendFrame(delivery.frame); err != nil {
			delivery.subscriber.disconnect(err)
		}
	}
}

func (s *subscriber) sendFrame(frame *frame) error {
	// The process may have been paused since the frame was built.
	if frame.hasDoorbells && time.Until(frame.expiresAt) < 0 {
		return apierror.New(apierror.Unavailable, "the relay was delayed past the retention margin; resume from the last cursors")
	}
	err := s.sender.Send(frame.encoded)
	if err == nil && s.sender.IsWritable() {
		s.finishFrame()
	}
	return err
}

// finishFrame ends the flight of a frame, and wakes the dispatcher if it has skipped s meanwhile.
func (s *subscriber) finishFrame() {
	if s.unservedVisits.Swap(0) > 1 {
		wait.Notify(s.wakeDispatcher)
	}
}

func (r *Relay) addSubscriber(s *subscriber, shards []uint32, topology *rootdiffv1.Topology) {
	key := make([]byte, 0, 2*len(shards))
	for _, shard := range shards {
		key = binary.AppendUvarint(key, uint64(shard))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.prepareEntries(topology)
	s.selection = r.selections[string(key)]
	if s.selection == nil {
		s.selection = &selection{key: string(key), shards: shards}
		r.selections[s.selection.key] = s.selection
		for _, shard := range shards {
			entry := &r.table.entries[shard]
			entry.selectionCount++
			if !entry.isRequested {
				r.schedulePlan()
			}
		}
	}
	s.selection.subscriberCount++
	index := slices.IndexFunc(r.cohorts, func(c *cohort) bool { return len(c.subscribers) < cohortSize })
	if index < 0 {
		index, r.cohorts = len(r.cohorts), append(r.cohorts, &cohort{})
	}
	s.cohort = r.cohorts[index]
	s.cohort.subscribers = append(s.cohort.subscribers, s)
	r.stats.SubscriberCount++
	wait.Notify(r.wake)
}

func (r *Relay) removeSubscriber(s *subscriber) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.SubscriberCount--
	s.cohort.subscribers = slices.DeleteFunc(s.cohort.subscribers, func(other *subscriber) bool { return other == s })
	s.selection.subscriberCount--
	if s.selection.subscriberCount == 0 {
		delete(r.selections, s.selection.key)
		for _, shard := range s.selection.shards {
			r.table.entries[shard].selectionCount--
		}
	}
}
