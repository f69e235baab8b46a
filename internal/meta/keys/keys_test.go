package keys_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

func encode(t rapid.TB, values ...record.Value) (key []byte) {
	for _, v := range values {
		var err error
		if key, err = keys.Append(key, v); err != nil {
			t.Fatalf("%s: %v", v, err)
		}
	}
	return key
}

// compare is the naive model: by kind, then numbers as fractions and strings as bytes.
func compare(a, b record.Value) int {
	switch {
	case a.Kind() != b.Kind():
		return cmp.Compare(a.Kind(), b.Kind())
	case a.Kind() == record.KindNumber:
		x, _ := new(big.Rat).SetString(a.String())
		y, _ := new(big.Rat).SetString(b.String())
		return x.Cmp(y)
	case a.Kind() == record.KindBool:
		return cmp.Compare(a.String(), b.String())
	}
	return bytes.Compare(a.Raw(), b.Raw())
}

// Small alphabets make ties, near misses and shared prefixes common.
var values = rapid.OneOf(
	rapid.Map(rapid.Bool(), record.Bool),
	rapid.Map(rapid.Int64(), record.Int),
	rapid.Map(rapid.StringMatching(`-?(0|[19][019]{0,3})(\.[019]{1,3})?(e-?[0-3])?`), record.Number),
	rapid.Map(rapid.StringMatching(`-?[1-9][0-9]{0,18}\.[0-9]{1,19}(e[-+]?[12]?[0-9]{1,2})?`).Filter(func(s string) bool {
		return record.CheckValue(record.Number(s)) == nil
	}), record.Number),
	rapid.Map(rapid.StringMatching(`[\x00-\x02aé😀]{0,4}`), record.Text),
	rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xfe, 0xff}), 0, 4), record.Bytes),
)

func TestKeysSortAsTheirValuesDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tuples := rapid.SliceOfN(rapid.SliceOfN(values, 1, 3), 40, 40).Draw(t, "tuples")
		for _, a := range tuples {
			for _, b := range tuples {
				x, y := encode(t, a...), encode(t, b...)
				if got, want := bytes.Compare(x, y), slices.CompareFunc(a, b, compare); got != want {
					t.Fatalf("%s and %s compare as %d, want %d", a, b, got, want)
				}
				extends := len(b) >= len(a) && slices.CompareFunc(a, b[:len(a)], compare) == 0
				if inRange := bytes.Compare(x, y) <= 0 && bytes.Compare(y, keys.PrefixEnd(x)) < 0; inRange != extends {
					t.Fatalf("%s in the range of %s: %t", b, a, inRange)
				}
			}
			if back, err := keys.Decode(encode(t, a...)); err != nil || slices.CompareFunc(a, back, compare) != 0 {
				t.Fatalf("%s came back as %s, %v", a, back, err)
			}
		}
	})
}

func TestAPrefixEndsWhereItsLastValueDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tuple := rapid.SliceOfN(values, 1, 4).Draw(t, "tuple")
		for n := range len(tuple) + 2 {
			if got, want := keys.Prefix(encode(t, tuple...), n), encode(t, tuple[:min(n, len(tuple))]...); !bytes.Equal(got, want) {
				t.Fatalf("the first %d of %s: got %x, want %x", n, tuple, got, want)
			}
		}
	})
}

func TestIntegersAndDecimalsAreOneKind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.Int64().Draw(t, "n")
		for _, suffix := range []string{".0", "e0", ".000E+0"} {
			if !bytes.Equal(encode(t, record.Int(n)), encode(t, record.Number(fmt.Sprint(n, suffix)))) {
				t.Fatalf("%d and %[1]d%s differ", n, suffix)
			}
		}
	})
}

// These bytes are on people's disks.
func TestTheEncodingNeverChanges(t *testing.T) {
	for text, want := range map[string]string{
		`false`: "10", `0`: "40", `-0.0`: "40", `1`: "4202", `-1`: "3efd", `1234`: "431944", `0.5`: "41800064",
		`1e100`: "60803302", `"a\u0000"`: "7061010100", `{"$bytes":"AQ=="}`: "71010200",
	} {
		v, _ := record.ValueFromJSON([]byte(text))
		if got := hex.EncodeToString(encode(t, v)); got != want {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(f, record.Int(-42), record.Text("a\x00"), record.Number("1.5e-200"), record.Bytes([]byte{1}), record.Bool(true)))
	f.Fuzz(func(t *testing.T, key []byte) {
		keys.Prefix(key, 3)
		decoded, err := keys.Decode(key)
		if err != nil {
			return
		}
		if err := record.CheckValue(record.List(decoded...)); err != nil || !bytes.Equal(encode(t, decoded...), key) {
			t.Fatalf("%x decoded as %s: %v", key, decoded, err)
		}
	})
}
