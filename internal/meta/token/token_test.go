package token

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestATokenComesBackAsItWasSpelled(t *testing.T) {
	want := Token{7, []Position{{1, 3, 1<<64 - 1, 1 << 40}, {2, 9, 0, 8}}, []Name{{2, 1<<56 - 1}}}
	if got, err := Parse(want.String()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got.Positions, err)
	}
}

func TestAWritesTokenNamesItsTable(t *testing.T) {
	table := &api.Table{Id: 2, Name: "orders"}
	// This is how a client that knows of no names reads it, and spells it again in the order of the shards.
	asPositions := Token{Cluster: 7, Positions: []Position{{2, 0, NameOf(table).Hash, 2}, {2, 9, 0, 8}}}
	if text := OfWrite(&topology.View{Cluster: 7}, table, 9, 0, 8); text != asPositions.String() {
		t.Errorf("the token is %s", text)
	}
}

func TestDamageIsNoticed(t *testing.T) {
	text := Encode(0xfeed, 2, 300, 77, 123456)
	for i := range text {
		if _, err := Parse(text[:i]); err == nil {
			t.Errorf("accepted the first %d characters", i)
		}
		for c := range rune(128) {
			if changed := text[:i] + string(c) + text[i+1:]; changed != text {
				if _, err := Parse(changed); err == nil {
					t.Errorf("accepted %q", changed)
				}
			}
		}
	}
}

// FuzzParse also signs its input, to get past the checksum as a forger would.
func FuzzParse(f *testing.F) {
	f.Add([]byte("\x02cluster!\x01\x02\x00\x03"))
	f.Fuzz(func(t *testing.T, data []byte) {
		signed := binary.BigEndian.AppendUint32(data[:len(data):len(data)], crc32.Checksum(data, castagnoli))
		for _, text := range []string{string(data), encoding.EncodeToString(signed)} {
			if token, err := Parse(text); err == nil {
				if again, err := Parse(token.String()); err != nil || !reflect.DeepEqual(again, token) {
					t.Fatalf("%q came back as %q, %v", token, again, err)
				}
			}
		}
	})
}

func TestOnlyARestoredTableRefusesTheTokensOfAnEarlierOne(t *testing.T) {
	for from, refused := range map[string]bool{topology.OfflineOrigin: false, "a backup": true} {
		table := &api.Table{Id: 2, Name: "orders", Origin: &api.Origin{From: from}}
		view := new(topology.View).Apply(&api.Delta{Cluster: 7, Version: 1, Tables: []*api.Table{table}})
		old := OfWrite(view, &api.Table{Id: 1, Name: "orders"}, 9, 0, 8)
		if _, err := DemandOf([]string{old}, view, table); (err != nil) != refused {
			t.Errorf("a table from %s: %v", from, err)
		}
	}
}
