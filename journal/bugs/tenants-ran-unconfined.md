# Tenants ran unconfined, and `doctor` said ok

**How it showed.** On cgroup v2, a node outside the packaged unit set no limits on any container, while `doctor` said `ok cgroups`. That covered `dev up`, `check` and any other supervisor. On Linux 6.1 a tenant's root was the machine's. In both cases a tenant's deploy succeeded in silence.

**Found by.** The first run of the operator's guide on Debian's own kernels.

**Cause.** A v2 group can pass controllers on only if it holds no process, and the shell that started the node stayed in it. `doctor` looked only at the root group. A node that lacked either only logged a warning.

**Fix.** The program asks systemd for a delegated scope. A node that still lacks limits, or lacks user namespaces, refuses to start a tenant's container, and says why in the catalog, so that deploys and repairs avoid it. See [stock kernels](../stock-kernels.md).

**Cost.** Tenants' services on Linux 6.1 stop at the upgrade, unless the operator gives `--trust-tenants`.

**Tests.** `TestATenantsAppIsConfinedOrRefused`, `TestOnlyTheOperatorsAppsAndTrustedTenantsRunUnconfined`, `TestATenantsDeployAvoidsNodesThatRefuseTenantsOrSaysWhyItCannot`, `TestOnlyATenantsServiceAvoidsANodeThatRefusesTenants`.
