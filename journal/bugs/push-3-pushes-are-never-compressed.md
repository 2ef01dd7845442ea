# push-3: a real node never compressed a push

- **Found by:** an independent tester of the fix of [push-2](push-2-compressed-join-out-of-key-order.md) (a model). The same test passed without that fix, so it could not have reached it.
- **Symptom:** A Go follower on another host got uncompressed pushes of 35 KB. A build with print statements showed a `minCompressedBytes` of `math.MaxInt`. Copies are exact; the cost is the 2.3-fold traffic that [compression](../push-overload.md) was to save.
- **Cause:** `getMinCompressedBytes` asserts that the stream's local address is a `*net.TCPAddr`. `frame.Connection.LocalAddr` returns a wrapper, so the assertion fails. The package's test supplies a bare address, and the simulation compresses from 64 bytes whatever the address.
- **Consequences:** By the code, the [runs on separate machines](../cluster-slice.md) that assumed compressed pushes had none, and push-2 could not occur with release limits.
- **Fix:** It parses the text of both addresses. An earlier build that did so compressed, and [its copies were exact](../promise-check.md#eleventh-check-after-the-last-fix).
- **Cost:** 1.9 µs per write in the nodes and 1.4 in the clients, as [measured on loopback](../push-overload.md#fixed-costs). It now applies between hosts, where it is not measured.
- **Test:** `TestLargeDiffIsCompressedOnlyForAnotherHost` now gives the connection its addresses, where it replaced those of the stream.
