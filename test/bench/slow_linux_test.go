package bench_test

import (
	"os/exec"
	"testing"
)

// The command fails if an illness does not reach its node.
func TestEveryIllnessReachesItsNode(t *testing.T) {
	if out, err := exec.Command("unshare", "--map-root-user", "--net", "ip", "tuntap", "add", "mode", "tun").CombinedOutput(); err != nil {
		t.Skipf("this machine gives no network namespace with a TUN device: %v: %s", err, out)
	}
	if r := expectRight(t, bench(t, "slow --nodes 3"+small+" --calm 1s --duration 3s --recovery 0s")); len(r.Episodes) != 5 {
		t.Errorf("it had the illnesses %v", r.Episodes)
	}
}
