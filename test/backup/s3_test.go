package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

const accessKey, secretKey = "test-key", "test-secret"

// serverAttributes, on Linux, ends the server even if the tests crash.
var serverAttributes *syscall.SysProcAttr

// TestMain keeps the tests away from the machine's own credentials, and from its metadata service.
func TestMain(m *testing.M) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
		"AWS_EC2_METADATA_DISABLED": "true",
	} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// startS3 runs SeaweedFS on loopback, with a bucket called backups, and returns its URL. It checks signatures.
func startS3(t testing.TB) string {
	weed, err := exec.LookPath("weed")
	needs.Met(t, "SeaweedFS", err)
	r, dir := rig{TB: t}, t.TempDir()
	identities := fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	r.check(os.WriteFile(filepath.Join(dir, "s3.json"), identities, 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	services := []string{"s3", "master", "volume", "filer"}
	addresses, release, err := local.FreeAddresses(2 * len(services))
	r.check(err)
	t.Cleanup(release)
	for i, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		args = append(args, fmt.Sprintf("-%s.%s=%s", services[i/2], []string{"port", "port.grpc"}[i%2], port))
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Stderr, server.SysProcAttr = dir, &log, serverAttributes
	server.Env = []string{"HOME=" + dir, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"} // Further volumes would take it 15 s.
	ended := make(chan error)
	go func() {
		runtime.LockOSThread() // Linux ends the server with the thread that started it, so nobody else may end that.
		ended <- server.Run()
	}()
	t.Cleanup(func() {
		if err := <-ended; t.Failed() { // The end of the test has killed it.
			t.Logf("SeaweedFS ended with %v, and said:\n%s", err, log.Bytes()[max(log.Len()-4096, 0):])
		}
	})

	s3, err := minio.New(addresses[0], &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey,
		""), Region: "local"})
	r.check(err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		_ = s3.MakeBucket(ctx, "backups", minio.MakeBucketOptions{}) // The put tells whether it is there.
		_, err := s3.PutObject(ctx, "backups", "ready", bytes.NewReader([]byte{1}), 1, minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			r.check(err)
			return "http://" + addresses[0]
		}
	}
}

func TestAFolderKeepsTheContractOfAStore(t *testing.T) {
	t.Parallel()
	checkStore(rig{TB: t}, filepath.Join(t.TempDir(), "new", "[shop]"))
}

func TestABucketKeepsTheContractOfAStore(t *testing.T) {
	t.Parallel()
	r, endpoint := rig{TB: t}, startS3(t)
	checkStore(r, "s3://backups/shop/?endpoint="+endpoint)
	checkStore(r, "s3://backups/sho?region=local&endpoint="+endpoint)

	missing, err := store.Open("s3://missing/shop?region=local&endpoint=" + endpoint)
	r.check(err)
	if _, err := missing.Get(t.Context(), "manifest.json", 1<<30); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing bucket passes for an empty one: %v", err)
	}
}

func checkStore(r rig, place string) {
	ctx := r.Context()
	s, err := store.Open(place)
	r.check(err)
	if _, err := s.Get(ctx, "t/a", 1<<30); !errors.Is(err, fs.ErrNotExist) {
		r.Fatalf("a missing file gives %v", err)
	}
	large := bytes.Repeat([]byte("0123456789"), 1<<20)
	r.check(errors.Join(s.Put(ctx, "t/a", large), s.Put(ctx, "t/b", []byte{1}), s.Put(ctx, "nested/t/c", []byte{1})))
	if got, err := s.Get(ctx, "t/a", 1<<30); err != nil || !bytes.Equal(got, large) {
		r.Fatalf("got %d bytes back: %v", len(got), err)
	}
	r.check(errors.Join(s.Delete(ctx, "t/b"), s.Delete(ctx, "t/b")))

	var old []byte
	for round := range 3 {
		var rivals sync.WaitGroup
		var winners atomic.Int32
		for rival := range 8 {
			rivals.Go(func() {
				if err := s.Swap(ctx, "manifest.json", old, fmt.Append(nil, round, rival)); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, store.ErrChanged) {
					r.Error(err)
				}
			})
		}
		if rivals.Wait(); winners.Load() != 1 {
			r.Fatalf("%d swaps of %q succeeded", winners.Load(), old)
		}
		old, err = s.Get(ctx, "manifest.json", 1<<30)
		r.check(err)
	}
	if names, err := s.List(ctx); err != nil || len(names) != 1 || names["t/a"] == 0 {
		r.Fatalf("the list has %v: %v", names, err)
	}
}
