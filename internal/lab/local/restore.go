package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// refuseCopies fails the start of a cluster that would wait for ever, since most of its directories are copies.
func (c *Cluster) refuseCopies() error {
	var commands []string
	for i := range c.cfg.Nodes {
		if dir := c.plan(i).Dir; datadir.IsCopy(dir) {
			commands = append(commands, "\n  ledgerline adopt "+dir)
		}
	}
	if len(commands) <= c.cfg.Nodes/2 {
		return nil
	}
	return fmt.Errorf("%s is a copy, which may be old; to go on from it, run:%s", c.cfg.Dir, strings.Join(commands, ""))
}

// RestoreAsNewFiles deletes a directory, and copies a backup to its place.
func RestoreAsNewFiles(dir, backup string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup)))
}

// RestoreInPlace does what `rsync --inplace --delete` does: the files that both directories have keep their inodes.
func RestoreInPlace(dir, backup string) error {
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if _, missing := os.Stat(filepath.Join(backup, path)); err != nil || missing == nil {
			return err
		}
		if err = os.RemoveAll(filepath.Join(dir, path)); err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	})
	return errors.Join(err, RestoreOver(dir, backup))
}

// RestoreOver does what `cp -a backup/. dir/` does: it writes over the directory's files, and deletes none.
func RestoreOver(dir, backup string) error {
	return fs.WalkDir(os.DirFS(backup), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(dir, path), 0o700)
		}
		data, err := os.ReadFile(filepath.Join(backup, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(dir, path), data, 0o600)
	})
}
