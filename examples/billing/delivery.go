package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const deliveryPrefix = "deliveries/"

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// delivery is an event. Diffs carry net state, so a status that passes through "delivered" may never
// be seen. The event therefore has its own key, which is written once and never changed.
type delivery struct {
	ParcelID    string `json:"parcel_id"`
	Customer    string `json:"customer"`
	AmountCents int32  `json:"amount_cents"`
}

// The two keys share the tag {ParcelID}, and so a shard, which an atomic batch requires.
func (d delivery) formatKey() string       { return deliveryPrefix + "{" + d.ParcelID + "}" }
func (d delivery) formatStatusKey() string { return "parcels/{" + d.ParcelID + "}/status" }

func (d delivery) validateFields() error {
	if !identifierPattern.MatchString(d.ParcelID) || !identifierPattern.MatchString(d.Customer) {
		return fmt.Errorf("parcel_id is %q and customer is %q, expected both to match %s", d.ParcelID, d.Customer, identifierPattern)
	}
	if d.AmountCents <= 0 {
		return fmt.Errorf("amount_cents is %d, expected at least 1", d.AmountCents)
	}
	return nil
}

func parseDelivery(key, value []byte) (delivery, error) {
	var parsed delivery
	if err := json.Unmarshal(value, &parsed); err != nil {
		return parsed, err
	}
	if parsed.formatKey() != string(key) {
		return parsed, fmt.Errorf("parcel_id %q does not match key %q", parsed.ParcelID, key)
	}
	return parsed, parsed.validateFields()
}

// recordDelivery writes the event and the parcel's status atomically. A repeat changes nothing and
// succeeds, so the caller may retry after any failure, client.ErrOutcomeUnknown included.
func recordDelivery(ctx context.Context, store *client.Client, event delivery) error {
	if err := event.validateFields(); err != nil {
		return err
	}
	key := []byte(event.formatKey())
	value, err := json.Marshal(event)
	if err != nil {
		return err
	}
	_, err = store.Batch(ctx, []client.Operation{
		{Kind: client.OperationPut, Key: key, Value: value, Condition: client.ConditionAbsent},
		{Kind: client.OperationPut, Key: []byte(event.formatStatusKey()), Value: []byte("delivered")},
	})
	if !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	// This write changes nothing. It compares the values without the read right, which Get would need.
	_, err = store.Put(ctx, key, value, client.IfValueHash(tree.HashValue(value)))
	if errors.Is(err, client.ErrConditionFailed) {
		return fmt.Errorf("parcel %s already has a different delivery at key %s", event.ParcelID, key)
	}
	return err
}
