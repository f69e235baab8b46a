// Package postgres is Quillmart on an unsharded PostgreSQL. A commit waits until
// the primary and one of two standbys have synced it: two of three, like Ledgerline.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ledgerline/ledgerline/bench/peers/process"
)

const (
	version   = "15"
	bin       = "/usr/lib/postgresql/" + version + "/bin/"
	firstPort = 18432
	servers   = 3
)

// The WAL may grow so far that no checkpoint falls in a run, which flatters PostgreSQL.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
shared_buffers = 8GB
wal_buffers = 64MB
min_wal_size = 32GB
max_wal_size = 32GB
checkpoint_timeout = 1h
wal_compression = lz4
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
commit_delay = %d
jit = off
random_page_cost = 1.1
plan_cache_mode = force_generic_plan
autovacuum_naptime = 10s
autovacuum_vacuum_cost_limit = 2000
log_min_error_statement = panic
`

// With --memory-cap-mib these follow, and so prevail. They are the usual advice: a quarter of the memory for shared
// buffers, and the default time between checkpoints.
const cappedSettings = `
shared_buffers = %dMB
effective_cache_size = %dMB
checkpoint_timeout = 5min
min_wal_size = 8GB
max_wal_size = 8GB
`

// Config has the settings that are worth trying other values of.
type Config struct {
	Readers, Writers, CommitDelay, Segments int
	// CapMiB, unless 0, is each server's memory with its page cache.
	CapMiB int64
}

func url(server int) string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres?sslmode=disable", firstPort+server)
}

// Start installs and starts the servers, and makes the tables.
func Start(ctx context.Context, g *process.Group, cfg Config, timeout time.Duration) (*Store, error) {
	if err := g.Install(ctx, "postgresql-"+version); err != nil {
		return nil, err
	}
	if err := initialize(ctx, g, cfg); err != nil {
		return nil, err
	}
	for i := range servers {
		name := fmt.Sprint("server", i)
		if i > 0 {
			err := g.Run(ctx, bin+"pg_basebackup", "--dbname", url(0), "--pgdata", name,
				"--write-recovery-conf", "--checkpoint=fast", "--create-slot", "--slot", name)
			if err != nil {
				return nil, err
			}
		}
		if err := g.Start(name, bin+"postgres", "-D", name, "-p", strconv.Itoa(firstPort+i)); err != nil {
			return nil, err
		}
		if err := g.Await(ctx, name, "ready to accept"); err != nil {
			return nil, err
		}
		if cfg.CapMiB > 0 { // The private memory of its hundreds of backends is not counted, which flatters PostgreSQL.
			g.CapCache(name, cfg.CapMiB<<20*3/4)
		}
	}
	if err := execute(ctx, 0, schema...); err != nil {
		return nil, err
	}
	return connect(ctx, cfg, timeout)
}

func initialize(ctx context.Context, g *process.Group, cfg Config) error {
	owner, err := user.Lookup("postgres")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(owner.Uid)
	gid, _ := strconv.Atoi(owner.Gid)
	if err := os.Chown(g.Dir, uid, gid); err != nil {
		return err
	}
	g.User, g.Signal = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, syscall.SIGQUIT
	if err := g.Run(ctx, bin+"initdb", "--auth=trust", "--locale=C", "--encoding=UTF8", "server0"); err != nil {
		return err
	}
	text := fmt.Appendf(nil, settings, cfg.CommitDelay)
	if cfg.CapMiB > 0 {
		text = fmt.Appendf(text, cappedSettings, cfg.CapMiB/4, cfg.CapMiB)
	}
	return os.WriteFile(filepath.Join(g.Dir, "server0", "postgresql.conf"), text, 0o644)
}

// Settle does after the load what time would do for a database in service. It
// gathers statistics, and leaves WAL segments to reuse, since making one stalls every commit.
func (s *Store) Settle(ctx context.Context) error {
	err := execute(ctx, 0, "VACUUM ANALYZE",
		fmt.Sprintf(`DO $$ BEGIN WHILE (SELECT count(*) FROM pg_ls_waldir()) < %d LOOP
			PERFORM pg_logical_emit_message(false, 'filler', ''), pg_switch_wal(); END LOOP; END $$`, s.segments),
		"SET synchronous_commit = remote_apply", "CREATE TABLE settled()", "CHECKPOINT", "DROP TABLE settled")
	time.Sleep(time.Second) // for the slower standby
	for standby := 1; standby < servers && err == nil; standby++ {
		err = execute(ctx, standby, "CHECKPOINT")
	}
	return err
}

func execute(ctx context.Context, server int, statements ...string) error {
	conn, err := pgx.Connect(ctx, url(server))
	if err != nil {
		return err
	}
	for i := 0; i < len(statements) && err == nil; i++ {
		_, err = conn.Exec(ctx, statements[i])
	}
	return errors.Join(err, conn.Close(ctx))
}
