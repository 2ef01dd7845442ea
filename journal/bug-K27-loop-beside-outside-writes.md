# K27: a loop continues beside outside writes (open)

- **Found by:** a review of the project's code and notes (a model); an independent tester (a model) reproduced it on real processes.
- **Symptom:** A handler that passes on a batch's or doorbell's depth made 100 write-backs while outside writes continued.
- **Cause:** That depth is the minimum over the changes, and an outside write has depth 0.
- **Fix:** None. A doorbell that covers an outside write and one of depth 32 must have depth 32 to end the loop, and depth 0 for the outside write's write-back
  to succeed ([record-7](bug-record-7-depth-too-high.md)). Only the handler knows which it answers. The minimum loses no write, and the chain ends within 32
  write-backs of the last outside write. A change's own depth is exact.
- **Test:** `TestLoopThroughADoorbellContextEndsBesideOutsideWrites`, an expected failure.
- **Cost and limits:** A delete that a tree diff finds still has depth 0, because trees store nothing for deleted keys. That half has not been reproduced, and
  no fix was tried.
