package cli_test

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestASettingTakesEffectAtOnceAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	s := newShell(t, cluster)
	s.ok("settings show", `away-after +5m0s +flags.*split-size +8.0 GiB +flags`)
	s.fails("settings set away-after 5", `missing unit`)
	s.fails("settings set split-size 8", `from 1.0 MiB`)
	s.fails("settings reset awayafter", `no setting.*away-after`)
	s.ok("settings set split-size 2GiB", `2.0 GiB`)
	s.ok("settings set no-auto-reshard true", `true`)
	s.ok("settings reset no-auto-reshard", `counts again`)
	for i := range cluster.Nodes() {
		cluster.Kill(i)
	}
	for i := range cluster.Nodes() {
		if err := cluster.Restart(i); err != nil {
			t.Fatal(err)
		}
	}
	s.eventually("settings show", `no-auto-reshard +false +flags.*split-size +2.0 GiB +catalog`)
	s.eventually("status --check", ``)

	s.ok("settings set away-after 5s", `5s`)
	cluster.Kill(3)
	s.eventually("status --json", `"name":"n4"[^{]*"state":"away"`)
}
