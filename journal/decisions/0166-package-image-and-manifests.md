# The package, the image and the manifests

## The package

The script's package put its unit under `/lib`, failed lintian, and did not compile for 32 bits, where one bound on a time overflowed `int`.

| option | verdict |
| --- | --- |
| debhelper | Not built. It wants `debian/` at the top and Debian's tools, and its helpers for units restart services, which cores must do one at a time |
| **nfpm, by `go run`** | Needs only Go. `build-deb` remains as the documented command, and compiles the program for it |

Lintian passes with one override, for the static program. The package of v0.2.0 was upgraded, downgraded and upgraded again under a root with a merged `/usr`, and
the unit survived its move. The ARM package ran a core and a receiver under QEMU, on a folder that a 64-bit core had written.

## Kubernetes

| question | choice | why not the other |
| --- | --- | --- |
| Who formats? | An init container, in an overlay that is applied once | One that stays would format a replaced disk. Jobs would bind the disks to zones before the cores are spread |
| The key | Mode 0440 with `fsGroup`, and each pod mounts only its own file | With the whole secret, renewals need no restart, but one stolen pod has all seven keys |
| The mark | A folder inside an `emptyDir` in memory | A `hostPath` would outlast the pod, but the restricted standard forbids it |

A 1.34 API server and controller manager made the pods and claims under the restricted standard, and the second apply removed the init container. No kubelet ran.

## A core's memory

The peak resident size of each core at fd2a50b, from `tidewater dev` and `tidewater bench` with `GOMAXPROCS=4`, in one run on a busy machine:

| load | MiB |
| --- | --- |
| Seven cores, idle | 35 to 38 |
| 1,000 commands of 1 KB a second, for 70 s | 90 to 92 |
| Then 40,000 a second offered, and 35,000 committed, for 15 s | 472 to 512 |
| Three cores, 2,500 clients, 19.7 million commands of 32 bytes | 1,029 to 1,046 |

The last fills the table of indexes. The cores then forgot clients that were still submitting: 2,500 full windows are more than the table holds.
