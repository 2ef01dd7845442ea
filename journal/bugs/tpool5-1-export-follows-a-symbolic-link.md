# tpool5-1: `export` wrote through a symbolic link at `FILE.partial`

- **Found by:** an independent tester of the export (a model).
- **Symptom:** The link's target was overwritten without `--force`, and `FILE` became the link, with exit code 0. 46be621 does the same.
- **Cause:** The open followed the link, whereas the rename moves the link itself. The temporary file of `atomicfile.Write` had the same fault.
- **Fix:** Both are opened with `O_NOFOLLOW`, so the command fails and names the path.
- **Test:** `TestExportWritesThroughNoSymbolicLinkAtATemporaryPath`.
- **Cost:** None.
