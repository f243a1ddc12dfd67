# The bad seconds of a day

The score is the worst of six p99s, so each continent may have one slow write or read in a hundred. On the reference day that is 5,700 writes and 23,000 reads: five seconds of its peak.
This page is about what spends that allowance, apart from the steady excess.
