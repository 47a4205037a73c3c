# The first ban of a list was taken for its header

- **Found by** an independent model-run test of `import`.
- **Symptom.** `carla` above `bob1987`, a random id with few digits, or a domain above IP addresses was not banned, with exit code 0. `--no-header` was refused. 0.4.0 did the same.
- **Cause.** Any word above numbers or codes was a header. In a ban list that is one cell of evidence.
- **Fix.** `--no-header` is obeyed unless the word is a plain name of ids, such as `id`. Without an option, the list is refused if the word could come from the same
  source as a later node, unless it ends like a name of ids or a second column confirms it. An independent model-run test of the first form added more forms of user names.
- **Limit.** A plain word above numbers or codes, such as `Kontonummer`, or one that ends like `shop_id`, is still the header, as documented. The text of a list whose first node is such a word is the same.
- **Test.** `WordKeysTest`.
