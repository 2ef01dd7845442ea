# client-5: catch-ups on a slow link aborted their own pages

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** at most 1 of 40 consumers on 20 Mbit/s finished a snapshot in 200 s.
- **Cause:** silence was counted between complete messages, so a page that took longer than the limit was discarded and requested again.
- **Fix:** an exchange is not silent, and its connection is not reset, while the kernel reports recently received data. This needs Linux and a TCP socket. The 5 s limit of a write attempt is unchanged.
- **Test:** `TestPageThatOutlastsTheSilenceLimitArrives`.
- **Cost:** a stream that stops while another on its connection continues is not found silent.
