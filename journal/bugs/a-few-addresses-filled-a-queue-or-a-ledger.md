# A few addresses filled a queue or a ledger

**How it showed.** Eight addresses in turn left 3 KiB of a queue of 1 GiB. One client did the same to a ledger over eight failovers, since charges are kept in memory.

**Found by.** A review of the bounds on input, by reading. It was a known limit at 60fc4d91.

**Cause.** Each could take four fifths of what was left.

**Fix.** Of about the last sixteenth, a client gets 1/64 of what is free. By calculation, some 400 addresses are needed to fill 1 GiB.
The rule was tried for the ledger's keys too, and refused an honest client in `TestTablesThatOneClientLeavesEmptyShutNobodyOut`, since a table counts in full from its first key. So only saved responses bring it into force.

**Cost.** Many busy clients together fill 94% of the room, where they could fill nearly all.

**Tests.** `TestADozenAddressesCannotFillTheQueue`, `TestADozenAddressesCannotFillTheLedger`, `TestADozenFailoversDoNotLetOneClientFillTheLedger`.
