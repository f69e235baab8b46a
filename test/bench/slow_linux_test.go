package bench_test

import (
	"os/exec"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// The command fails if an illness does not reach its node.
func TestEveryIllnessReachesItsNode(t *testing.T) {
	_, err := exec.Command("unshare", "--map-root-user", "--net", "ip", "tuntap", "add", "mode", "tun").Output()
	needs.Met(t, "unshare, ip, and a network namespace with a TUN device", err)
	if r := expectRight(t, bench(t, "slow --nodes 3"+small+" --calm 1s --duration 3s --recovery 0s")); len(r.Episodes) != 5 {
		t.Errorf("it had the illnesses %v", r.Episodes)
	}
}
