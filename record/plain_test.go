package record_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

type (
	label   string
	shouted string
	Hidden  struct{ A, Deep int }
)

func (s *shouted) UnmarshalText(text []byte) error {
	*s = shouted(strings.ToUpper(string(text)))
	return nil
}

// mixed has fields that Unmarshal sets by itself, beside others that only look as if it could.
type mixed struct {
	Hidden
	A       int64
	Small   int8        `json:"small,omitempty"`
	Count   uint16      `json:"count"`
	Text    string      `json:"text"`
	Label   label       `json:"label"`
	On      bool        `json:"on"`
	Shouted shouted     `json:"shouted"`
	Quoted  int         `json:"quoted,string"`
	Number  json.Number `json:"number"`
	Pointer *int        `json:"pointer"`
	Ignored int         `json:"-"`
}

type flatOrder struct {
	ID        int64  `json:"id"`
	Merchant  int64  `json:"merchant_id"`
	Buyer     int64  `json:"buyer_id"`
	Status    string `json:"status"`
	CreatedAt int64  `json:"created_at"`
	Total     int64
	Note      string `json:"note"`
}

// checkAgainstJSON relies on this: a struct inside another is filled by the JSON library alone.
func checkAgainstJSON[T any](t *testing.T, doc record.Doc) {
	var direct T
	var outer struct{ Inner T }
	err := record.Unmarshal(doc, &direct)
	wantErr := record.Unmarshal(record.Doc{}.With("Inner", record.Map(doc)), &outer)
	if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(direct, outer.Inner) {
		t.Errorf("%s gave %+v and %v, but by way of JSON %+v and %v", doc, direct, err, outer.Inner, wantErr)
	}
}

func FuzzPlainFields(f *testing.F) {
	for _, name := range strings.Fields("A a Deep small count text label on shouted quoted number pointer - id total") {
		for _, value := range strings.Fields(`null true 7 -7 300 70000 7.0 7.5 "7" "x\n" [] {} {"$bytes":"eA=="}`) {
			f.Add(`{"` + name + `":` + value + `}`)
		}
	}
	f.Add(`{"a":1,"A":2,"text":"x","Text":"y","pointer":3,"total":4,"TOTAL":5}`)
	f.Fuzz(func(t *testing.T, text string) {
		if doc, err := record.FromJSON([]byte(text)); err == nil {
			checkAgainstJSON[mixed](t, doc)
			checkAgainstJSON[flatOrder](t, doc)
		}
	})
}

func BenchmarkOrder(b *testing.B) {
	order := flatOrder{1799420000000000, 17, 123456, "open", 1799420000000000, 4999, strings.Repeat("n", 200)}
	doc, _ := record.Marshal(order)
	text := doc.AppendJSON(nil)
	for name, convert := range map[string]func(){
		"Marshal":    func() { _, _ = record.Marshal(&order) },
		"Unmarshal":  func() { _ = record.Unmarshal(doc, &order) },
		"FromJSON":   func() { _, _ = record.FromJSON(text) },
		"AppendJSON": func() { text = doc.AppendJSON(text[:0]) },
		"Size":       func() { doc.Size() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				convert()
			}
		})
	}
}

func TestANumberHasOneSizeHoweverItIsSpelled(t *testing.T) {
	for _, text := range strings.Fields("0 7 -7 100 101 1010 -12300 9223372036854775807 -9223372036854775808") {
		if whole, spelled := record.Number(text).Size(), record.Number(text+".0").Size(); whole != spelled {
			t.Errorf("%s has the size %d, and %d with a fraction of zero", text, whole, spelled)
		}
	}
}
