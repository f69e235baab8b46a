package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestACopyKnowsTheDefinitionOfAMomentOrDoubtsIt(t *testing.T) {
	for seed := range uint64(200) {
		random, c := rand.New(rand.NewPCG(seed, 0)), new(Copy)
		listed := []int{1, 3, 1000}[seed%3] // So many definitions does the catalog remember.
		history, truth := []Dated{{1, &api.Table{}}}, map[int64]string{}
		for nowUs := int64(2); nowUs < 100; nowUs++ {
			if random.IntN(3) == 0 {
				history = append(history, Dated{nowUs, &api.Table{Expires: fmt.Sprint(len(history) % 2)}})
			}
			if truth[nowUs] = history[len(history)-1].Table.Expires; random.IntN(8) == 0 {
				c.Extend(nowUs, history[max(len(history)-listed, 0):])
			}
		}
		for atUs := c.FromUs; atUs <= c.ThroughUs; atUs++ {
			if doubt := c.NextSchema(atUs); doubt != nil && (listed == 1000 || !doubt.Missed) {
				t.Fatalf("seed %d: moment %d is in doubt until %+v", seed, atUs, doubt)
			} else if got := c.SchemaAt(atUs).Expires; doubt == nil && got != truth[atUs] {
				t.Fatalf("seed %d: moment %d has %q, want %q", seed, atUs, got, truth[atUs])
			}
		}
	}
}
