# Compressing each value once

## Problem

Values lay in MinLZ blocks of 4 KiB. Every copy in a merge expanded and compressed them again, which was 21 of the 36 s that the merges of a real-size shard took.
A read of one old value expanded 16: 1.6 µs per write in `peak`, of the 3.6 that old values cost. And small blocks compress poorly, to 147 bytes for the workloads' 250.

## Options

| Encoding | Bytes per value | Encode, ns | One value, ns | Survives a merge |
|---|--:|--:|--:|---|
| MinLZ, blocks of 1; 2; 4; 16 KiB | 233; 166; 147; 127 | 280–380 | 1,900 at 4 KiB | No |
| LZ against a dictionary of sample values. Not built | About 125, estimated | | | Yes, but the dictionary keeps whole values beyond their erasure |
| Symbols, without the limit of one per hash: 255 of up to 8 bytes; of up to 16 | 103; 97 | Not timed | | Yes |
| The same with 3,840 symbols, in codes of 12 bits | 95 | Not timed | | Yes, with a table of 35 KiB for each point read |
| **255 symbols of up to 8 bytes, one per hash of 3 bytes** (FSST) | 110, and 4 for the piece | 330–420 | 240–250, half of it cache misses | Yes |

Hashing 4 bytes gave 116, and 1,024 slots instead of 4,096 gave 112. The times are from a machine whose other hardware threads were busy.

**The block stayed the unit of addresses and checksums.** A coded block lists its pieces, so locators, tree nodes, key entries and the old files are unchanged, and there is no migration.
The price: a value that crosses a block in the input or the output, one in eight, is coded again. Padding would have avoided that, with a new rule for the offsets in runs.

**Data that does not suit it.** One block in 64 is compressed both ways, and MinLZ takes the following ones if it saves an eighth. A store without a table that reaches 0.7 uses none.
Undo runs keep MinLZ with entropy coding, 86 bytes, because they are most of the disk.

**Tables** are chosen by a sample of 8 KiB at each flush. Training takes 15 ms, so a node shares its last 8 tables and trains at most once per 128 MiB. Sharing also keeps the table in the processor's cache.

## What went wrong

- **The first encoder, in Go, took 700 to 1,000 ns.** Each step waits for the previous one's length, and the compiler emits a branch for a selection that feeds an address. Four strings in turn, in assembly, match MinLZ. The portable version still takes 700 ns, so a flush on arm64 is slower than before. That was not measured there.
- **Cutting each string at its end** took the last three symbols through a slow path. A lane now runs past the end, and takes back its last symbol in the rare case that it crossed.
- **Wrong guess: escapes slow the decoder.** There were none. I then reordered its loads before its stores, for speculative store bypass, and gained nothing measurable: the profile showed cache misses on the input.
- **A hot key's record could have become symbols**, since a sample of Zipf writes repeats it. A sample now has one value per key, and a symbol must occur in four.

## Result

See [fewer copies](fewer-copies.md#results). By itself the coding takes a sixth off the bytes and a quarter off the merges of a short retention. A flush got 15% more expensive, together with the bounded write-back.

## What remains

- An old value still costs a `pread` and the checksum of its block: the system call is half of what old values take in a small `peak`. A mapping would avoid it, but a page fault on a stalled disk stops the garbage collector, and mapped pages count as resident.
- Pages for consumers are decoded and compressed again, for 0.6 µs per key. Sending the codes would cost about a third more bytes.
- Values above 1 KiB are coded in several pieces, which merges do not copy.
