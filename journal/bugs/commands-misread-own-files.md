# Four files that the commands wrote or read wrongly

**Found by** independent model-run tests of the runbooks and of restores, and the first by a review.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restore of only salvages counted as an exact copy, although they were marked | The parser had no name for the field `salvage` | It reads the field | `ExportInputTest.recognizesMarkedSalvage` |
| `import` refused the `saved-edges.json` of the runbook for a bad merge | A listing is one object on one line | `EdgeListingReader` streams it as a line for each edge | `ExportInputTest.readsListingsOfNeighborsBeyondTheLengthOfALine` |
| A restore dropped a reason of only spaces | An export's texts were cleaned like a ban list's | A text that a cluster can store is kept | `ExportInputTest.keepsBlankReasonOfExport` |
| `export --output x.csv` and `x.jsonl.zst` wrote plain JSON Lines | Only `.gz` and the extensions of components were read | Such a name is a usage error | `MainTest.refusesExportUnderTheNameOfAnotherFormat` |

**Cost.** A script that gives its backup such a name must change it.
