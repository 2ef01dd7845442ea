# dock-1: the display was live while 21 s behind

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** At 1 Mbit/s a deleted parcel stayed for 21 s without a banner.
- **Cause:** The page trusted `caught_up` however long the batch had been queued.
- **Fix:** Heartbeats carry `elapsed_ms`. The banner shows when one is over 1 s late or none is younger than 2 s. A stream that is 5 s behind is reopened, for
  one net diff.
- **Test:** "behind a slow link the banner shows until the queued changes have arrived", in `examples/test/dock-display.test.ts`.
