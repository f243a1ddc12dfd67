# A tenant could run any number of exports at once

**How it showed.** Each token could have 64 exports, backups or `verify` calls running at each node, and each reads a whole state. So one tenant could take most of a disk's bandwidth.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** Calls were counted by token, and all alike.

**Fix.** A node runs four such calls of a tenant at once, and the others wait. The operator's are not limited. Their bytes are not paced.

**Cost.** A tenant's fifth call at one node waits, even behind its own slow downloads.

**Tests.** `TestATenantsExportsTakeTurnsAndHoldUpNobodyElses`.
