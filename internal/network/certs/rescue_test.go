package certs

import (
	"testing"
	"time"
)

func TestOnlyTheKeyOfTheCAMakesACertificateForARescue(t *testing.T) {
	ca, err := OpenOrCreate(t.TempDir())
	if err == nil {
		_, err = ca.Add(Admin, "alice")
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := LoadRescue(ca.Dir(Admin, "alice")); err == nil {
		t.Error("an admin's directory has made one")
	}
	config, err := LoadRescue(ca.dir)
	if err != nil {
		t.Fatal(err)
	}
	cert := config.Certificates[0].Leaf
	if !IsRescue(cert) || time.Until(cert.NotAfter) > RescueLifetime {
		t.Errorf("it lasts from %v to %v", cert.NotBefore, cert.NotAfter)
	}
	if cert.NotBefore = cert.NotAfter.AddDate(-holderYears, 0, 0); IsRescue(cert) {
		t.Error("an ordinary certificate passes for one in its last minutes")
	}
}
