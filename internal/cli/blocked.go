package cli

import (
	"context"
	"time"
)

// blockedAfter is how long work may take to end once a signal has come.
const blockedAfter = 2 * time.Second

// unlessBlocked does some work on a pipe, whose other end may never open, read or write. Nothing can interrupt such a wait.
// So soon after the context has ended, the work's goroutine is left to end with the process. That must be as safe as a kill.
func unlessBlocked(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(blockedAfter):
		return ctx.Err()
	}
}
