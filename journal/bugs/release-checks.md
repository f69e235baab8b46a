# What installing the release showed

We built version 0.1.0 from a fresh clone of cf448f15, and followed the documents as a new user would.

## Three bugs

| What was wrong | How we knew | The fix | What holds it |
|---|---|---|---|
| The StatefulSet mounted a volume `data` that nothing declared. | A real API server of Kubernetes 1.34 refused it. The file has no fault that a schema would show. | A volume claim template | `TestTheStatefulSetDeclaresEveryVolumeThatItMounts` |
| The Compose file could start only once. Its nodes wait for `init` to succeed, and `init` fails on a directory in use. | We ran the image's `init` a second time, and it exited with 1. | `init --if-new` | `TestTheComposeFileBeginsAClusterOnlyWhenAsked` |
| A sweep's CSV rows had one column more than the chart reads, since `update_account` became an operation. | By reading the code | The columns are listed by name. | No test |

We could have let every repeated `init` succeed. But an operator who means to begin a new cluster must learn that the old one
is still there, and scripts may rely on the exit code.

## What worked

- `tools/release` built the archives, packages and images for both architectures, and the wheel.
- The Debian package was installed in a fresh Debian 12 tree. Three nodes with certificates ran from its `node.yaml`, as its
  user, and served a login and a page. So did the demo.
- The image's files ran three nodes as its user, under `chroot`.
- From a git URL, the program ran the README's commands, and the Python client its README's example. So did the wheel.
- We imported 172 variants of a CSV, a JSON and a JSON Lines file, with other delimiters, encodings, line ends and spellings
  of numbers. None was misread, and each CSV that was refused got a message with the cause.

There was no container engine and no running systemd, so neither Docker, a kubelet nor the unit was tried.
