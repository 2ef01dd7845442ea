# follow-6: a prefix follower never returned to a restarted node

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** After two of three nodes had restarted and the third was isolated, the follower got no write for 26 s.
- **Cause:** Joins skipped the nodes that were marked down, and only a page, read or write probed them.
- **Fix:** `selectRoute` starts the probe. The tester's script then had a largest lag of 1.6 s.
- **Test:** `TestJoinProbesANodeThatIsDown`.
- **Cost:** None measured.
