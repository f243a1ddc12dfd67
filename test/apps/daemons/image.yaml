# Debian's servers for protocols other than HTTP/1.1. Each test's spec chooses one by its command.
packages: [mosquitto, openssh-server, git, python3-grpcio]
run: |
  useradd --home-dir /data --shell /usr/bin/git-shell --password '*' git
  rm /etc/ssh/ssh_host_*
command: [/bin/false]
