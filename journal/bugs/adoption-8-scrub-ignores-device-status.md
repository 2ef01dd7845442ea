# adoption-8: the scrub ignored the errors that direct reads return for bad sectors

- **Found by:** a model's review of assumptions about Linux, with injected errors. No failing device was used.
- **Symptom:** reads of one sector failed with `ENODATA`; the scrub only logged it, and the file was never repaired.
- **Cause:** the page cache reports every device error as `EIO`, but `O_DIRECT` returns the device's status.
- **Fix:** `diskerror.IsDataLoss` accepts the medium, integrity and hardware statuses. Repeating the read through the page cache was rejected: a cached page would hide the bad sector.
- **Test:** `TestDeviceStatusOfADirectReadIsDataLoss`.
