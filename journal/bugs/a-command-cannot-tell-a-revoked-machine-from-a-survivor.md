# A command cannot tell a revoked machine from a survivor

**How it showed.** A command whose configuration predates a revocation, and which reaches no honest node, sent its token to the revoked machine. That is fixed. It still sends its request there.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Why no check by the command can tell.** Take two clusters in which only X answers. In one the others are lost, and `status` and `recover` must work through X. In the other X has been revoked, and the others are out of reach.
X has the same key and files in both, and a revocation changes nothing that X holds or the command has read. So the command receives the same bytes, and must do the same in both.
A certificate that lasts hours would close the gap by expiry, and would stop a cluster whose signers were down for as long.

**Fix.** The token stays with the command, which signs its TLS session with a key that is derived from it. The cluster keeps a hash of the public key where it kept one of the token, so no file or record has a new form, and what X holds makes no proof.
The token's own text says that it is of this kind. So X gains nothing by posing as an old node. Nodes still take such a token as a bearer's, from older commands and from Prometheus.

**What remains.** X gets what the command carries, such as secrets, and can make up its answer, by the argument above. Only a person could decide that, by naming the node to be trusted in every outage.
A token from before, of which the cluster has no public key, is still sent until it is replaced. A command that stopped sending it on a node's word would start again on X's.

**Cost.** A signature for each call. Nodes of 5eba9b2 do not know the new tokens, so tenants get them only once the upgrade has finished, and the admin token must be changed only then.

**Tests.** `TestATokenGoesToNoRevokedMachineThoughNoOtherAnswers`, `TestWhatACommandShowsOneMachineOpensNoOther`, `TestATokenOfAnEarlierVersionStillWorks`, `TestMidUpgradeANewTokenWorksWithEveryNodeAndCommand`.

**Review.** An independent review found the argument sound for what a command sends and believes, and pointed out that it does not cover the token.
A second one looked for forgery, replay and downgrade in the proofs, and found none. It sent a stand-in over HTTP/2 (`TestAStandInIsNoTokenOverHTTP2`), had the transport send a call again on a new connection
(`TestACallThatIsSentAgainProvesItsTokenAnew`), and ran mixed clusters. It found that [`join` had the same bug](an-invitation-was-shown-to-a-revoked-machine.md).

**A second fix.** The argument above covers `status` and `recover`, which carry no secret. `deploy`, `restore`, `secrets set`, `exec` and `token create` need not work through a lone survivor. They now wait for a majority of the nodes in their configuration to say who is revoked, counted by certificate, and otherwise need `--trust NODE` (`TestACommandTellsARevokedMachineNothingThoughNoOtherAnswers`).
The majority is of the file and not of the cluster, since only the suspect could say how large that is. So a file that lists one node trusts that node.

**A third fix.** The command cannot tell, so it no longer guesses. Every command needs a majority of its file's nodes and at least two, or `--trust`; so does `node invite`, which used to go on in silence
(`TestARevokedMachineIsNotBelievedThoughNoOtherAnswers`). That alone would stop every command of a one-node cluster. But one party does know without asking: the authority, which signs each revocation, and now records it in its directory.
We thought of taking that record for whole wherever it is at hand, which would spare operators the flag in a disaster. A second operator's copy of the directory would then miss revocations, so it suffices only for a development
cluster, and for a file of one node, where there is nobody else to ask. A tenant of a one-node cluster has neither, so its file says `trusted`.

A command that runs for over half a minute asks again. If most nodes had gone by then, it said that it "was not sent", though it had been. It now says that it has stopped
(`TestACommandThatLosesMostNodesHalfWayDoesNotSayThatItWasNotSent`).

**A fourth fix.** A file with `trusted` refused the handshake of every other node, so it never heard that its own was revoked. The survey now asks them all. It sends no token, and believes only what the authority has signed
(`TestAFileStopsTrustingANodeOnceThatIsRevoked`). That costs one more handshake with the trusted node.

**A fifth fix.** That did nothing for the file that `token create` writes in a cluster of one. The argument at the top assumes that X holds the same in both cases, and the cluster's growth can change that.
A lone node makes a key, whose hash goes into the file. It proves the key on each survey's TLS session, and erases it when its mirror lists a second node (`admin/lone.go`, `TestAFileOfOneNodeStopsTrustingItOnceThatIsRevoked`).
Such files therefore stop working as the cluster grows, and say so. Having commands add new nodes to the file would miss one that is not used between the growth and the theft. So would a term that the node renews.

**What that leaves.** A file believes a revoked node if somebody has written `trusted` into it and it reaches no other, or if the machine was stolen while it was alone: the bytes that it receives are the same. So does a file of one node beside an authority whose copy did the revoking.

**What it costs.** One more flag while most nodes are down. Each command opens a connection to every node in its file, and waits for the median one, where it used to wait for the third nearest. That was not timed.
