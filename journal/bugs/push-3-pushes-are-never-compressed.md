# push-3 (open): a real node never compresses a push

- **Found by:** an independent tester of the fix of [push-2](push-2-compressed-join-out-of-key-order.md) (a model). The same test passed without that fix, so it could not have reached it.
- **Symptom:** A Go follower at 10.77.0.100 got uncompressed pushes of 35 KB from a node at 10.77.0.1. A build with print statements showed a `minCompressedBytes` of `math.MaxInt`. Copies are exact; the cost is the 2.3-fold traffic that [compression](../push-overload.md) was to save.
- **Cause:** `getMinCompressedBytes` asserts that the stream's local address is a `*net.TCPAddr`. `frame.Connection.LocalAddr` returns a wrapper, so the assertion fails. The package's test supplies a bare address, and the simulation compresses from 64 bytes whatever the address.
- **Consequences:** By the code, the [runs on separate machines](../cluster-slice.md) that assumed compressed pushes had none, and push-2 could not occur with release limits.
- **Fix:** Not made, since it would enable a path that no measured run has used. A build that parses `LocalAddr.String()` instead did compress, and [its copies were exact](../promise-check.md#eleventh-check-after-the-last-fix).
- **Test:** None. It needs a real framed connection between two addresses.
