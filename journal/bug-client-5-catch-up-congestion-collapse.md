# client-5: catch-ups on a slow link aborted their own pages

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** at most 1 of 40 consumers on 20 Mbit/s finished a snapshot in 200 s.
- **Cause:** silence was counted between complete messages, so a page that took longer than the limit was discarded and requested again.
- **Fix:** an exchange is not silent, and its connection is not reset, while the kernel reports recently received data. This needs Linux and a TCP socket. Writes had the same mistake: an attempt was repeated after 5 s even while its bytes were still being uploaded. Those 5 s now count from the upload's last progress, by the bytes that the peer's kernel has acknowledged. A proxy that buffers more than 5 s of the link hides that progress.
- **Test:** `TestPageThatOutlastsTheSilenceLimitArrives`, `TestWriteWhoseUploadOutlastsTheAttemptTimeoutIsSaved`.
- **Cost:** a stream that stops while another on its connection continues is not found silent.
