# The Debian package. build-deb compiles the program and sets the variables.
name: tidewater
version: ${VERSION}
version_schema: none
arch: ${ARCH}
maintainer: Tidewater <tidewater@tidewater.example>
section: net
priority: optional
depends: [systemd]
description: |-
  one durable order of commands, delivered to a whole fleet
  A few cores agree on the order of commands, and thousands of receivers pass
  the stream on to each other. This package has the program for both and for
  their operators, with its systemd unit. It starts no node.
umask: 0o022
contents:
  - {src: "${BUILD}/tidewater", dst: /usr/bin/tidewater, expand: true, file_info: {mode: 0o755}}
  - {src: "${BUILD}/tidewater.1.gz", dst: /usr/share/man/man1/tidewater.1.gz, expand: true, file_info: &text {mode: 0o644}}
  - {src: "${BUILD}/changelog.gz", dst: /usr/share/doc/tidewater/changelog.gz, expand: true, file_info: *text}
  - {src: tidewater@.service, dst: /usr/lib/systemd/system/tidewater@.service, file_info: *text}
  - {src: debian/sysusers.conf, dst: /usr/lib/sysusers.d/tidewater.conf, file_info: *text}
  - {src: debian/tmpfiles.conf, dst: /usr/lib/tmpfiles.d/tidewater.conf, file_info: *text}
  - {src: debian/modules-load.conf, dst: /usr/lib/modules-load.d/tidewater.conf, file_info: *text}
  - {src: debian/sysctl.conf, dst: /usr/lib/sysctl.d/60-tidewater.conf, file_info: *text}
  - {src: debian/lintian-overrides, dst: /usr/share/lintian/overrides/tidewater, file_info: *text}
  - {src: debian/copyright, dst: /usr/share/doc/tidewater/, file_info: *text}
  - {src: "${BUILD}/doc", dst: /usr/share/doc/tidewater, expand: true, type: tree}
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
