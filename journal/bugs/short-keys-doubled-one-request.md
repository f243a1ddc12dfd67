# With short-lived keys, the gateway's own retry runs a write twice

**How it showed.** A client sent one request with an `Idempotency-Key`, once, and got 200. The app had run it twice.
It takes an `idempotency.keys` below the nodes' `--request-deadline`, which is 20 s by default, so few specs are at risk.
P24 holds only within the key's life, but the same request without a key is safe (P26).

1. Start five sites. Deploy at `a`, with `sites: [a, b, c]` and `idempotency: {keys: 10s, answers: 10s}`, an app that appends each write to a file.
2. Keep sending ten writes a second at `a`, each with a new key, so that the ledger ages.
3. At `d`, send one write with a key, which takes the app a second.
4. After 0.3 s, run `dev cut` between each of `d` and `e` and each of `a`, `b` and `c`. Run `dev heal` 15 s later.

The write was in the file twice in two runs of two. It ran once without a key, and once with the default `keys`.

**Found by.** An independent test of the core under faults, at 60fc4d91.

**Cause.** The gateway repeats an attempt of unknown fate until its deadline, and counts on the ledger to know the key.
The ledger keeps a gateway's own keys for at least `exchange.KeepOwnKeys`, and refuses older ones. A client's keys have neither guard.

**Fix.** Once a write may have run, the gateway begins no attempt later than half of `keys` after it got the request. It then gives 504.
An attempt that the network itself holds for the other half could still arrive after the key's life, where P24 ends.

**Cost.** With `keys` under 40 s, such a 504 comes before the usual 20 s.

**Test.** `TestAWriteOfUnknownFateIsNotSentAgainOnceItsKeyMayBeForgotten`.
