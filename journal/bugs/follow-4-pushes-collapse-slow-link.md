# follow-4: a prefix follower aborted its own pushes on a slow link

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** With 200 KB every 3 s on 2 Mbit/s, the lag exceeded 30 s, and the link carried 9.9 MB to deliver one of 13 batches.
- **Cause:** A push stream counted as silent after 650 ms without a complete message, although bytes arrived.
- **Fix:** As for pages, a stream is not silent while its socket receives. The largest lag was then 0.8 s, with 2.9 MB for all 13 batches.
  That was not enough for 800 KB on 1 Mbit/s, which exceeds the age limit of a push: the joins were repeated, and the lag reached 50 s. A stream that becomes too old while its socket
  receives now sends its shards to pages. That case then had a lag of 14 s, since each such push is still transferred once in vain.
- **Test:** `TestPushStreamIsNotSilentWhileItsSocketReceives`.
- **Cost:** The socket is shared, so a node that stops only its pushes, and still sends doorbells to the client, keeps them for up to 5 s instead of 650 ms. They are listed as stale. Outside Linux the kernel's time is unknown, as for pages.
