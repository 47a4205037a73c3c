# Rules for each row instead of guesses from a sample

## Problem

Release 0.5.0 profiled the first 200 rows of a table, and judged each doubtful row by how much it resembled them: a short row was
accepted if its keys had the sampled shapes, a comment was reported if its end looked like a sampled key, and a line was a header if it
lacked the sampled codes. Two releases added such guesses, and each brought a new misread or refusal. Four losses had exit code 0:
rows that were all shifted, a ban behind a stray quote or a comment, a list of ids and flags stored as edges, and an unban of December
that beat a ban of January. A user who chose the name `user` blocked a whole ban list.

## Options

| Option | Judgement |
| --- | --- |
| More guesses | A sample cannot show a defect that all its rows share, and a row's fate depends on its position. |
| The rules of PostgreSQL's `COPY`, with every property declared | The least code, but it refuses titles, semicolons and repeated headers, which ordinary files have. |
| Decide the layout once at the top, and use fixed rules below it | Chosen |

There are three kinds of decision, and each has its classes:

1. The layout (`TextDialect`, `HeaderDetector`, `ColumnSelector`) comes from the options and the first 40 rows.
2. A row rule (`RowReader`, `TextRowRules`, `KeySpelling`) sees the layout and one row. Where it needs an example of a key, as for the lines
   inside a quoted field, it takes that row's own key.
3. A column rule (`ColumnRules`, `IdSpaces`, the counts in `LaterHeaders`) sees counts and properties of all rows, and decides at the end.
   That is safe only because the whole input is checked before the first write. A feed for `--stream` has no end, so there they
   also apply to the top rows.

None of them depends on the order of the rows, so several threads could parse ranges of one file with one shared layout, and add up the
counts. What is missing for that is a way to find a row boundary, since a quoted field may contain line ends.

## Where a simple rule was too strict

| First rule | What it refused | Final rule |
| --- | --- | --- |
| An id may not start or end with a bracket | `(030) 555-0100`, `Acme (UK)`, and the GUIDs of Windows | A pair around a separate word is text, and so are the braces of a GUID. |
| No value in an unnamed column | The index column of pandas | Only unnamed columns after the last name count, because only they can absorb a shift. |
| No key column of only 0 and 1 | The graph `0 1`, `1 2`, and one row of account 1 | It needs a longer key in another column, and a header may name one node. |
| In a ban list, no continuation line that has a node's cell | Every note of two lines | The cell must resemble the row's own node. A field with an escaped quote comes from a CSV writer, and is real. |
| Multi-line fields always load in an edge table | Nothing, but two stray quotes dropped the rows between them | The row is bad if its first line and a later one are both complete rows. |
| Names that begin with `_` are never data | An argument `_bans.csv`, and the partition `_day=2` | An argument is skipped only beside `part-*` files, and each skipped file is named. |

Dropping the sample also dropped the refusal of a translated second header (`Konto,Karte`), after which the columns may have another
order. It came back as a column rule: a row of only words is refused in a table of edges between ids. It does not apply to ban lists,
where `admin` among numbers is ordinary.

Dates in file names no longer order ban lists. The 128 lines that parsed them could not order `12-31` and `01-01`, and a shell sorts
the arguments of a wildcard, so only `--oldest-first` states an order.

## What a second test found

About 200 inputs in the shapes of real exporters, each compared with release 0.5.0 where it mattered, showed these gaps in the rules.

| Input | Result | Rule |
| --- | --- | --- |
| A first row of PostgreSQL's `COPY` with a field like `"Big" Shop` | Only whitespace split it, so `12 Main` and `12 High` became the key `12`. | A quoting error under another delimiter outranks whitespace. |
| `WAHR` and `FALSCH`, `ban` and `unban`, or a partition `banned=false` | Every node was banned. | These are ban states. |
| `b.csv.part` or `a.csv.md5` beside the data | Truncated ids and checksums were banned. | They are no data. Among arguments they are refused, because a skipped argument could lose bans. |
| A word above numbers, and another word after row 40 | The first word was skipped as a header. | The evidence for an inferred header must hold for every row. |
| A truncated last key among keys of one length | It was stored, although release 0.5.0 reported it. | `TruncationRule`. The lengths of all rows are no sample, so the rule had no reason to go. |
| Spark's `"TV 55\", black"` | It was a bad row, because it also splits without escapes. | A quote in an unquoted field makes that reading invalid. |

## The tokenizer

Jackson's CSV parser was created once for each quoted row, because comments must be recognized before quotes. It also needed a reader
that fed it lines, one that rewrote backslash escapes, and a search for which fields had been quoted. One loop in `RowReader` replaces
these. It can try a row again with backslash escapes, so the first `\"` of a file from Spark may be anywhere.

## Cost

`import --dry-run` of 3,000,000 rows, alternating with release 0.5.0, on a machine of 32 cores with a load average of about 70. The table has
the processor seconds of three runs. The load makes differences below 20% meaningless.

| Input | 0.5.0 | With the rules |
| --- | --- | --- |
| `account:N,card:M,paid_with` | 3.6, 4.1, 4.6 | 3.6, 3.6, 4.5 |
| The same with every field quoted | 5.6, 4.8, 4.8 | 5.6, 4.3, 4.7 |
| Five columns with two `--link` options | 8.5, 8.1, 9.3 | 5.7, 5.3, 8.5 |

With `--link`, each key is now validated once instead of two or three times.

Five samples were rewritten in 254 variants, as spreadsheets and editors save them. Each gave the same records, or a message that
names the cause.
