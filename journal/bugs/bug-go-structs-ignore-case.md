# Go structs read `ID` in place of `id`

**How it showed.** The record `{"id":1,"ID":2}` gave a field tagged `id` the value 2. So whoever could add a field to a record could have Go readers see another key, or
another email than the one that the unique index guards.

**Cause.** `record.Unmarshal` followed `encoding/json`, which ignores case and lets the last name win. The store tells names apart by case.

**Fix.** A tagged field takes only its own name. An untagged one takes its own name, or else the only one that differs in case, and two such are an error.
Exact names alone would have left the fields of `struct{ Status string }` empty, without a word, for every application that reads `status` so today.

The first fix listed a struct's fields by Go's rules of embedding, and so left some empty that `encoding/json` fills. It now goes by that package's rules.

**Tests.** `TestAStructTakesNoNameForAnotherThatDiffersInCase` and `TestEmbeddedStructsTakeTheNamesThatEncodingJSONGivesThem`.

**Cost.** A tag whose case differs from the records' no longer matches. Each decoding makes one more copy of the record.
