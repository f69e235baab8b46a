package local

import "testing"

func TestFreePortsEndBelowThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string]int{
		"32768\t60999\n": highestFreePort, "16384\t65535\n": 16384, "15001\t65535\n": 15000, "1024\t65535\n": highestFreePort, "": highestFreePort,
	} {
		if end := endOfFreePorts(outgoing); end != want {
			t.Errorf("beside %q they end at %d, not %d", outgoing, end, want)
		}
	}
}
