# Encrypted backups, and AWS's credentials

**The problem.** Whoever could read the bucket could read every account. And a profile with a role, or one that did not exist, made the command send unsigned requests, or use the machine's role, without a word.

**Encryption wraps the store,** so backups, prunes, restores and checks have no code for it. Each file is one [age](https://age-encryption.org) file, which `age -d` opens too.

- **One secret key, and no public one.** A backup reads its manifest and a prune its records, so a writer that holds only a public key could do neither. The public half is never stored, so whoever can only write to the bucket cannot forge a file.
  The manifest has each file's checksum, so files cannot be swapped. A whole older manifest can be put back, as without encryption.
- **A plain file is refused when there is a key,** and so is an empty name for the key's file. Either would otherwise give plain text to somebody who asked for none.
- **A listing gives the sizes of the texts,** worked out from age's format, so that the check for lost files still reads none. The other choice was to record both sizes, which changes the manifest.
- **A swap reads the manifest once more,** since two encryptions of one text differ.
- It is off by default, since a lost key is a lost backup. One core of a busy machine encrypted and decrypted 270 MB a second (`BenchmarkEncryption`).

**Credentials** now come from the `config` package of AWS's SDK, and the S3 client stays. We did not take the SDK's S3 client too, since the faults that the present one has been tested against would all be new again.
A first test of roles named only `AWS_ENDPOINT_URL`, and the SDK still looked up Amazon's STS, which failed in the test's closed network. The test now also sets `AWS_ENDPOINT_URL_STS`.
A 409 on a conditional write is now tried again, as S3's reference asks.
