# Strangers made instances of a private service

**How it showed.** A node was cut from the catalog, and missed the deploy that made a service private. Each stranger's write to a new key there got 503, but made an instance, which counts against `instances.max`.

**Found by.** An independent review of the gateway's fixes.

**Cause.** Only the instance's members enforced `private`, and the gateway had it made before it asked them.

**Fix.** A node that is not following the catalog asks the directory for the current release first. If that has become private, it makes nothing.

**Cost.** At such a node, a new key takes one more trip to the directory. If it has missed that deploy, it refuses the tenant's own new keys too.

**Test.** `TestANodeThatMissedThatItsServiceIsPrivateMakesNoInstance`.
