package poller

import "testing"

func TestAKernelIsAskedOnlyForTheCallsThatItHas(t *testing.T) {
	for release, has := range map[string]bool{"4.18.0-553.el8": false, "5.10.0-28-amd64": false, "5.11.0": true, "6.1.0": true, "": false} {
		if releaseHasPwait2(release) != has {
			t.Errorf("%q: want %v", release, has)
		}
	}
}
