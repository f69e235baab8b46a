package bench

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// recallState reports whether the last run has left a file for --state.
func (r *Runner) recallState() (found bool, _ error) {
	if r.State == "" || !r.Loaded || r.Unchanged {
		return false, nil
	}
	file, err := os.Open(r.State)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	if err := r.generator.Recall(bufio.NewReader(file)); err != nil {
		return false, fmt.Errorf("--state %s: %w", r.State, err)
	}
	return true, nil
}

// forgetState comes before the first write, which makes the file wrong. So after a run that was killed, the next reads the store.
func (r *Runner) forgetState() error {
	if err := os.Remove(r.State); r.State != "" && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (r *Runner) saveState() error {
	if r.State == "" {
		return nil
	}
	file, err := os.Create(r.State + ".new")
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	if err := errors.Join(r.generator.Oracle.Save(w), w.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), r.State)
}
