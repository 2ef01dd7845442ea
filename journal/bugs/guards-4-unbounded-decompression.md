# guards-4: Pages were decompressed before they were charged

- **Found by:** an independent tester of limits (a model).
- **Symptom:** 2,000 follows of compressible values of 1 MiB took a node beyond twice its memory limit.
- **Cause:** Each arriving page got a goroutine that decompressed it, and only then compared its size with the quota. A diff also encoded its first page before it grew its reservation.
- **Fix:** A stream's receiver waits for one of `GOMAXPROCS` slots, which a page keeps until its call has accounted for it. A diff reserves before it encodes. For HTTP, control characters count at their escaped size.
- **Escaping:** A JSON string grew in steps, which left several times its size as garbage for each value of control characters. On busy cores the heap reached 1.3 GB. It now grows once: `TestValueOfControlCharactersIsQuotedInOneAllocation`.
- **Test:** `TestReadsOfTheLargestValuesStayWithinTheMemoryLimit` covers every read of both protocols. At a limit of 256 MiB the heap of its gRPC follows reached 630 MiB before and under 256 MiB now. `TestLargestWritesAndListsStayWithinTheMemoryLimit` covers the other requests.
- **Cost and limits:** An HTTP follow inspects each page once more; not measured.
