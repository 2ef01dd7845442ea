# known-3 (open): an event key that expires before a held consumer reads it is never delivered

- **Found by** a model's reading of the manual, which states it. It was not reproduced.
- **Cause:** an expiry is an ordinary delete, and a diff is net state. A hold keeps the consumer's root, but does not defer the sweep.
- **Fix:** none was tried. The sweep would have to skip a record that is newer than a held cursor.
- **Test:** none.
