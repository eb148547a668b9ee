# An idle gateway proved the old state of a trusted copy's original

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** Of two storage servers, one was silent while an operator trusted a moved metadata server. A disk was then attached and written, and every node that knew of it failed or rebooted.
The member's original directory started, and served old data. Its witness was a gateway without disks that had been connected to the copy all the time.

**Cause.** The [fix of W70](w70-moved-member-returns-as-intact.md#a-trusted-copy) assumed that such a gateway has the copy's term. But a term begins with its first command, and a gateway
without disks got an update only when it registered. For a group of several members this was a regression, since it had waited before.

**Fix.** With fewer than three storage servers, the trust first commits a command, sends every gateway session an update, and waits for the answer to a ping behind it. Only then is the state proven.
The original lacks that command, so each of those gateways refutes it, as does any that subscribes later. Sending only each new term would not suffice: a leader can keep its term while another member moves.

The other proofs need no such step. Either both storage servers record a new epoch, or the members record the copy's boot.

The [term of a new gateway](w64-recovery-without-gateway.md) was sent to the other gateways, but not awaited. The new gateway now gets no session until they have answered.

**What failed.** No test had an idle gateway that stayed connected to the copy. A killed storage server also hides the bug, since the leader then commits a command before the gateways register.

**What remains.** Both waits end after 2 s, since a lost gateway must prevent neither a trust nor its own replacement. A gateway that is stopped or cut off, and receives no later update, is the open case of W70 and of W64.

**Cost.** One command and one round trip for such a trust, and one round trip for a gateway's first registration if a disk exists. Each takes up to 2 s more beside a silent gateway.

**Tests.** `IdleGatewayRefutesTheOriginalOfATrustedCopy`, with three members and with one, and `NewGatewayGetsNoDiskBeforeTheOthersHaveItsTerm`. `SilentGatewayDoesNotPreventTheTrust` is a control.
