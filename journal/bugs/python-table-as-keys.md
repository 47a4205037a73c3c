# Python's `ban_nodes(data_frame)` banned the column's name

**Found by** an independent model-run test.

**Symptom.** The call succeeded, created the node `account_id` and banned no listed account. `skip_invalid` also stored an edge whose type was `None`,
as `link`.

**Cause.** A data frame, like a `dict`, iterates over its column names, and only one `str` was refused. `None` was encoded as the empty type.

**Fix.** Every collection argument refuses a mapping, an object with `columns`, and an array of several dimensions. A type of `None` is skipped with
`skip_invalid`, and a `TypeError` without. `np.float32(nan)` is a placeholder.

**Cost.** A program that passes a `dict` of nodes must pass its `keys()`.

**Test.** `test_refuses_a_table_in_place_of_a_column`, `test_skip_invalid_skips_keys_and_types_that_are_not_strings`
