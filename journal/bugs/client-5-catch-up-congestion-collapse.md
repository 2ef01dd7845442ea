# client-5: catch-ups on a slow link aborted their own pages

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** at most 1 of 40 consumers on 20 Mbit/s finished a snapshot in 200 s.
- **Cause:** silence was counted between complete messages, so a page that took longer than the limit was discarded and requested again.
- **Fix:** an exchange is not silent, and its connection is not reset, while the kernel reports recently received data. This needs Linux and a TCP socket.
  Writes had the same mistake: a node is silent until it has a whole message, and an attempt was repeated after 5 s. Both limits now count from the upload's last progress, by the bytes that the peer's kernel has acknowledged.
  A `put` of 1 MB over 800 kbit/s took 10.5 s, where it had failed after 40 s.
- **Open:** That progress is unknown on other systems, and hidden by a proxy's buffer; gRPC does not report it. With 6 s of queueing in a 400 kbit/s link, the same `put` still failed.
- **Test:** `TestPageThatOutlastsTheSilenceLimitArrives`, `TestWriteWhoseUploadOutlastsTheAttemptTimeoutIsSaved`; expected failure: `TestSlowUploadWithoutSocketStatisticsIsSaved`.
- **Cost:** a stream that stops while another on its connection continues is not found silent.
- **Resolution:** a large batch now gets time for an upload that the socket does not show: its size at 64 KiB/s, doubled after each attempt without a response. Where the socket has
  statistics, the first attempt gets none, so failover is unchanged. Plain doubling of the limits was rejected: a 6 s upload would succeed only after about 15 s of aborted attempts.
  Tests: `TestSlowUploadWithoutSocketStatisticsIsSaved`, `TestSlowUploadBehindABufferingProxyIsSaved`.
