package client

import (
	"cmp"
	"slices"
)

// shardQueue orders shards by their sequence numbers, and reuses its capacity. Most are appended.
type shardQueue struct {
	items []queuedShard
	head  int
}

type queuedShard struct {
	shard          *followedShard
	sequenceNumber uint64
}

func (q *shardQueue) isEmpty() bool { return q.head == len(q.items) }

func (q *shardQueue) push(shard *followedShard) {
	item := queuedShard{shard, shard.sequenceNumber}
	if q.isEmpty() || item.sequenceNumber >= q.items[len(q.items)-1].sequenceNumber {
		q.items = append(q.items, item)
		return
	}
	index, _ := slices.BinarySearchFunc(q.items[q.head:], item, func(a, b queuedShard) int { return cmp.Compare(a.sequenceNumber, b.sequenceNumber) })
	q.items = slices.Insert(q.items, q.head+index, item)
}

func (q *shardQueue) getFirst() *followedShard { return q.items[q.head].shard }

func (q *shardQueue) pop() *followedShard {
	shard := q.getFirst()
	q.head++
	if 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return shard
}
