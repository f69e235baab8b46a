# Leads on storage

| Lead | Verdict | Evidence |
|---|---|---|
| Pebble's `Open` deletes tables without syncing its MANIFEST | Fixed already | `TestAStartDeletesNoTableThatTheDurableManifestNames` |
| `Open` and `Adopt` after a copy and a power cut | Fixed already: both sync the whole store | `TestInheritedFilesOutlastAPowerCut` |
| `disown` on a full disk | [Fixed](../bugs/bug-three-steps-of-an-operator.md) | Its test |
| The removal of `revoked.doubt` is not synced | [Fixed](../bugs/bug-three-steps-of-an-operator.md) | Its test |
| `dropFirst` keeps its peak capacity | Fixed already: it keeps 512 slots, or eight times what is in use | By reading only |
| `Save` treats replicas that await heirs like shelved ones | No bug. They were saved when closed, only applied entries are forgotten, and their logs would otherwise pin segments. Their cached entries stay until the wait ends. | By reading only |
