# `init --compose` chose a login server as the app

**How it showed.** A shop published `80:8080`, and depended on a login server that published 8081 and 8443. After `init` and a deploy, clients reached the login server and not the shop. 6258d9af chose the shop.

**Found by.** An independent test of the fixes at aeb25458.

**Cause.** The preference for port 8443 was meant for files that open no plain port, but it also decided between services that do.

**Fix.** It applies only if no service opens a port for plain HTTP.

**Test.** `TestAPortForHTTPSDoesNotMakeADependencyTheApp`.
