# Amounts, notes and rulers were stored as keys

- **Found by:** An independent model-run test of `import`.
- **Symptom:** A short row stored `device:9.99`, and lists banned `5001 chargeback` and `(2 rows)`. A row that started
  with `# 102`, and one with unusual keys between stray quotes, were dropped silently.
- **Cause:** The row checks trusted a cell that had the shape of its column, even if it also had another reading.
- **Fix:** Each of these rows is reported.
- **Cost:** A row that omits its last field is bad if its last key has the shape of that field.
- **Test:** `MisreadInputTest.reportsRowAndKeepsOthers`
