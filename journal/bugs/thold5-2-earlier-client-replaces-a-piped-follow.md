# thold5-2: a client of 46be621 removed the hold of a piped `follow --name`

- **Found by:** an independent tester of the fixes of holds (a model).
- **Symptom:** The piped process stopped while an earlier client with its name continued. Its cursor got `resnapshot` despite the hold.
- **Cause:** Since the fix of [app5-3](app5-3-hold-passes-the-readers-cursor.md) it reported with the ID 0, as earlier clients do, so their reports replaced its record. gRPC and HTTP streams had the same ID.
- **Fix:** All reports without generations share the ID 1. A node of 46be621 still drops it ([tlast5-1](tlast5-1-earlier-node-drops-the-reporter-id.md)).
- **Test:** `TestReportsWithoutAPositionShareAnIDThatEarlierClientsDoNotUse`.
- **Cost:** After an upgrade, a name with such streams can have one more reporter.
- **Resolution:** The test was deleted in the change to [slots](../slots.md).
