# Key columns and input formats in import

## Problem

When it recognized no column name, `import` took the first two columns. Files in the shapes of common tools then loaded with
exit code 0 and joined strangers: by a fraud label, a date, an amount or a match score. Numeric account and card ids became
one id space, the size line of a Matrix Market file became an edge, and errors advised `--header`, which led to the same guess.

## Options

| Option | Judgement |
| --- | --- |
| Score the columns by name and values, and take the best two | Each new kind of file needs a rule, and each miss is a wrong edge with exit code 0. |
| Always require the column options | Safe, but breaks `source,target` files and two-column lists, which state their keys. |
| Take only columns that the options or the header state, or the only two candidates | Chosen. Values can refute a selection but never choose among columns, so a missing rule costs an error and not a wrong edge. |

Three columns without a header are refused even if the first two are `type:id` keys: the third may be the type, another
identifier, or the rest of an address with an unquoted comma.

Advice is pasted, so it is held to the same rule. It fills in columns only if they are named like identifiers of an account,
card, device, address, email or phone. `merchant_id` and `ip` are left out, because they join strangers by design.

All inputs are checked in a first pass over their first 200 lines. For a pipe, that pass keeps the bytes that it consumed.

What cannot be decided from a file remains: in two numeric columns without a header, a first line of counts or the header
`0,1` is an edge, and a timestamp is a key. Refusing those would refuse every plain edge list.

## Libraries

| Library | Size | Judgement |
| --- | --- | --- |
| parquet-java with Hadoop | Not measured | Needs Hadoop's client jars at run time |
| Hardwood 1.0.1 | 0.7 MB and the codecs | Reads only, and the export writes Parquet |
| parquet-java 1.18 through parquet-floor 2.3 | 20 MB with Snappy and Zstandard | Chosen. Its stand-ins for Hadoop have no gzip codec, so `ParquetCodecs` decompresses pages. Its own reader ignores logical types of integers, so `ParquetTable` uses the column readers. |
| Commons Compress 1.28 with XZ | 2.9 MB | Chosen for compressions and archives |

The jars grew from 35 to 57 MB. Tests that cut or extend files found input that the libraries drop without an error:

- zstd-jni accepts a truncated frame that starts in the same read as the end of the previous frame. `Archives` gives it the
  last byte in a read of its own.
- The tar reader takes a cut between members for the end, and skips what follows the end marker. `Archives` checks both.

The escape character of Jackson's CSV parser applies outside quotes too, and would turn MySQL's `\N` into the id `N`.
`BackslashEscapeReader` rewrites only escapes inside quotes.

## Cost

`import --dry-run`, alternating with release 0.3.0, on 4 cores of a busy 32-core machine. Median and range in seconds.

| Input | Runs | 0.3.0 | With the checks |
| --- | --- | --- | --- |
| 5,000,000 CSV rows | 5 | 3.44 (3.21 to 3.77) | 3.44 (2.96 to 3.78) |
| The same with gzip | 5 | 4.09 (3.15 to 5.07) | 4.56 (2.99 to 4.75) |
| 3,000,000 JSON lines | 5 | 3.94 (3.46 to 4.43) | 3.42 (3.11 to 4.29) |
| 4 CSV rows | 15 | 0.73 (0.64 to 0.97) | 0.79 (0.73 to 1.07) |
| 3 JSON lines | 15 | 0.71 (0.57 to 0.88) | 0.74 (0.65 to 0.92) |

Large inputs are within the noise. A run starts 30 to 110 ms later, over three series. Building only the invoked command's
parser regained 10 to 40 ms, which was within the noise, and was not kept.

Five samples were rewritten in 238 variants, as spreadsheets and editors save them. They showed that a `sep=;` line without
a header was a bad row, that `Account ID` did not match `account_id`, and that a row of units was not recognized if one
key column held words. A no-break space inside a key, and padding inside quotes, are still taken as written.
