# Losses that storage still has

Damage to a log's last second has been [fixed since](bug-last-second-of-a-log.md).

## The directory that a move left without `disown`

| | First history | Second history |
|---|---|---|
| 1 | The nodes stop, and their files are copied as a backup. | The nodes stop, and their files are copied to other machines. |
| 2 | Nobody uses the copies. | The copies are adopted, take writes, and go out of reach. |
| 3 | The originals start, and must serve. | The originals start, and must not. |

Step 2 touches nothing that the originals can read, and in step 3 no message reaches them.

## `init` again

In one history, blank founders are given `init` and no cluster has ever existed. In the other, they have lost their disks, and the remaining members are out of reach.
Disks, flags and messages are the same, and the first must begin a cluster. What could be fixed was that [Compose ran `init` unasked](bug-three-steps-of-an-operator.md).
