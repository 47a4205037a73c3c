# Three alerts never fired with Prometheus's default scrape interval

- **Found by:** An independent model-run test of the operator's tools.
- **Symptom:** With the documented configuration, `RequestsFailing` stayed inactive through 854 responses of 503 in 270 s.
- **Cause:** It, `Overloaded` and `ReportsExpiring` took a rate over one minute, which holds one sample at the default interval of one minute.
- **Fix:** Where that rate has no value, they use the last two samples within five minutes. A longer range alone would make one failed
  request fire the alert. An independent model-run test found that a stopped server did so too, so its series no longer counts.
- **Test:** `AlertRulesIT.firesAlertsOnRatesWithDefaultScrapeInterval`, `ignoresLastFailureOfServerThatHasStopped`
