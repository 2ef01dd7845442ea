# tclient-5: the Python and TypeScript writers fail on a 4 Mbit/s uplink

- **Found by** an independent model tester, on real processes behind a rate-limiting proxy.
- **Symptom:** 40,000 puts of 250 bytes ended with `outcome_unknown` after about 46 s, without any fault.
- **Cause:** four lanes each sent up to 2.5 MB from the start in every attempt. The timeouts grew too slowly for that to fit before the deadline.
- **Fix:** after a timeout, a lane's attempts take only the first writes of a request, an eighth of the size and at least 32 KB. Each response within the attempt's minimum timeout doubles the limit.
  Sending the first writes keeps their order, and each response is progress, which restarts the deadline.
- **Rejected:** restarting the timer as the upload advances. `fetch` reports no progress, and socket buffers can take a whole request at once. Smaller requests throughout would slow fast links.
- **Cost:** nothing before the first timeout. After one, also of a paused node, a lane needs three responses to return to full requests.
- **Test:** `TestWriteRequestsShrinkAfterATimeout`.
