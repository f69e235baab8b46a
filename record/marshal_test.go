package record

import (
	"encoding/json"
	"reflect"
	"testing"
)

type secrets struct {
	Hash  []byte            `json:"hash"`
	Older [][]byte          `json:"older"`
	ByUse map[string][]byte `json:"by_use"`
	Raw   Value             `json:"raw"`
}

type (
	selfWritten secrets
	selfRead    secrets
)

func (s selfWritten) MarshalJSON() ([]byte, error)  { return json.Marshal(secrets(s)) }
func (s *selfRead) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*secrets)(s)) }

func readsBack[T any](t *testing.T, put T) {
	t.Helper()
	var got T
	doc, err := Marshal(put)
	if err == nil {
		err = Unmarshal(doc, &got)
	}
	if err != nil || !reflect.DeepEqual(got, put) {
		t.Errorf("%T was stored as %v, and read as %v (%v)", put, doc, got, err)
	}
}

func TestBytesAreReadBackWhateverMethodsTheirStructHas(t *testing.T) {
	b := []byte("secret")
	s := secrets{b, [][]byte{b}, map[string][]byte{"login": b}, Bytes(b)}
	readsBack(t, s)
	readsBack(t, selfWritten(s))
	readsBack(t, selfRead(s))
	readsBack(t, struct{ All []selfRead }{[]selfRead{selfRead(s)}})
}

func TestANumberIsWrittenAsEncodingJSONWritesIt(t *testing.T) {
	type amounts struct {
		Plain  json.Number
		Quoted json.Number `json:",string"`
	}
	for _, n := range []json.Number{"", "19.90", "-1e3", `{"a":1}`, `"1"`, "null", "1 "} {
		want, wantErr := json.Marshal(amounts{n, n})
		if got, err := Marshal(amounts{n, n}); (err == nil) != (wantErr == nil) || err == nil && got.String() != string(want) {
			t.Errorf("%q became %v (%v), and not %s (%v)", n, got, err, want, wantErr)
		}
	}
	readsBack(t, amounts{"19.90", "19.90"})
	var old amounts
	if err := Unmarshal(Doc{}.With("Quoted", Int(1)), &old); err != nil || old.Quoted != "1" {
		t.Errorf("a number under that tag was read as %q (%v)", old.Quoted, err)
	}
}

// unwrapping reads the record's own spelling of bytes.
type unwrapping struct{ Hash []byte }

func (u *unwrapping) UnmarshalJSON(text []byte) error {
	var spelled struct{ Hash map[string][]byte }
	err := json.Unmarshal(text, &spelled)
	u.Hash = spelled.Hash["$bytes"]
	return err
}

func TestAMethodMayReadTheRecordsOwnSpellingOfBytes(t *testing.T) {
	u := unwrapping{[]byte("secret")}
	readsBack(t, u)
	readsBack(t, struct{ All []unwrapping }{[]unwrapping{u}})
}
