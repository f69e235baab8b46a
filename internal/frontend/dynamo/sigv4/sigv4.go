// Package sigv4 checks AWS's Signature Version 4, as it comes in an Authorization header. It knows nothing of whose secrets are whose.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	dateHeader = "X-Amz-Date"
	timeLayout = "20060102T150405Z"
	// MaxSkew is how far the time of a signature may be from the present.
	MaxSkew = 5 * time.Minute
	// maxSignedHeaders bounds the work, since a list could name one large header again and again.
	maxSignedHeaders = 64
)

var errMalformed = errors.New("the Authorization header needs Credential=KEY/DATE/REGION/SERVICE/aws4_request, SignedHeaders and Signature")

// Signature is what a request says of its signing.
type Signature struct {
	AccessKeyID, Region string
	// scope is the date, the region, the service and a fixed word, with slashes between them.
	scope, signedHeaders, signature string
}

// Signed reports whether an Authorization header is of this kind.
func Signed(header string) bool { return strings.HasPrefix(header, algorithm+" ") }

// Parse reads an Authorization header.
func Parse(header string) (s Signature, _ error) {
	for part := range strings.SplitSeq(strings.TrimPrefix(header, algorithm), ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(part), "="); name {
		case "Credential":
			s.AccessKeyID, s.scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			s.signedHeaders = value
		case "Signature":
			s.signature = value
		}
	}
	if strings.Count(s.scope, "/") != 3 || !strings.HasSuffix(s.scope, "/aws4_request") || s.signedHeaders == "" || s.signature == "" {
		return Signature{}, errMalformed
	}
	s.Region = strings.Split(s.scope, "/")[1]
	return s, nil
}

// SignedAt returns when a request says that it was signed.
func SignedAt(r *http.Request) (time.Time, error) {
	text := r.Header.Get(dateHeader)
	if last := lastDate.Load(); last != nil && last.text == text {
		return last.time, nil
	}
	at, err := time.Parse(timeLayout, text)
	if err == nil {
		lastDate.Store(&date{text, at})
	}
	return at, err
}

type date struct {
	text string
	time time.Time
}

// lastDate is the last that was parsed. Most requests of one second have the same.
var lastDate atomic.Pointer[date]

// CheckTime returns nil if a request says that it was signed within some time of now.
func CheckTime(r *http.Request, now time.Time, within time.Duration) error {
	date := r.Header.Get(dateHeader)
	signedAt, err := SignedAt(r)
	if err != nil {
		return errors.New("the X-Amz-Date header must be a time such as 20300131T120000Z")
	}
	if now.Sub(signedAt).Abs() <= within {
		return nil
	}
	// SDKs know these words, and correct their clocks by the reply's.
	words := map[bool]string{true: "Signature expired", false: "Signature not yet current"}[signedAt.Before(now)]
	return fmt.Errorf("%s: %s is more than %v from %s", words, date, within, now.UTC().Format(timeLayout))
}

// Verify returns nil if the holder of a secret has signed this request to a service, about now. The request must have no query string.
func (s Signature) Verify(r *http.Request, body []byte, service, secret string, now time.Time) error {
	date, scope := r.Header.Get(dateHeader), strings.Split(s.scope, "/")
	headers := strings.SplitN(s.signedHeaders, ";", maxSignedHeaders+1)
	switch {
	case !strings.HasPrefix(date, scope[0]+"T"):
		return errors.New("the X-Amz-Date header must be on the day that the Credential names")
	case scope[2] != service:
		return fmt.Errorf("the Credential must be scoped to the service %q", service)
	case r.URL.RawQuery != "":
		return errors.New("the URL may have no query string")
	case len(headers) > maxSignedHeaders || !slices.IsSorted(headers) || len(slices.Compact(slices.Clone(headers))) < len(headers):
		return fmt.Errorf("SignedHeaders must name at most %d headers, once each and in order", maxSignedHeaders)
	case !slices.Contains(headers, "host") || !slices.Contains(headers, "x-amz-target"):
		return errors.New("SignedHeaders must include host and x-amz-target")
	}

	canonical := sha256.New()
	fmt.Fprintf(canonical, "%s\n%s\n\n", r.Method, r.URL.EscapedPath())
	for _, name := range headers {
		fmt.Fprintf(canonical, "%s:%s\n", name, canonicalValue(r, name))
	}
	fmt.Fprintf(canonical, "\n%s\n%x", s.signedHeaders, sha256.Sum256(body))

	sum := []byte("AWS4" + secret)
	for _, text := range append(scope, fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, date, s.scope, canonical.Sum(nil))) {
		mac := hmac.New(sha256.New, sum)
		mac.Write([]byte(text))
		sum = mac.Sum(nil)
	}
	if !hmac.Equal([]byte(hex.EncodeToString(sum)), []byte(s.signature)) {
		return errors.New("the signature does not match the request: check the secret access key")
	}
	if err := CheckTime(r, now, MaxSkew); err != nil {
		return Untimely{err}
	}
	return nil
}

// Untimely is the error for a signature that is right but for its time. The clock that is wrong may be the checker's.
type Untimely struct{ error }

func canonicalValue(r *http.Request, name string) string {
	values := slices.Clone(r.Header.Values(name))
	switch { // These are taken out of the map by net/http.
	case name == "host":
		return r.Host
	case name == "content-length" && values == nil:
		return strconv.FormatInt(r.ContentLength, 10)
	}
	for i, value := range values {
		values[i] = strings.Join(strings.Fields(value), " ")
	}
	return strings.Join(values, ",")
}
