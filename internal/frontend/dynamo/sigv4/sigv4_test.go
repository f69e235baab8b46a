package sigv4

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const body, secret = `{"TableName":"orders"}`, "secret"

var noon = time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)

// signed returns a request that AWS's own code has signed.
func signed(t testing.TB) *http.Request {
	r := httptest.NewRequest(http.MethodPost, "https://node:7101/", strings.NewReader(body))
	r.Header.Set("X-Amz-Target", "DynamoDB_20120810.DescribeTable")
	r.Header["X-Several"] = []string{"a   b", "c"}
	credentials := aws.Credentials{AccessKeyID: "ID", SecretAccessKey: secret}
	if err := signer.NewSigner().SignHTTP(t.Context(), credentials, r, fmt.Sprintf("%x", sha256.Sum256([]byte(body))), "dynamodb", "mars-1", noon); err != nil {
		t.Fatal(err)
	}
	return r
}

func verify(r *http.Request, body, secret string, now time.Time) error {
	s, err := Parse(r.Header.Get("Authorization"))
	if err != nil {
		return err
	}
	return s.Verify(r, []byte(body), "dynamodb", secret, now)
}

func TestOnlyWhatWasSignedPasses(t *testing.T) {
	if err := verify(signed(t), body, secret, noon.Add(MaxSkew)); err != nil {
		t.Fatal(err)
	}
	changed := func(change func(*http.Request)) error {
		r := signed(t)
		change(r)
		return verify(r, body, secret, noon)
	}
	for name, err := range map[string]error{
		"body":   verify(signed(t), strings.Replace(body, "orders", "others", 1), secret, noon),
		"secret": verify(signed(t), body, "guess", noon),
		"late":   verify(signed(t), body, secret, noon.Add(MaxSkew+time.Second)),
		"early":  verify(signed(t), body, secret, noon.Add(-MaxSkew-time.Second)),
		"target": changed(func(r *http.Request) { r.Header.Set("X-Amz-Target", "DynamoDB_20120810.DeleteTable") }),
		"host":   changed(func(r *http.Request) { r.Host = "other" }),
		"date":   changed(func(r *http.Request) { r.Header.Set(dateHeader, "20300131T120001Z") }),
	} {
		if err == nil {
			t.Errorf("another %s passed", name)
		}
	}
}

func FuzzHeader(f *testing.F) {
	right := signed(f).Header.Get("Authorization")
	f.Add(right)
	f.Fuzz(func(t *testing.T, header string) {
		r := signed(t)
		r.Header.Set("Authorization", header)
		if verify(r, body, secret, noon) == nil && !strings.Contains(header, right[len(right)-64:]) {
			t.Fatalf("%q passed", header)
		}
	})
}
