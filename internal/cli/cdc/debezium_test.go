package cdc

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// recorded returns the changes in a file that Debezium 3.6.1 has written, for PostgreSQL 15 or MySQL 9.6. All are of one key.
func recorded(t *testing.T, name string) (changes []*Change) {
	text, err := os.ReadFile("testdata/" + name + ".jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(text) {
		read, err := fromDebezium(line)
		if err != nil {
			t.Fatal(err)
		}
		read[0].refusal = read[0].prepare(&api.Table{Key: []string{"id"}})
		changes = append(changes, &read[0])
	}
	return changes
}

// take returns the last change that a key has taken, its position, and all refusals.
func take(changes ...*Change) (last *Change, at Position, refusals error) {
	for _, c := range changes {
		later, err := c.follows(at)
		if refusals = errors.Join(refusals, err); later || last == nil {
			last, at = c, c.after(at)
		}
	}
	return last, at, refusals
}

func orders(changes []*Change) (all [][]*Change) {
	if len(changes) == 1 {
		return [][]*Change{changes}
	}
	for i, first := range changes {
		for _, rest := range orders(slices.Delete(slices.Clone(changes), i, i+1)) {
			all = append(all, append([]*Change{first}, rest...))
		}
	}
	return all
}

func TestAnInsertThatWaitedComesAfterTheDeleteThatWasLoggedLater(t *testing.T) {
	for name, alter := range map[string]func(c *Change, isInsert bool){
		"as recorded":        func(*Change, bool) {},
		"no previous commit": func(c *Change, _ bool) { c.PreviousCommit = 0 },
		"only milliseconds":  func(c *Change, _ bool) { c.TimeUs -= c.TimeUs % 1000 },
		"a long wait": func(c *Change, isInsert bool) {
			if isInsert {
				c.TimeUs += 10 * timeSlack
			}
		},
	} {
		changes := recorded(t, "postgres-insert-waited")
		insert := changes[len(changes)-1]
		for _, c := range changes {
			alter(c, c == insert)
		}
		for _, order := range orders(changes) {
			if last, _, err := take(slices.Concat(order, order)...); last != insert || err != nil {
				t.Fatalf("%s: the key ends at %+v, with %v", name, last.Position, err)
			}
		}
	}
}

func TestCommitsKeepTheirOrderWhenTheClockIsSetBack(t *testing.T) {
	changes := recorded(t, "postgres-insert-waited")
	first, second := changes[0], changes[2]
	second.TimeUs = first.TimeUs - 1e6
	if last, _, err := take(first, second, first, second); last != second || err != nil {
		t.Errorf("the key ends at %+v, with %v", last.Position, err)
	}
}

func TestAPositionOfTheLastReleaseGoesOn(t *testing.T) {
	for _, name := range []string{"postgres-insert-waited", "mysql-one-event"} {
		changes := recorded(t, name)[:3]
		for at, last := range changes {
			stored := Position{Sequence: last.Sequence, TimeUs: last.TimeUs / 1000 * 1000, Digest: last.Digest}
			for i, c := range changes {
				if later, err := c.follows(stored); later != (i > at) || err != nil {
					t.Errorf("%s: change %d after %d gets %v and %v", name, i, at, later, err)
				}
			}
		}
	}
}

func TestOnlyACompressedTransactionHasNoOrder(t *testing.T) {
	for name, want := range map[string]error{"mysql-one-event": nil, "mysql-compressed": errCompressed} {
		changes := recorded(t, name)
		if last, _, err := take(slices.Concat(changes, changes)...); !errors.Is(err, want) || want == nil && last != changes[2] {
			t.Errorf("%s: the key ends at %+v, with %v", name, last.Position, err)
		}
	}
}

func TestAChangeThatWasHeldBackAndPassedIsSkippedWhenItComesAgain(t *testing.T) {
	changes := recorded(t, "mysql-one-event")
	var marks passedMarks
	for _, c := range changes {
		marks.addTo(c)
	}
	if last, _, err := take(changes[0], changes[2], changes[1]); last != changes[2] || err != nil {
		t.Errorf("the key ends at %+v, with %v", last.Position, err)
	}
}

func TestARepeatIsRefusedUnlessItsReplayGoesOn(t *testing.T) {
	for want, order := range [][]int{{1, 2, 1, 2}, {1, 2, 1}} {
		var marks passedMarks
		for line, at := range order {
			c := recorded(t, "mysql-one-event")[at]
			c.line = int64(line + 1)
			marks.addTo(c)
		}
		if refused := marks.addTo(recorded(t, "mysql-one-event")[0]); len(refused) != want {
			t.Errorf("of the changes %v, these are refused: %v", order, refused)
		}
	}
}

// In each file a key's last change is followed by the snapshot of a new connector. MySQL's log has been reset too.
func TestAGapInTheLogIsNoticed(t *testing.T) {
	for _, name := range []string{"postgres-after-a-gap", "mysql-after-a-gap"} {
		changes := recorded(t, name)
		if _, _, err := take(changes[:2]...); !errors.Is(err, errGap) {
			t.Errorf("%s: the snapshot gets %v", name, err)
		}
	}
	changes := recorded(t, "mysql-after-a-gap")
	old, fresh := changes[0], changes[2]
	fresh.TimeUs = old.TimeUs + 1e6
	if _, _, err := take(old, fresh); !errors.Is(err, errRestarted) {
		t.Errorf("a change of the new log gets %v", err)
	}
	// The same times, but of an earlier change that a slow statement has waited for.
	fresh.TimeUs, fresh.SentUs = old.TimeUs+10*timeSlack, old.SentUs-1
	if last, _, err := take(old, fresh); last != old || err != nil {
		t.Errorf("the key ends at %+v, with %v", last.Position, err)
	}
}

func TestEveryTypesPlaceholderIsRefused(t *testing.T) {
	update, placeholders := recorded(t, "postgres-placeholders")[0], 0
	for name, value := range update.Fields.All() {
		if name[0] == 'v' && value.Kind() != record.KindNull {
			placeholders++
			if err := update.checkValues(record.Doc{}.With("v", value)); !errors.Is(err, errUnavailable) {
				t.Errorf("%v gets %v", value, err)
			}
		}
	}
	mention := record.Doc{}.With("note", record.Text("we saw "+unavailable+" today"))
	if err := update.checkValues(mention); placeholders != 14 || err != nil {
		t.Errorf("there are %d placeholders, and a text that mentions one gets %v", placeholders, err)
	}
}

// The second event has the converter's decimal.format=NUMERIC.
func TestDecimalsInBase64AreRefusedAtAnyDepth(t *testing.T) {
	for i, c := range recorded(t, "postgres-decimals") {
		inBase64 := []error{errDecimal, nil}[i]
		for name, want := range map[string]error{"price": inBase64, "prices": inBase64, "m": inBase64, "free": errAnyScale, "frees": errAnyScale, "tz": nil} {
			value, _ := c.Fields.Get(name)
			if err := c.checkValues(record.Doc{}.With(name, value)); !errors.Is(err, want) {
				t.Errorf("%s, which is %v, gets %v", name, value, err)
			}
		}
	}
}
