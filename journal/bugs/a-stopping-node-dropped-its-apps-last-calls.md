# A stopping node dropped its apps' last calls

**How it showed.** With `f: 0`, an app posted its notes to another service at its stop signal. All ten tries were closed with no response.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** The server for `.internal` stopped with the public ones, before the members.

**Fix.** It stops after them, as do the queue and the instances' upkeep. An app's own streams are left open until then.

**Cost.** None.

**Test.** `TestAnAppCanStillCallAsItsNodeStops`.
