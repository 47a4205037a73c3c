# The console kept state that no longer described its page

**Found by** an independent model-run test of the console.

**Symptom.** "Banned only" stayed ticked above the unfiltered members after its request had failed or was superseded, and the
title kept the previous node after a failed lookup. By the code, Back could show an answer from before a ban.

**Cause.** Neither was reset with the result that it described, and nothing handled a return from the back/forward cache.

**Fix.** The end of every action sets the checkbox from the listed page, a lookup resets the title, and `pageshow` reads the
page again.

**Test.** `ConsoleBrowserTest.clearsTheFilterWhoseListingFailed`, `showsARefusalInsteadOfAnEarlierAnswer` and
`readsAgainWhenRestoredFromTheBrowsersCache`
