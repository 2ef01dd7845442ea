# K17: The huge-page reservation could end a node under strict overcommit

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** By reading; it was not run, because the setting applies to a whole machine. With `vm.overcommit_memory=2` a refused mapping is fatal in the runtime.
- **Cause:** Another process can commit the memory between the trial mapping and the reservation.
- **Fix:** In that mode the node reserves nothing.
- **Test:** `TestAdviceIsSkippedUnderStrictOvercommit`, with a file in place of the setting.
- **Cost and limits:** Such a node gets no huge pages by advice.
