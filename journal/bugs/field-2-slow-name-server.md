# field-2: One silent name server prevented every new Raft connection

- **Found by:** an independent tester of operational accidents, and a reviewer as review-5 (a model).
- **Symptom:** With lookups of 5 s, no write succeeded once the connections had closed.
- **Cause:** Each dial had 1.5 s, and cancelled its lookup.
- **Fix:** A lookup outlives its dial. Dials use a host's previous addresses while a lookup has run for over 0.1 s, or after it has failed with anything but a missing name. All dialers of a process share that.
- **Test:** `TestSlowOrFailingNameServerDoesNotBlockDials`, `TestRedialDoesNotWaitForASilentNameServer`. Both fail if each dial makes its own lookup.
- **Cost and limits:** With a slow name server, a changed address is used one lookup later, and a process's first connection to a host still waits for one.
