# An image without /tmp

**Found by** a reader of the container's files, and then shown on the image.

**How it showed.** A receiver with `--leases`, run in the image's root as its user, answered every call with `unavailable`: "publishing the first table of leases: open /tmp/tidewater-snapshot-...: no such file or directory".
The Kubernetes manifest mounts a `/tmp`, so only other ways to run the image had it.

**Cause.** A snapshot is written to a temporary file, and an image from `scratch` has no folder for one.

**Fix.** The image has a `/tmp` that its user owns. It is copied from a stage of its own, because builders differ in who owns what `WORKDIR` makes.

**Cost.** None.

**Test.** `TestTheImageHasAFolderForTemporaryFiles` reads the Containerfile. Both images were also built with Buildah 1.43 and run under `chroot`, where the new one granted a lease. Docker's builders were not tried.
