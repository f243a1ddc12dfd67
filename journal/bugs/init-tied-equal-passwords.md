# `init --compose` tied variables that had one value

**How it showed.** `ADMIN_PASSWORD`, `ENCRYPTION_KEY` and `SMTP_PASSWORD` began with one value. `secrets set` of the first also replaced the encryption key, and that of the last changed nothing. Both exited 0.

**Found by.** An independent test at 168e7f81.

**Cause.** `init` made one secret for each value, and a node dropped, in silence, a secret whose variable referred to another.

**Fix.** Places share a secret only if they are variables of one name, if the file fills them from one variable, or if one is a server's only password of that value and the other calls that server.
The Compose library does not say where it has put a variable, so `init` loads the file a second time, with marks around those values. A note names each tie.
`secrets set` refuses a name whose variable it would not change, which also covers specs that 0.5.0 has written.

**Cost.** A password that the file spells out for both a server and a client's variable is now two secrets, and its owner changes both.

**Test.** `TestPlacesShareASecretOnlyIfTheFileTiesThem` and `TestASecretThatWouldNotChangeItsVariableIsRefused`.
