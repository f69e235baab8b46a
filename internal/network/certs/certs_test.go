package certs

import (
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func refused(t *testing.T, err error, message string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), message) {
		t.Errorf("want %q, got %v", message, err)
	}
}

func withNodes(t *testing.T, hosts ...string) *Authority {
	a := must(OpenOrCreate(t.TempDir()))
	for _, host := range hosts {
		must(a.Add(Node, strings.Split(host, ",")...))
	}
	return a
}

func (a *Authority) load(host string) *Credentials { return must(LoadNode(a.Dir(Node, host), host)) }

func showing(cert *x509.Certificate) tls.ConnectionState {
	return tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{cert}}}
}

func TestNoCommandDestroysACertificateOrAKey(t *testing.T) {
	a := withNodes(t, "127.0.0.1", "db1,10.0.0.1")
	contents := func() (all []string) {
		_ = filepath.WalkDir(a.dir, func(path string, entry fs.DirEntry, _ error) error {
			if entry.Type().IsRegular() {
				all = append(all, string(must(os.ReadFile(path))))
			}
			if strings.HasSuffix(path, ".key") && must(os.Stat(path)).Mode().Perm() != 0o600 {
				t.Errorf("%s is not private", path)
			}
			return nil
		})
		return all
	}
	before, first := contents(), a.load("db1").Own()
	a = must(OpenOrCreate(a.dir))
	if must(a.Add(Node, "db1", "10.0.0.1")) || must(a.Add(Admin, "admin")) || !must(a.Add(Node, "db2")) || !a.load("db1").Own().Equal(first) {
		t.Error("adding again does not keep what there is")
	}
	_, err := a.Add(Node, "db1", "other")
	refused(t, err, "certs renew db1,other")
	for _, name := range []string{"*.example", "../ca", "db1:7100", ""} {
		_, err = a.Add(Node, name)
		refused(t, err, "no name for a certificate")
	}
	for _, name := range []string{"db1", "db1", "admin", "127.0.0.1"} {
		must(a.Renew(name))
	}
	after := contents()
	if slices.ContainsFunc(before, func(file string) bool { return !slices.Contains(after, file) }) {
		t.Error("a file is gone")
	}
	if own := a.load("db1").Own(); own.Equal(first) || !slices.Equal(Names(own), Names(first)) {
		t.Errorf("the renewed certificate is for %v", Names(own))
	}
	must(LoadNode(a.dir, "127.0.0.1"))
}

func TestAnUnfitCertificateIsNeverTakenUp(t *testing.T) {
	a := withNodes(t, "db1", "db2")
	node, dir := a.load("db1"), a.Dir(Node, "db1")
	own := node.Own()
	install := func(from string, files ...func(string, Role) string) error {
		for _, file := range files {
			_ = os.WriteFile(file(dir, Node), must(os.ReadFile(file(from, Node))), 0o600)
		}
		_, err := node.ReloadOwn()
		return err
	}
	refused(t, install(a.Dir(Node, "db2"), keyFile), "does not match")
	refused(t, install(a.Dir(Node, "db2"), certFile), "is for db2, but others reach this node at db1")
	refused(t, install(withNodes(t, "db1").Dir(Node, "db1"), keyFile, certFile), "unknown authority")
	if !node.Own().Equal(own) {
		t.Error("it has given up the good one")
	}
}

func TestRevocationsOnlyAddUp(t *testing.T) {
	a := withNodes(t, "db1", "db2", "db3", "db4")
	copied := &Authority{dir: t.TempDir(), ca: a.ca}
	_ = os.CopyFS(copied.dir, os.DirFS(a.dir))
	node, cert := a.load("db1"), func(host string) *x509.Certificate { return a.load(host).Own() }
	first, second := must(a.Revoke(Serial(cert("db2")))), must(a.Revoke(Serial(cert("db3"))))
	for _, list := range [][]byte{second, first, must(copied.Revoke(Serial(cert("db4")))), first} {
		must(node.Learn(list))
	}
	saved, restarted := t.TempDir(), a.load("db1")
	if node.Save(saved) != nil || restarted.Restore(saved) != nil || len(restarted.revoked.Load().lists) != 2 {
		t.Errorf("after a restart it has:\n%s", restarted.Lists())
	}
	for _, host := range []string{"db2", "db3", "db4"} {
		refused(t, restarted.Serving().VerifyConnection(showing(cert(host))), "has been revoked")
		refused(t, restarted.Dialling().VerifyConnection(showing(cert(host))), "has been revoked")
	}
	refused(t, must(LoadClient(a.dir)).VerifyConnection(showing(cert("db2"))), "has been revoked")

	other := withNodes(t, "db1")
	_, err := node.Learn(must(other.Revoke(Serial(other.load("db1").Own()))))
	refused(t, err, "not signed by this cluster's CA")
	_, err = a.Revoke(Serial(must(loadPair(a.dir, Admin)).Leaf))
	refused(t, err, "that you are using")
	_, err = a.Revoke("1234")
	refused(t, err, "no certificate has the serial number")
}

func TestAnAdminsConnectionEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := withNodes(t, "db1")
		admin, serving := must(loadPair(a.dir, Admin)).Leaf, a.load("db1").Serving()
		time.Sleep(time.Until(admin.NotAfter) - time.Minute)
		ended := make(chan error)
		defer Recheck(serving, showing(admin), func(err error) { ended <- err })()
		refused(t, <-ended, "has expired")
		_, err := LoadNode(a.Dir(Node, "db1"), "db1")
		refused(t, err, "certs renew db1")
	})
}

func TestARunningClientHeedsAListThatIsPutBesideItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := withNodes(t, "db1", "db2")
		config, stolen, honest := must(LoadClient(a.dir)), a.load("db1").Own(), a.load("db2").Own()
		list := must(a.Revoke(Serial(stolen)))
		for _, text := range [][]byte{list, list[:len(list)/2]} { // The second is a copy that is under way.
			must(0, os.WriteFile(filepath.Join(a.dir, ListFile), text, 0o600))
			time.Sleep(recheckInterval)
			refused(t, config.VerifyConnection(showing(stolen)), "has been revoked")
			must(0, config.VerifyConnection(showing(honest)))
		}
	})
}

func TestRevocationsSideBySideAreAllListed(t *testing.T) {
	a := withNodes(t, strings.Fields("a b c d e f g h")...)
	var runs sync.WaitGroup
	for _, issued := range must(a.List()) {
		if RoleIn(issued.Certificate) == Node {
			runs.Go(func() { must(must(Open(a.dir)).Revoke(Serial(issued.Certificate))) })
		}
	}
	runs.Wait()
	for _, issued := range must(a.List()) {
		if RoleIn(issued.Certificate) == Node && !issued.Revoked {
			t.Errorf("the list lacks %s", issued.Subject.CommonName)
		}
	}
}
