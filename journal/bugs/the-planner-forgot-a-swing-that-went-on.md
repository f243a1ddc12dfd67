# The planner forgot a swing that went on

**How it showed.** The scenario `swing` broke P58 when a busy machine stretched its swings from 5 s to 12 s.

**Found by.** `make promises`.

**Cause.** A regret was forgotten after 150 s, whatever demand did. The primary then went there and back, to learn the same again.

**Fix.** Each quick shift of the centre renews the regrets. That alone left one simulated primary at 1.12 times the best fixed placement's wait, for good:
the swing's ripple in a window of 64 s kept ending the wish for the better site. So a swing that has lasted 150 s is averaged over 256 s.
Another then stayed at 1.13 times, with a gain just under the least that a move must bring. That least is halved for this one move.

**Test.** `TestASwingIsNotForgottenWhileItLasts`.
