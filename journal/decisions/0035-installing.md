# Installing

These choices were reasoned, and each was then tried with the real tool.

**The package** is a shell script around `dpkg-deb`. The user, the folders and BBR are declared in systemd's own files, so
the same files serve another distribution. It restarts nothing on an upgrade, since cores must restart one at a time. The
test installs, upgrades and purges it under a scratch root. No machine here runs systemd, so the lines that call `systemctl`
have not run.

**The version** is what the go command records from git, so `go build` and the package agree and there is no number to
forget. A build from an archive or a linked worktree says `(devel)`.

**A plain probe** gets a port of its own, and only if asked for. Answering plain HTTP on the main port would have saved the
setting, but every link is to be authenticated by default.

**The module's path** names no server, and a repository's address cannot be known here. A `replace` with a git address works
with any server. The test runs the lines of the docs against a repository on the same machine.

**A core's key** follows PostgreSQL's rule: no access for others, and for the group only reading, and only if root owns the
file. Refusing all but 0600 would have ruled out Kubernetes' secrets with a group. Other holders' files are not checked, as
applications are often handed theirs by tools that they do not control.
