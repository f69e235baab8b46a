package cli

import (
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

func TestAComparisonWithASecondReadingIsRefused(t *testing.T) {
	for _, text := range []string{
		"status!=paid and total<10", "status!='paid'", "status!==paid", "total>=.5", "total>=1,total<=100", "total=>5", "a<>b",
		"status!=paid or shipped", "status!=paid,shipped", "status!=", "status!=paid ", `"status"!=paid`, "not status!=paid",
		"paid!=True", `status!="paid`, "tags!=[a]", "total<+5", "status~=pa", "size(tags)!=0", "1<total<5",
	} {
		if _, err := parseConditions([]string{text}); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	for text, want := range map[string]string{
		"status != paid": "paid", `note="a=b and c"`: "a=b and c", "day>=2024-01-01": "2024-01-01", "zip!=01234": "01234",
		"name=O'Brien, Ada": "O'Brien, Ada", "email=a+b@example.com": "a+b@example.com", `note=""`: "", "first name=AT&T": "AT&T",
	} {
		if _, _, got, err := parseComparison(text); err != nil || !record.Equal(got, record.Text(want)) {
			t.Errorf("%q has the value %v: %v", text, got, err)
		}
	}
}

func TestAWhereTakesOnlyEqualities(t *testing.T) {
	for _, text := range []string{"status!=deleted", "total>=10", "status=open,kind=a"} {
		if _, err := new(remote).where([]string{text}); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if _, err := new(remote).fields([]string{"total>=10"}); err == nil {
		t.Error("a comparison was taken for a field")
	}
}
