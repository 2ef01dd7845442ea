# entry-1: a log entry of 10 bytes allocates 4 GiB

- **Found by** an independent model tester, when a long run of `FuzzDecode` hung.
- **Cause:** `minlz.DecodedLen` also accepts Snappy's header, which can declare 4 GiB, and `decodeEntry` allocated that before it decoded. An entry passes its checksum first, so only a faulty peer could cause it.
- **Fix:** `decodeEntry` refuses a block that is not MinLZ, whose length is at most 8 MiB. The two other decoders, `wire.DecompressChanges` and the segment's block reader, already bounded it.
- **Test:** `TestEntryThatDeclaresMoreThanABlockAllocatesNothing`.
