package wire

import "bytes"

// pushedChanges iterates over the changes of a push.
type pushedChanges struct {
	push   *Push
	reader ChangeReader
	// change is valid if hasChange, and packed and fingerprints are its bytes.
	change               Change
	hasChange            bool
	packed, fingerprints []byte
	readCount            int
}

func newPushedChanges(push *Push) pushedChanges {
	c := pushedChanges{push: push, reader: NewChangeReader(push.Changes)}
	c.advance()
	return c
}

func (c *pushedChanges) advance() {
	unread := c.push.Changes[len(c.push.Changes)-c.reader.Len():]
	if c.hasChange = c.readCount < int(c.push.ChangeCount) && c.reader.Next(&c.change); c.hasChange {
		c.packed, c.fingerprints = unread[:len(unread)-c.reader.Len()], c.push.Fingerprints[c.readCount*FingerprintBytes:][:FingerprintBytes]
		c.readCount++
	}
}

func (c *pushedChanges) isComplete() bool {
	return c.readCount == int(c.push.ChangeCount) && c.reader.Len() == 0
}

// MergePushes overwrites merged with the net diff of two consecutive pushes, in the capacity of its slices. It returns false
// if they are malformed, or if a key may have changed back and only its old value could tell.
func MergePushes(merged, earlier, later *Push, hasOldValues bool) bool {
	changes, fingerprints := merged.Changes[:0], merged.Fingerprints[:0]
	first, second := newPushedChanges(earlier), newPushedChanges(later)
	for first.hasChange || second.hasChange {
		order := -1
		if !first.hasChange {
			order = 1
		} else if second.hasChange {
			order = bytes.Compare(first.change.Key, second.change.Key)
		}
		if order != 0 {
			source := &first
			if order > 0 {
				source = &second
			}
			changes, fingerprints = append(changes, source.packed...), append(fingerprints, source.fingerprints...)
			source.advance()
			continue
		}
		change, oldFingerprint, fingerprint := second.change, first.fingerprints[:FingerprintBytes/2], second.fingerprints[FingerprintBytes/2:]
		change.Kind, change.OldValue = composeKinds(first.change.Kind, second.change.Kind), first.change.OldValue
		mayHaveReverted := change.Kind == ChangeUpdate && bytes.Equal(oldFingerprint, fingerprint)
		if mayHaveReverted && !hasOldValues {
			return false
		}
		if change.Kind != 0 && (!mayHaveReverted || !bytes.Equal(change.OldValue, change.Value)) {
			changes, fingerprints = AppendChange(changes, change), append(append(fingerprints, oldFingerprint...), fingerprint...)
		}
		first.advance()
		second.advance()
	}
	*merged = Push{PushAddress: later.PushAddress, Kind: min(earlier.Kind, later.Kind), Depth: min(earlier.Depth, later.Depth), FromGeneration: earlier.FromGeneration,
		To: later.To, ChangeCount: uint32(len(fingerprints) / FingerprintBytes), Changes: changes, Fingerprints: fingerprints}
	return first.isComplete() && second.isComplete()
}

// composeKinds returns the kind of two consecutive changes of a key, or 0 if it is absent before and after them.
func composeKinds(earlier, later ChangeKind) ChangeKind {
	switch {
	case earlier == ChangeAdd && later == ChangeDelete:
		return 0
	case earlier == ChangeAdd:
		return ChangeAdd
	case later == ChangeDelete:
		return ChangeDelete
	}
	return ChangeUpdate
}
