# A command cannot tell a revoked machine from a survivor

**How it shows.** A command whose configuration predates a revocation, and which reaches no honest node, sends its token to the revoked machine. This is open.

**Why no check by the command can tell.** Take two clusters in which only X answers. In one the others are lost, and `status` and `recover` must work through X. In the other X has been revoked, and the others are out of reach.
X has the same key and files in both, and a revocation changes nothing that X holds or the command has read. So the command receives the same bytes, and must do the same in both.

**What would not help.** A proof in place of the token would have to be checked against the token's hash, which X holds, so X could make one too. Keys for each caller would keep the token from X, but X would still get what the command carries, such as secrets, and could make up its answer.
A certificate that lasts hours would close the gap by expiry, and would stop a cluster whose signers were down for as long.

**What is left to try.** Refuse unless the operator names the node that is to be trusted. That moves the question to a person, and adds a step to every command in an outage.

**Test.** `TestATokenGoesToNoRevokedMachineThoughNoOtherAnswers`, as an expected failure.

**Review.** An independent review found the proof sound for what a command sends and believes. It does not show that the token itself must go: a signature over the connection would keep it.
That needs a public key for each token, which cannot be made from the hashes that are kept, and commands that never fall back to the token, since X could pose as an old node. It was not tried.
