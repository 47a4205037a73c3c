# Delta history: one checksum per frame

## Problem

A replica rebuilds its label index from its delta history at each start, and the history is never truncated. A block is
often only 20 to 100 bytes, so a length, a version and a checksum for each block (16 bytes) would add 16 to 80%.

## Choice

An append writes frames of about 64 KiB at most. A frame has a 9-byte header, the previous frame's last version and one
checksum, and a block adds only a version increment and a length as varints. The header has its own checksum, so that a
damaged length cannot cause a huge allocation. Both checksums include the file position.

The cost is that damage discards the intact blocks of its frame too. That is harmless, because everything after the
damage is fetched from peers anyway.

Opening syncs the file even when nothing is truncated: after a process crash, frames can be readable from the page cache
and still be lost by a later power loss. Without that sync, 28 of the history's test cases fail.

## Measured

4 million blocks of 60 bytes, appended 2,000 at a time, on ext4: 62.02 bytes per block on disk. Replay from the page
cache into a consumer that only counts ran at 19, 12 and 30 million blocks/s in three runs on a busy machine. No other
format was built.
