# dock-7: times were invented

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** Unix seconds showed as 1970, and "shift 2" as 2001.
- **Cause:** Any string or number went to `new Date`.
- **Fix:** Only ISO 8601 and Unix seconds or milliseconds are times. Anything else shows as text. The README lists the fields.
- **Test:** "updated_at is the right time or its own text", in `examples/test/dock-display.test.ts`.
