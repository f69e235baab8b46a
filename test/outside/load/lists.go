package load

import (
	"math/rand/v2"
	"strings"
)

func (t *Table) drawEmail() string { return t.drawList(email, emails) }
func (t *Table) drawTeam() string  { return t.drawList(team, teams) }

// drawList draws one value, or in a Listed table up to three, which may repeat.
func (t *Table) drawList(name func(int) string, choices int) string {
	list := name(rand.N(choices))
	if t.Listed {
		for range rand.N(3) {
			list += " " + name(rand.N(choices))
		}
	}
	return list
}

// value returns an email or a team as it is sent.
func value(list string) any {
	if list == "" {
		return nil
	}
	if strings.Contains(list, " ") {
		return strings.Fields(list)
	}
	return list
}

func anyElement(list string) string { return pick(strings.Split(list, " ")...) }
