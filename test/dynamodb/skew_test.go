package dynamodb_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// A status of 400 says that nothing was written. For a retry the node cannot know that, whoever's clock is wrong.
func (r *rig) skewedSignatures(t *testing.T, admin aws.Credentials) {
	const body = `{"TableName": "shop", "Item": {"pk": {"S": "never"}, "sk": {"N": "0"}}}`
	wrong := aws.Credentials{AccessKeyID: admin.AccessKeyID, SecretAccessKey: "wrong"}
	for _, c := range []struct {
		attempt, status int
		by              aws.Credentials
	}{{1, http.StatusBadRequest, admin}, {2, http.StatusInternalServerError, admin}, {2, http.StatusBadRequest, wrong}} {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, r.URL(r.Nodes()[0]), strings.NewReader(body)))
		req.Header.Set("Content-Type", "application/x-amz-json-1.0")
		req.Header.Set("X-Amz-Target", "DynamoDB_20120810.PutItem")
		req.Header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", c.attempt))
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
		if err := v4.NewSigner().SignHTTP(t.Context(), c.by, req, hash, "dynamodb", "eu-west-1", time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
		// On a starved machine a node may have lost the cluster's time, and then rightly answers a first try with 503.
		reply, err := r.web.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if _ = reply.Body.Close(); reply.StatusCode != c.status && (c.attempt != 1 || reply.StatusCode != http.StatusServiceUnavailable) {
			t.Errorf("try %d, which was signed an hour ago, gets the status %d, and not %d", c.attempt, reply.StatusCode, c.status)
		}
	}
}
