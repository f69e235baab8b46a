package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/load"
)

// importFiles imports one file after another, each into a new table, and begins no more once working ends.
func (r *run) importFiles(ctx, working context.Context) {
	for i := 0; load.Rest(working, 10*time.Second); i++ {
		t := &load.Table{Name: fmt.Sprint("imported", i)}
		path := filepath.Join(r.dir, t.Name+".jsonl")
		err := r.create(ctx, t, true)
		if err == nil {
			err = errors.Join(t.Import(ctx, path, func() error { return r.runImport(ctx, t.Name, path) }), t.Drop(ctx))
		}
		if err != nil {
			r.log.Breachf("errors", "the import into %s: %v", t.Name, err)
		}
	}
}

// runImport repeats the command until it has reached the file's end, and kills its first tries at random.
func (r *run) runImport(ctx context.Context, table, path string) error {
	canResume := func() bool {
		_, err := os.Stat(path + ".resume")
		return err == nil
	}
	for try, hasBegun := 0, false; load.Rest(ctx, time.Second); try++ {
		life := time.Hour
		if try < 3 {
			life = rand.N(time.Second << try)
		}
		living, cancel := context.WithTimeout(ctx, life)
		_, err := r.cluster.Command(living, "import", table, path)
		cancel()
		said := fmt.Sprint(err)
		r.log.Eventf("import into %s: %q", table, said[max(0, len(said)-200):])
		// Every file has lines that the unique index refuses, so the status does not tell an end from a failure.
		if hasBegun = hasBegun || err == nil || strings.Contains(said, "by_email"); hasBegun && !canResume() {
			return nil
		}
	}
	return ctx.Err()
}
