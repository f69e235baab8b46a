package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rename stands for the unmount, and a new directory for the bare mount point.
func TestAFolderIsNotUsedWhileItsVolumeIsAway(t *testing.T) {
	for _, mountPoint := range []bool{false, true} {
		ctx, dir := t.Context(), filepath.Join(t.TempDir(), "shop")
		s, err := Open(dir)
		must(t, err)
		must(t, errors.Join(s.Put(ctx, "t/a", []byte{1}), os.Rename(dir, dir+"-away")))
		if mountPoint {
			must(t, os.Mkdir(dir, 0o700))
		}
		_, got := s.Get(ctx, "t/a", 1<<30)
		_, listed := s.List(ctx)
		for i, err := range []error{got, listed, s.Put(ctx, "t/b", nil), s.Swap(ctx, "m", nil, []byte{1}), s.Delete(ctx, "t/a")} {
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d got %v", i, err)
			}
		}
		must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(dir+"-away")))) // It returns as another device.
		must(t, s.Put(ctx, "t/b", nil))
	}
}

type fault func(w http.ResponseWriter, r *http.Request, reply *httptest.ResponseRecorder)

// fakeBucket holds one file. Its faults take the place of its next replies, and nil leaves one as it is.
type fakeBucket struct {
	mu     sync.Mutex
	data   []byte
	faults []fault
}

func (b *fakeBucket) fail(faults ...fault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = faults
}

func (b *fakeBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	reply, send, etag := httptest.NewRecorder(), fault(sendWhole), fmt.Sprintf(`"%x"`, b.data)
	switch body, _ := io.ReadAll(r.Body); {
	case r.URL.Query().Has("list-type"):
		fmt.Fprint(reply, "<ListBucketResult><Contents><Key>t/a</Key><Size>7</Size></Contents></ListBucketResult>")
	case r.Method == http.MethodPut && b.data != nil && r.Header.Get("If-Match") != etag:
		http.Error(reply, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		b.data = body
	case b.data == nil:
		http.Error(reply, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		reply.Body.Write(b.data)
	}
	if len(b.faults) > 0 {
		if b.faults[0] != nil {
			send = b.faults[0]
		}
		b.faults = b.faults[1:]
	}
	b.mu.Unlock()
	w.Header().Set("ETag", etag)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	send(w, r, reply)
}

func sendWhole(w http.ResponseWriter, _ *http.Request, reply *httptest.ResponseRecorder) {
	w.WriteHeader(reply.Code)
	_, _ = reply.Body.WriteTo(w)
}

func breakOff(w http.ResponseWriter, _ *http.Request, reply *httptest.ResponseRecorder) {
	w.Header().Set("Content-Length", fmt.Sprint(reply.Body.Len()))
	_, _ = w.Write(reply.Body.Next(reply.Body.Len() / 2))
	w.(http.Flusher).Flush()
}

func stall(w http.ResponseWriter, r *http.Request, reply *httptest.ResponseRecorder) {
	if breakOff(w, r, reply); reply.Body.Len() > 0 {
		<-r.Context().Done()
	}
}

func loseReply(http.ResponseWriter, *http.Request, *httptest.ResponseRecorder) {
	panic(http.ErrAbortHandler)
}

func proxyNotFound(w http.ResponseWriter, r *http.Request, _ *httptest.ResponseRecorder) {
	http.NotFound(w, r)
}

func TestAFaultOfABucketCostsOnlyTime(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	defer func(usual time.Duration) { stallTimeout = usual }(stallTimeout)
	stallTimeout = time.Second
	for name, fault := range map[string]fault{"break": breakOff, "stall": stall, "lost reply": loseReply, "proxy": proxyNotFound} {
		t.Run(name, func(t *testing.T) {
			ctx, bucket := t.Context(), new(fakeBucket)
			server := httptest.NewServer(bucket)
			defer server.Close()
			s, err := Open("s3://backups?region=local&endpoint=" + server.URL)
			must(t, err)
			bucket.fail(nil, fault)
			must(t, s.Swap(ctx, "t/a", nil, []byte("first")))
			bucket.fail(fault)
			if data, err := s.Get(ctx, "t/a", 1<<30); err != nil || string(data) != "first" {
				t.Errorf("got %q: %v", data, err)
			}
			bucket.fail(fault)
			if names, err := s.List(ctx); err != nil || len(names) != 1 || names["t/a"] != 7 {
				t.Errorf("the list has %v: %v", names, err)
			}
		})
	}
}
