# An invitation was shown to a revoked machine

**How it showed.** A revoked machine stood at a node's address, as it can if it controls the network, and `join` sent it the invitation. Whoever has that can join with a key of their own, and so the machine could become a node again.
The operator's configuration knew of the revocation.

**Found by.** The second reviewer of the fix for [tokens that went to a revoked machine](a-command-cannot-tell-a-revoked-machine-from-a-survivor.md).

**Cause.** `join` trusted every certificate of the authority. Commands had been taught about revocations, but a machine that joins has no configuration.

**Fix.** The token names the machines that the inviter's configuration lists as revoked, and `join` ends a handshake with any of them.

**A second fix.** `node invite` asked no node, so it knew only what that file did. It now asks, as other commands do (`TestAnInvitationAvoidsARevokedMachineThatItsConfigurationDoesNotKnow`).

**What remains.** If no honest node answers, it goes by the file, since the authority may be kept on a machine that reaches none. A `join` of 5eba9b2 takes the names for addresses, which it tries last.

**Cost.** A token grows by each revoked name.

**Tests.** `TestAnInvitationIsNotShownToARevokedMachine`.
