# A voter that came back and went off again blocked `node vouch`

**How it showed.** In a scripted simulation with f = 2. After a power cut four of five voters started, and one of those lost power again.
A true word for the other three never took effect, and `status` advised vouching for the node that was off.

**Found by.** Reading. A round of reports ends only when every voter has answered, so while one is away no report is ever dropped.

**Cause.** The voter's old report made it count as present, and the others waited for it to confirm the word.

**Fix.** A word, and the advice to give one, count only the reports of nodes that are alive. Any other voter must be named as off.

**Test.** `TestAWordEndsTheWaitThoughAVoterReportedBeforeItWentOff`.
