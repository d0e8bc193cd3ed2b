# A receipt that came after a repeated round's end dropped the credited update

Found by a model's trial of the core under faults on 472dff7.

- **How it showed.** With 1.5 s for each sync at one validator, its workstation's update was paid and never applied.
- **Cause.** A repeated round ends at the close, so its result can precede the receipt. After 2 s without one, the agent held nothing.
- **Fix.** It asks for another 5 s, and holds the update unless the ledger denies the credit.
- **Cost.** Up to 5 s before that workstation's next check-in. An update whose outcome stays `unknown` may be applied without the first credit.
- **Test.** `agent.TestUpdateOfARepeatedRoundIsHeldUntilItsCreditIsDenied`, which failed before.
