# K18: a slow, lossy network restarted large messages

- **Found by:** a review of the project's library calls (a model).
- **Symptom:** On links of 2 Mbit/s with 2% and 8% loss, five writes of 1 MB lost 11 and 13 bulk connections. Each loss restarts the message in transit.
- **Cause:** A bulk connection was replaced when the control connection was lost, or when a whole message outlasted a timeout, although TCP was delivering its bytes.
- **Fix:** Neither applies while the kernel has data in flight, an answer from the last second, and no segment that has timed out twice. The same runs lost no bulk connection.
- **Test:** `TestLargeMessageOutlastsLossesOfTheControlConnection`, which fails without the fix.
- **Cost and limits:** A bulk connection notices a partition up to a second later. Only Linux reports the delivery. A write that needed over 2 s to replicate still
  made its leader yield, which is [hist-6](hist-6-yield-on-a-slow-link.md).
