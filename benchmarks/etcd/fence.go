package main

import (
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// fence keeps an abandoned attempt from overwriting a lane's later writes. etcd does not deduplicate
// requests, and an isolated member still forwards those that it has received once it is reconnected.
// Every attempt requires that key is unmodified since revision, and a retry modifies it.
type fence struct {
	key      string
	revision int64
	// hasAbandonedAttempt is true from a failed attempt until the next response.
	hasAbandonedAttempt bool
}

// commitOperations returns the revision at which operations were applied. After an error, call it
// again with the same operations.
func (f *fence) commitOperations(transaction clientv3.Txn, operations []clientv3.Op) (revision int64, err error) {
	if f.hasAbandonedAttempt {
		operations = append(slices.Clip(operations), clientv3.OpPut(f.key, ""))
	}
	response, err := transaction.If(clientv3.Compare(clientv3.ModRevision(f.key), "=", f.revision)).Then(operations...).Else(clientv3.OpGet(f.key)).Commit()
	if err != nil {
		f.hasAbandonedAttempt = true
		return 0, err
	}
	revision = response.Header.Revision
	if !response.Succeeded { // An earlier retry was applied.
		revision = response.Responses[0].GetResponseRange().Kvs[0].ModRevision
	}
	if f.hasAbandonedAttempt {
		f.revision, f.hasAbandonedAttempt = revision, false
	}
	return revision, nil
}
