# The alerts missed a total outage and failed searches, and fired after erasures

- **Found by** an independent model-run test.
- **Symptoms.** With every server down, no critical alert fired. Checks whose search had failed were counted nowhere. A series of erasures fired `ReportsExpiring` on a healthy cluster.
- **Causes.** Every critical rule read a metric of a running server. A failed search is a field of a 200. Each removal expires the reports that are under way, and those were counted as late.
- **Fix.** `ClusterDown` reads `up`. `failed_search_checks_total` feeds `SearchesFailing`. A report counts as expired only if it was resolved after the last removal.
- **Tests.** `AlertRulesIT`, `CheckOutcomesTest`, `ExpiredReportsTest`.
