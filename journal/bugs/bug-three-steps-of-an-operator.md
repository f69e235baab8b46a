# `disown` on a full disk, a doubt that came back, and Compose's `init`

**Found by** reading the code. Each test was seen to fail first.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `disown` failed on a full disk, so the directory still passed for its node's own. | A new birthmark needs a block. | It then empties the old one, which counts as a copy's too. | `TestAStoreOnAFullDiskCanBeDisowned` |
| After a power cut, a restored node doubted its revocations again. | The removal of `revoked.doubt` was not synced. | It is. | `TestADoubtThatHasEndedStaysSoAfterAPowerCut` |
| Compose would begin an empty cluster if its volumes were missing. | Every `up` ran `init`. | That service has a profile, and is run once by hand. | `TestTheComposeFileBeginsAClusterOnlyWhenAsked`, which reads the file and runs no container |

**Cost.** One sync, and one more command for a new cluster under Compose.
