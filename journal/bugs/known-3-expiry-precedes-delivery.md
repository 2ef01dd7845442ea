# known-3 (open): an event key that expires before a held consumer reads it is never delivered

- **Found by** a model's reading of the manual, which states it. The test reproduces it on real processes.
- **Cause:** an expiry is an ordinary delete, and a diff is net state. A hold keeps the consumer's root, but does not defer the sweep.
- **Why it stays:** the key is absent at the held root. At the consumer's return it is either present or absent, and each case gives up a guarantee. Neither was built.
  - **Present: the sweep skips records that are newer than a held cursor.** Then no expiry happens at its time. A rule does not say whether its records are events, so one stopped indexer with a hold of 72 hours would keep every later
    session or reservation readable for those hours, for all readers. A held stream with an unknown position would stop expiry from its start on. That turns one consumer's miss into wrong answers for everybody.
  - **Absent: the consumer gets the key anyway.** A diff has exactly the keys that differ between two roots, so the consumer would have to pass through a root before each sweep. A hold would keep all history instead of one root,
    and catching up would cost the number of writes instead of the net change, for every held consumer under a rule.
- **What would do:** a rule that names the consumers for which it waits. That is a new option, and equals what a user gets today from expiry times beyond the hold's limit.
- **Test:** `TestHeldConsumerReceivesAnExpiredEvent` expects the failure.
