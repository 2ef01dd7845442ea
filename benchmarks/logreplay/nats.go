package main

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"net/netip"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	// subject is also the name of the stream.
	subject = "shard"
	// pullCount is how many messages the consumer keeps requested.
	pullCount = 50_000
)

// natsLog is a JetStream stream in files, with one message per write and, which favours it, one replica.
type natsLog struct{}

func (natsLog) serve(directory, address string) error {
	listenAddress, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	instance, err := server.NewServer(&server.Options{Host: listenAddress.Addr().String(), Port: int(listenAddress.Port()), JetStream: true, StoreDir: directory})
	if err != nil {
		return err
	}
	instance.ConfigureLogger()
	instance.Start()
	instance.WaitForShutdown()
	return nil
}

func (natsLog) appendRecords(ctx context.Context, _, address string, records iter.Seq[[]byte]) error {
	connection, err := nats.Connect(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	streams, err := jetstream.New(connection, jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, _ *nats.Msg, err error) { abort(err) }))
	if err != nil {
		return err
	}
	if _, err := streams.CreateStream(ctx, jetstream.StreamConfig{Name: subject, Storage: jetstream.FileStorage}); err != nil {
		return err
	}
	for record := range records {
		if _, err := streams.PublishAsync(subject, bytes.Clone(record), jetstream.WithStallWait(10*time.Second)); err != nil || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	select {
	case <-streams.PublishAsyncComplete():
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// replayRecords uses an ordered consumer, which needs no acknowledgements.
func (natsLog) replayRecords(ctx context.Context, address string, recordCount int, apply func([]byte)) error {
	connection, err := nats.Connect(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	streams, err := jetstream.New(connection)
	if err != nil {
		return err
	}
	consumer, err := streams.OrderedConsumer(ctx, subject, jetstream.OrderedConsumerConfig{})
	if err != nil {
		return err
	}
	done := make(chan struct{})
	subscription, err := consumer.Consume(func(message jetstream.Msg) {
		apply(message.Data())
		recordCount--
		if recordCount == 0 {
			close(done)
		}
	}, jetstream.PullMaxMessages(pullCount))
	if err != nil {
		return err
	}
	defer subscription.Stop()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
