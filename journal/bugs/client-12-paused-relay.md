# client-12: watchers waited on a paused relay

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** After two of three paused nodes resumed, watchers waited up to 6.3 s on the third.
- **Cause:** A connection without a frame kept the client from asking another relay for up to 7.2 s.
- **Fix:** After 0.9 s another relay is asked as well, up to a majority of them. Concurrent attempts wait longer in proportion.
- **Test:** `TestRelayThatStaysPausedDoesNotDelayThoseThatResume`.
- **Cost and limits:** Overloaded relays hold up to 5 pending connections per client instead of one.
