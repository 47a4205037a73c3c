# An unban in the console overrode a ban that its page had not shown

- **Found by** an independent model-run test of the clients.
- **Symptom.** A node was banned while an unban waited at the token prompt or the confirmation. The unban then took effect.
- **Cause.** The console read `basedOnVersion` only after those dialogs.
- **Fix.** It sends the version of the page.
- **Test.** `ConsoleBrowserTest.skipsBanAfterUnbanThatPageHasNotShown`.
