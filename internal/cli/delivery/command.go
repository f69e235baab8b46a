package delivery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
)

// Command runs a line of the shell for each page that is not empty, with the page as its input.
type Command struct {
	Line           string
	Stdout, Stderr io.Writer
}

// Deliver implements Outlet. An interruption lets the command finish its page.
func (c Command) Deliver(ctx context.Context, page []byte, safe func() error) error {
	if len(page) > 0 {
		cmd := exec.CommandContext(context.WithoutCancel(ctx), "sh", "-c", c.Line)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(page), c.Stdout, c.Stderr
		if err := cmd.Run(); err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("the command %q has failed: %w", c.Line, err))
		}
	}
	return safe()
}

// CaughtUp implements Outlet.
func (Command) CaughtUp() error { return nil }

// Finish implements Outlet.
func (Command) Finish(context.Context) error { return nil }
