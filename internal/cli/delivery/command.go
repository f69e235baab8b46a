package delivery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
)

type command struct {
	shell, options, line string
	stdout, stderr       io.Writer
}

// ToCommand returns an outlet that runs a line of the shell for each page, with the page as its input.
//
// By default a shell reports only the last status of "a | b" or "a; b", so the line runs with errexit and pipefail.
// Some systems' sh lacks the latter, and bash then takes its place. Without that too, the line may have no pipeline.
func ToCommand(ctx context.Context, line string, stdout, stderr io.Writer) (Outlet, error) {
	if err := checkLine(line); err != nil {
		return nil, err
	}
	const pipefail = "set -o pipefail; "
	for _, shell := range []string{"sh", "bash"} {
		if exec.CommandContext(ctx, shell, "-ec", pipefail).Run() == nil {
			return command{shell, pipefail, line, stdout, stderr}, nil
		}
	}
	if strings.Contains(strings.ReplaceAll(line, "||", ""), "|") {
		return nil, errors.New("this system's sh cannot report a failure inside a pipeline; install bash, or give a command without |")
	}
	return command{"sh", "", line, stdout, stderr}, nil
}

// Deliver lets the command finish its page after an interruption.
func (c command) Deliver(ctx context.Context, page []byte) error {
	// After an error in an expansion, such as $((2.5)), bash goes on with the next command of its input. So there is only one.
	cmd := exec.CommandContext(context.WithoutCancel(ctx), c.shell, "-ec", c.options+"{ :; "+c.line+"\n\n}")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(page), c.stdout, c.stderr
	if err := cmd.Run(); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("the command %q has failed: %w", c.line, err))
	}
	return nil
}
