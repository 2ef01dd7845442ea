# The output of `follow`: one writer per file, and a reader that confirms

## Problem

Four open bugs had one cause: the command guessed what had happened to its output.

| Bug | The guess |
|---|---|
| usr-1 | Whether change lines without a cursor line are an unfinished batch, or a file whose cursor lines the user has removed (tcli-1) |
| tcmd-1 | Whether a partial line is that of a dead process, or of a running one |
| usr-5 | That a process which holds the lock for one write will release it |
| cli-3 | That a line which has left the pipe has been processed |

Each earlier fix added evidence: an extended attribute with offsets and a hash, a `chown` that waits for the inode's lock, a regular expression for the command's own
diagnostics, `FIONREAD` on the pipe. Together they were 350 lines, and each left a window.

## Decision

- **One writer.** The `fcntl` lock lasts as long as the process, so a partial line at the start is always a dead process's. `flock` was rejected: it admits two processes that inherit one descriptor.
- **Remove lines only if this run prints them again.** That is so for a group, and if `--cursor` equals the file's last cursor of the shard. Otherwise the command changes nothing and exits with 4.
  The two readings of the file then no longer need to be told apart: removal is right under both, or does not happen.
- **Members have their own files**, so their lines need an order. Change lines carry the batch's `version`, which makes the set of files a fenced sink, and `verify` sorts by it.
- **Only the reader confirms a pipe**, through `consumer confirm`.

## Details that the first design lacked

- A restart script's `echo`, or the error of a failed start, can follow the unfinished batch. Recognizing diagnostics by pattern misses the first. The repair skips any other text, up to 1 MiB, and writes it back after the cut.
  Without the bound, each `diff >> file` in text form would read the whole file.
- The lines of `diff` name no shard, so the repair locates the key.
- Lines of one version describe one state. So a snapshot drops only lower versions, and a snapshot that one member began and another finished verifies in either order of their files.
- A failed write is still removed at once. Otherwise a full disk during the first batch would leave a file that every restart refuses.

## Cost

A kill during the very first batch of a file needs the user: that file is byte for byte a filtered one. A pipeline of `follow --group` must add the confirmation. A file that is not readable is refused unless it is empty.
