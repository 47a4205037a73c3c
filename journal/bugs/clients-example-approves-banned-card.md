# The example approved an erased user's payment with a banned card

**Found by** an independent model-run test.

**Symptom.** `CheckoutService` answered `APPROVE` for a blocked user, whatever its card.

**Cause.** It ignored `exists`, and the [search from a blocked key](user-erased-account-always-approved.md) had `found: false`.

**Fix.** That search fails, and the example also answers `UNCHECKED` for a user that does not exist after its payment.

**Cost.** None.

**Test.** `CheckoutServiceTest.doesNotApproveUserWhoseEdgesWereAllSkipped`
