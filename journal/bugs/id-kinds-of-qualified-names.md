# import joined account 1002 with merchant 1002

- **Found by** an independent model-run test.
- **Symptom.** Serial numbers under `account_id` and `ip_id`, `merchant_id` or `payment_card_id` were stored without prefixes, so unrelated accounts were connected.
- **Cause.** The rule against equal ids of two kinds used the narrow list of names by which columns are selected.
- **Fix.** That rule has its own list, with more kinds and with any words before them. Every other `*_id` stays unknown, because `user_id` and `friend_id` do share their ids.
- **Test.** `ColumnSelectionTest.refusesNumberedIdsOfAnotherKindWithoutPrefixes`.
