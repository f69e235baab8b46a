package rejoin

import (
	"reflect"
	"slices"
	"testing"
)

// everyMeeting returns all combinations of the facts, including those that cannot happen.
func everyMeeting(t *testing.T) (all []meeting) {
	var m meeting
	facts := []*bool{
		&m.misinformed, &m.otherMisinformed, &m.bringsUnsavedGiveUp, &m.accused, &m.parted, &m.stale, &m.otherStale,
		&m.otherGivenUp, &m.viewMayLackGiveUp, &m.otherAbandoned, &m.empty, &m.adopted, &m.otherTrusted,
	}
	if len(facts) != reflect.TypeOf(m).NumField() {
		t.Fatal("a meeting has a fact that this test does not vary")
	}
	for bits := range 1 << len(facts) {
		for i, fact := range facts {
			*fact = bits>>i&1 == 1
		}
		all = append(all, m)
	}
	return all
}

// The demands are stated without any order, so that they hold the table's order to account.
func TestEveryVerdictMeetsTheDemands(t *testing.T) {
	for _, m := range everyMeeting(t) {
		v := judge(m)
		inOrder := !m.misinformed && !m.otherMisinformed && !m.bringsUnsavedGiveUp && !m.accused && !m.parted
		onlyStale := inOrder && m.stale && !m.otherStale && !m.otherGivenUp
		for demand, met := range map[string]bool{
			"a message counts just if both disks share a history": v.heeds() == (inOrder && !m.stale && !m.otherStale),
			"a state is given up just if the shard is sure to go on from the other disk": (v == giveWay) ==
				(onlyStale && !m.viewMayLackGiveUp && !m.otherAbandoned),
			"the other is given up just if the latest view has done so": (v == giveOtherUp) ==
				(onlyStale && !m.viewMayLackGiveUp && m.otherAbandoned),
			"a stale replica that cannot tell waits for a view": (v == awaitView) == (onlyStale && m.viewMayLackGiveUp),
			"two that are stale to each other say so":           (v == standOff) == (inOrder && m.stale && m.otherStale),
			"only a sound replica with a state tells another that it is stale": (v == tellOther) ==
				(inOrder && m.otherStale && !m.stale && !m.empty),
			"a vector from a stale disk is forgotten": (v == forgetVector) == m.misinformed,
			"its holder is told so":                   (v == correctOther) == (m.otherMisinformed && !m.misinformed),
			"an empty replica adopts the first trusted history that it heeds": (v == adoptHistory) ==
				(v.heeds() && m.empty && !m.adopted && m.otherTrusted),
			"an accusation stands until the accuser takes it back": !m.accused || !v.byHistory(),
		} {
			if !met {
				t.Fatalf("verdict %d for %+v breaks the demand that %s", v, m, demand)
			}
		}
	}
}

func TestEveryRuleDecidesSomeMeeting(t *testing.T) {
	undecided := everyMeeting(t)
	for i, rule := range rules {
		before := len(undecided)
		if undecided = slices.DeleteFunc(undecided, rule.applies); len(undecided) == before {
			t.Errorf("rule %d is hidden by those before it", i)
		}
	}
}
