# No instance can be restored to a time with `sites` that its service has since dropped

**How it showed.** A service with instances dropped `sites` and `archive: {}`. `restore shop/ada --at` to an earlier
time exited 1: "that spec differs from the one of shop". So did `--missing`, which then advised the same command again.
`--spec` with the service's file works, but puts the present spec on the old image.

**Found by.** An independent test of the operator's tools at 73141ac5.

**Cause.** Since 3501f506, `WithSafeguards` gives a spec whose `sites` come back `archive: {}`. `checkInstance` in
`internal/admin/instances_admit.go` demands the service's own `archive`, which is the zero value.

**Fix.** `checkInstance` also accepts the `archive` by which a spec with those sites is archived as its service is.

**Test.** `TestAnInstanceMayGoBackToSitesThatItsServiceHasDropped`.
