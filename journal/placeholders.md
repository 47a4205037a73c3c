# Placeholder ids

## Problem

A missing value that is written as a key, such as `device:None`, joins every payment that lacks a device. Release 0.3.0
refused only `null`, `undefined` and `nan`. Inputs with MySQL's `\N`, the all-zero UUID, `[object Object]` and `null`
after a space each connected strangers and exited with 0.

## Which ids

| Option | Result |
| --- | --- |
| A longer default for `placeholderIds` | Every configuration of 0.3.0 stores the old three, so no upgraded cluster would get it. |
| Patterns, such as "only zeros" or "no letter or digit" | Refuses `0` and `000`, which number the first node of many data sets. |
| Detect a node that suddenly has many edges | Real hubs look the same, and the strangers are joined before it is noticed. |
| **A built-in list that is added to the setting** | Chosen. `!ID` exempts an id that is real in some data, such as the country `NA`. |

Whitespace, quotes and brackets around an id are removed before the comparison, so one entry covers `nil`, `<nil>` and
`"nil"`. `NA` and `NaT` match only in that letter case, because `Na` and `Nat` are names. `0`, `-1` and `false` are
accepted: they are missing values in some systems, but real ids in more. The three old ids stay in the setting, so a
cluster that had removed one of them still accepts it.

## Cost

The old filter tested the first character of an id. With about 60 markers, that passes `0`, `1`, `9`, `d` and most other
first characters of numbers and hashes. The new filter has a bit mask of marker lengths for each first and each last
character. An ASCII id allocates nothing unless its length is in both masks, or it has spaces or brackets around it.

## Stored keys

The rule can grow after a key was stored. Accepting every marker in reads was rejected: `bannedCount: 0` for
`card:undefined` would approve a payment whose card was lost by a defect. So a read or an unban that names a marker first
reads whether that node exists, and is a 400 if it does not. Other requests make no extra read. A restore writes such keys
with `allowPlaceholders`, since skipping them would change the components that the export recorded.
