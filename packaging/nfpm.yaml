# The Debian package. `make release` sets the variables.
name: driftwell
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The Driftwell developers <driftwell@example.com>
description: |
  Runs copies of a stateful container near its users
  Driftwell replicates an unmodified container across edge sites, at the
  consistency level that its developer picks.
depends: [ca-certificates, e2fsprogs, libc6, libseccomp2]
contents:
  - {src: "build/release/driftwell-${VERSION}-linux-${ARCH}", dst: /usr/bin/driftwell, expand: true}
  - {src: packaging/systemd/*, dst: /usr/lib/systemd/system/}
  - {src: packaging/prometheus/*, dst: /usr/share/doc/driftwell/examples/}
  - {src: CHANGELOG.md, dst: /usr/share/doc/driftwell/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/driftwell/copyright}
scripts:
  postinstall: packaging/reload-units
  postremove: packaging/reload-units
