# Parsing, header detection and resuming in import

## Problem

An edge cannot be removed. A header that is read as an edge, or a placeholder key, joins strangers for good, and a row
that is dropped silently hides a link. Files must still load without options when they are unambiguous.

## CSV library

5,000,000 rows of three fields, with trimming on, three alternating rounds in one JVM, on a busy 32-core machine.

| Library | Million rows/s | An unclosed quote in the last column |
| --- | --- | --- |
| FastCSV 4.1.0 | 4.0, 6.9, 6.6 | No error: the rest of the file becomes that field |
| Commons CSV 1.14.1 | 1.5, 3.1, 3.4 | Error |
| Jackson CSV 2.23.0 | 7.4, 5.4, 7.5 | Error |

FastCSV was the first guess. It lost on the last column: if that column is unused, every later row is lost and the exit
code is 0. Jackson is as fast and strict. Two surprises: its trimming also removes control characters at the ends of an
unquoted field, and it counts lines in an `int`, so `RowReader` adds up differences.

With parsing, validation and encoding on one thread, the importer sends 1.0 million edges/s to a stub, JVM start
included. Local clusters took 180,000 to 230,000 a second of a file in which 92% of the edges merge, so a parallel
parser was not built.

## Headers

"The first row is a header if it is not numeric" fails in both directions: `account:1,card:9` is an edge, and a data
frame writes the header `0,1`. `HeaderDetector` needs evidence for either answer, and otherwise names the option.

Five sample files were rewritten in 190 variants, as spreadsheets and editors save them. One kind was misread without a
message: ids formatted as numbers (`216.0`, `1,001`) became new nodes, so a check of `216` would have missed their
edges. They are now bad rows unless `--allow-formatted-numbers` is given. Dots as thousands separators and full-width
digits are still taken as written; the former cannot be told from an IP address.

Undecodable bytes are replaced with an unpaired surrogate, which no key may contain. A decoder that throws does so for
a whole buffer, so it cannot name the line, and it would reject a file for a byte in an unused column.

## Resuming

| Option | Judgement |
| --- | --- |
| A byte offset | Does not work for pipes or gzip, and loses the ban changes before the offset. |
| Automatic state, keyed by file name and URL | A new cluster at the same URL would silently miss the skipped edges. |
| An edge count and a hash of those edges, in a file that the user names | Chosen. Rereading runs at 1.7 million rows/s. The hash detects changed files and options alike, and 64 sampled reads detect another cluster. |

After `kill -9` of a server and then of the importer, the resumed import skipped 1,880,000 of 5,000,000 edges, and the
node and component counts matched those of an uninterrupted import.

## Restoring bans

Export lines come in any order, so bans are collected and applied at the end. A node that only a removed ban named still
exists. A self loop would create it, but would add an edge that the original lacks, so it is banned and then unbanned.
The sorted edges of a restored cluster with another shard count (5,117,338 edges) had the checksum of the original's.
