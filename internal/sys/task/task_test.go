package task

import (
	"strings"
	"testing"
)

// diary is an owner that notes what happens, and runs what is offloaded at once.
type diary struct{ events []string }

func (d *diary) note(event string) func() { return func() { d.events = append(d.events, event) } }

func (d *diary) Guard(step func()) (ok bool) {
	defer func() { _ = recover() }()
	step()
	return true
}

func (d *diary) Offload(work func()) {
	d.note("offload")()
	work()
}

func (d *diary) End(o Outcome) { d.note([]string{"served", "declined", "failed"}[o])() }

func TestStepsRunInTheOrderOfTheCode(t *testing.T) {
	for want, handler := range map[string]func(*Task, *diary){
		"a b served": func(t *Task, d *diary) {
			t.Then(d.note("a"))
			d.note("b")()
		},
		"offload a b c d served": func(t *Task, d *diary) {
			defer t.Then(d.note("d"))
			t.Await(func() {
				t.Resume(func() {
					t.Block(func() { t.Block(d.note("a")) })
					t.Then(d.note("b"))
				})
			})
			t.Then(func() { t.Block(d.note("c")) })
		},
		"release declined": func(t *Task, d *diary) {
			defer t.Then(d.note("release"))
			t.Decline()
			t.Await(d.note("effect"))
			t.Block(d.note("wait"))
		},
		"release failed": func(t *Task, d *diary) {
			defer t.Then(d.note("release"))
			t.Await(d.note("effect"))
			panic("a bug")
		},
		// A call that may have had an effect is never served anew.
		"failed": func(t *Task, _ *diary) {
			t.Await(func() { t.Resume(func() { t.Decline() }) })
		},
	} {
		d := &diary{}
		task := &Task{Owner: d}
		task.Begin(func() { handler(task, d) })
		if got := strings.Join(d.events, " "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
