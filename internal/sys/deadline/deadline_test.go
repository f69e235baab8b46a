package deadline

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestItEndsAsAnOrdinaryContextDoes(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(ctx *Context, hangUp func())
		want error
	}{
		"timeout": {func(*Context, func()) { time.Sleep(time.Second) }, context.DeadlineExceeded},
		"parent":  {func(_ *Context, hangUp func()) { hangUp() }, context.Canceled},
		"maker":   {func(ctx *Context, _ func()) { ctx.Cancel() }, context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			for _, hasChild := range []bool{false, true} {
				parent, hangUp := context.WithCancel(t.Context())
				ctx := After(parent, time.Second)
				watched, stop := context.Context(ctx), func() {}
				if hasChild {
					watched, stop = context.WithCancel(ctx)
				}
				if err := watched.Err(); err != nil {
					t.Errorf("%s: it begins with %v", name, err)
				}
				c.end(ctx, hangUp)
				synctest.Wait()
				if err := watched.Err(); !errors.Is(err, c.want) {
					t.Errorf("%s, with a child %t: it ends with %v, want %v", name, hasChild, err, c.want)
				}
				<-watched.Done()
				stop()
				hangUp()
			}
		})
	}
}

func TestAWaitForInterruptionSetsNoTimer(t *testing.T) {
	parent, hangUp := context.WithTimeout(t.Context(), time.Hour)
	ctx := After(parent, 2*time.Hour)
	defer ctx.Cancel()
	if want, _ := parent.Deadline(); !ctx.at.Equal(want) {
		t.Errorf("the deadline is %v, after its parent's %v", ctx.at, want)
	}
	interrupted := Interrupted(ctx)
	hangUp()
	<-interrupted
	if ctx.Err() == nil || ctx.armed != nil {
		t.Errorf("the error is %v, and the timer %v", ctx.Err(), ctx.armed)
	}
}
