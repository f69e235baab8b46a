package httpconn

import (
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"
	"testing"
)

func TestOnlyTheSameSmallHeadIsFoundAgain(t *testing.T) {
	cache := &heads{seed: maphash.MakeSeed()}
	timesParsed := func(text string) (times int) {
		for range 5 {
			got := cache.get([]byte(text), func(text []byte) *http.Request {
				times++
				return &http.Request{Host: string(text)}
			})
			if got.Host != text {
				t.Fatalf("%q was taken for %q", text, got.Host)
			}
		}
		return times
	}
	for i := range 3 * cachedHeads { // So slots are shared.
		if times := timesParsed(strconv.Itoa(i)); times != 2 {
			t.Fatalf("a small head was parsed %d times of 5", times)
		}
	}
	if times := timesParsed(strings.Repeat("a:\n", 100)); times != 5 {
		t.Errorf("a head of many lines was parsed %d times of 5", times)
	}
}

func TestAValueCannotAddAHeader(t *testing.T) {
	if got := string(appendHeaders(nil, http.Header{"A": {"1", "2\r\nB: 3"}})); got != "A: 1\r\nA: 2  B: 3\r\n" {
		t.Errorf("the headers are %q", got)
	}
}
