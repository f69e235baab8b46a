package store

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// setAWS leaves only the given profiles, and no way to any machine's role.
func setAWS(t *testing.T, profiles string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "config")
	must(t, os.WriteFile(path, []byte(profiles), 0o600))
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", path)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path+"-none")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

func TestABucketIsReachedByAProfilesRoleRegionAndBundle(t *testing.T) {
	var signed string
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.FormValue("Action") == "AssumeRole" {
			fmt.Fprint(w, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role-key</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
<SessionToken>t</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`)
			return
		}
		signed = r.Header.Get("Authorization")
	}))
	defer server.Close()
	setAWS(t, "[profile base]\naws_access_key_id=base-key\naws_secret_access_key=s\n"+
		"[profile backup]\nrole_arn=arn:aws:iam::123456789012:role/backup\nsource_profile=base\nregion=north-9\n")
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundle)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_ENDPOINT_URL_STS", server.URL)
	t.Setenv("AWS_PROFILE", "backup")
	s, err := Open("s3://backups")
	must(t, err)
	must(t, s.Put(t.Context(), "t/a", nil))
	if !strings.Contains(signed, "Credential=role-key/") || !strings.Contains(signed, "/north-9/s3/") {
		t.Errorf("the request was signed as %q", signed)
	}
}

func TestDoubtfulAWSSettingsAreErrors(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	for _, c := range []struct{ profile, path, want string }{{"missing", "", "missing"}, {"", "", "no AWS credentials"}, {"", "/s3", "no path"}} {
		setAWS(t, "")
		t.Setenv("AWS_PROFILE", c.profile)
		s, err := Open("s3://backups?region=local&endpoint=" + server.URL + c.path)
		if err == nil {
			err = s.Put(t.Context(), "t/a", nil)
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAConflictIsNoRival(t *testing.T) {
	setAWS(t, "[default]\naws_access_key_id=key\naws_secret_access_key=s\n")
	bucket, conflicts := new(fakeBucket), 2
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || conflicts == 0 {
			bucket.ServeHTTP(w, r)
			return
		}
		conflicts--
		http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
	}))
	defer server.Close()
	s, err := Open("s3://backups?region=local&endpoint=" + server.URL)
	must(t, err)
	must(t, s.Swap(t.Context(), "t/a", nil, []byte("first")))
}
