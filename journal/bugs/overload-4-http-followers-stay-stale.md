# overload-4: HTTP followers stay stale after a node has returned (open)

- **Found by:** an independent tester of overload (a model).
- **Symptom:** 67 s after an outage of 16 s, 3,000 followers received 2% of their changes.
- **Cause:** From a profile: doorbells of shards without pushes take the CPU, and page reservations fill the budget, so few shards rejoin. No stream is shed.
- **Fix:** Not attempted yet.
- **Test:** None. The bug needs saturated processors, which virtual time does not model, and a test in real time would be intermittent.
