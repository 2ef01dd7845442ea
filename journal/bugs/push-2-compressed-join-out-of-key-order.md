# push-2: a compressed first push was out of key order

- **Found by:** the simulation: `light_load`, seed 3, at 4b57b3e1. The bug came with the compression of pushes (47a50313), and was in no release.
- **Symptom:** `follow_exactly_once` expected `chain/000` as a batch's first change, and got `small/004`. The batch had the right five changes, with `chain/000` last.
- **Cause:** One read serves all joiners of a tick, and those with the same root and prefix share a range of its picks. A joiner with the prefix `small/00` came first, so the picks
  were `small/00…` and then `chain…`. The second joiner had both prefixes, and its ranges listed them in key order. But their size equaled that of the whole read, so it got
  the shared compressed form, which is in the order of the picks.
- **Reach:** A follower with several prefixes on another host, whose first push had at least 4 KiB and every change of the read. The simulation compresses from 64 bytes.
  `wire.MergePushes` requires key order, so by the code, a merge with the next push could list a key twice with its older value last, and leave a wrong copy. Real nodes [never compressed](push-3-pushes-are-never-compressed.md); a build that did, without this fix, left wrong copies.
- **Fix:** A push uses the compressed form only if its ranges are also in the packed order. Otherwise it is sent uncompressed, range by range.
- **Tests:** `TestJoinerThatSharesPicksGetsItsChangesInKeyOrder`. The test consumer of `internal/consumer/push` compared only the resulting contents, and now also checks the order of each push.
- **Wrong guess:** The message names only the first difference, so it looked like a dropped change, and the batched comparison of reverts was suspected. The recorded batch ruled that out.
- **Other readers of the picks, by review:** `detailSelection` does not depend on their order. `searchValue` restarts its cursor for a lower key, and a read plan only decides which blocks are read together.
