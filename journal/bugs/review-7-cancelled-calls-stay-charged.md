# review-7: Cancelled gRPC calls stayed charged

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** About one cancellation in 600 stayed in the budget as stalled, until the healthy connection was evicted.
- **Cause:** gRPC drops a message without freeing it if its stream ended while it was being queued.
- **Fix:** The first release of the message's last buffer follows the queuing. If the stream's context has ended by then, the transfer ends. The buffer is still recycled only once gRPC has freed it.
- **Test:** `TestTrackedMessageEndsIfItsCallIsCancelledDuringTheSend` cancels inside that window.
- **Cost and limits:** None known.
