package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// watchPlace is a cursor file, and the delivery.Memo beside it. A third file says in what form the memo's lines are, and
// which cursors they lead up to. Without a path, nothing is saved.
type watchPlace struct {
	cursorFile string
	json       bool
}

func (c watchPlace) path() string    { return c.cursorFile + ".last" }
func (c watchPlace) tiePath() string { return c.path() + "-of" }

// advance first ties the lines to both cursors, since a crash may leave either.
func (c watchPlace) advance(cursor string) error {
	if _, err := os.Stat(c.path()); c.cursorFile != "" && !errors.Is(err, fs.ErrNotExist) {
		old, err := readCursor(c.cursorFile)
		if err == nil {
			err = saveCursor(c.tiePath(), fmt.Sprint(c.json, " ", old, " ", cursor))
		}
		if err != nil {
			return err
		}
	}
	return saveCursor(c.cursorFile, cursor)
}

// Load drops the lines if their cursor has been removed, which is how one begins anew, or has been moved by somebody else.
// They would then come after later changes of their keys.
func (c watchPlace) Load() ([]byte, error) {
	lines, err := os.ReadFile(c.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	cursor, unread := readCursor(c.cursorFile)
	tie, untied := readCursor(c.tiePath())
	switch json, cursors, _ := strings.Cut(tie, " "); {
	case err != nil || unread != nil || untied != nil:
		return nil, errors.Join(err, unread, untied)
	case !slices.Contains(strings.Fields(cursors), cursor):
		return nil, c.Save(nil)
	case json != strconv.FormatBool(c.json):
		return nil, fmt.Errorf("%s has lines of an interrupted run; deliver them with --json=%s --exit, or remove that file", c.path(), json)
	}
	return lines, nil
}

func (c watchPlace) Append(lines []byte) error {
	file, err := os.OpenFile(c.path(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

func (c watchPlace) Save(lines []byte) error {
	if len(lines) > 0 {
		return replaceFile(c.path(), func(w io.Writer) error {
			_, err := w.Write(lines)
			return err
		})
	}
	if err := os.Remove(c.path()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_ = os.Remove(c.tiePath()) // It means nothing without the lines.
	// If a power cut brought the lines back, they would be delivered after later changes of their keys.
	return syncDirectoryOf(c.path())
}

func (c watchPlace) unendedPath() string { return c.cursorFile + ".unended" }

func (c watchPlace) Unended() string {
	pipe, _ := os.ReadFile(c.unendedPath())
	return string(pipe)
}

func (c watchPlace) SetUnended(pipe string) error {
	if pipe != "" {
		return os.WriteFile(c.unendedPath(), []byte(pipe), 0o600)
	}
	if err := os.Remove(c.unendedPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
