# dock-8: the banner named no address

- **Found by:** an independent tester of the dock display (a model).
- **Symptom:** A wrong port or origin gave a general hint, and one wrong node hid a lost quorum.
- **Cause:** The page kept one reason for all nodes.
- **Fix:** It keeps one per node, and tells a refused origin from no answer by a request without CORS.
- **Test:** "the banner names each wrong address beside a lost quorum", in `examples/test/dock-display.test.ts`.
