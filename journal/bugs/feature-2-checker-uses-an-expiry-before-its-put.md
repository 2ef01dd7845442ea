# feature-2: the checker reported a correct expiry as an impossible root

- **Found by:** `TestPromisesHold/light_load`, seed 2. The cluster was right.
- **Symptom:** `roots_committed` was violated from an expiry until the key's next put.
- **Cause:** The model ignored the expiry's condition. It tries prefixes of the unknown writes, so an expiry that preceded a needed write was used as the delete of an absent key, before its own put had applied.
  For the same reason, an unused expiry could have explained the deletion of a rewritten value.
- **Fix:** An expiry is a candidate only while the key has its value, or can get it before the next root. The saved history then passes.
- **Test:** `TestExpiryExplainsOnlyTheDeletionOfItsValue`. Both of its cases fail without the fix.
