# One stray Enter in the console removed and blocked a hub

**Found by** an independent model-run test.

**Symptom.** Holding Enter on **Remove** for 0.6 s, or pressing it in the search field as the preview ended, confirmed the removal unseen.

**Cause.** The dialog opens when the preview ends, and focused its checkbox, in which Enter submits a form. The dialogs of a ban and an unban focused
a text field.

**Fix.** Every dialog that changes the graph starts on Cancel, and no dialog takes a repeated Enter. The removal's form has no submit button, so only
its red button confirms it.

**Cost.** A reason takes one more click or Tab.

**Test.** `ConsoleBrowserTest.confirmsNoChangeByAStrayEnter`
