// Package postgres is Quillmart on PostgreSQL, unsharded or sharded by Citus. A commit waits until
// its primary and one of two standbys have synced it: two of three, like Ledgerline.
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
	version    = "15"
	bin        = "/usr/lib/postgresql/" + version + "/bin/"
	extensions = "/usr/share/postgresql/" + version + "/extension/"
	firstPort  = 18432
	copies     = 3
)

// The WAL may grow so far that no checkpoint falls in a run, which flatters PostgreSQL.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
shared_buffers = %[1]dMB
wal_buffers = 64MB
min_wal_size = %[2]dMB
max_wal_size = %[2]dMB
checkpoint_timeout = 1h
wal_compression = lz4
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
commit_delay = %[3]d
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
min_wal_size = %[3]dMB
max_wal_size = %[3]dMB
`

// Config has the settings that are worth trying other values of. The primaries share its connections, segments and memory equally.
type Config struct {
	Layout                                  Layout
	Readers, Writers, CommitDelay, Segments int
	// CapMiB, unless 0, is the memory for each copy of the data, with its page cache.
	CapMiB int
}

// share returns one primary's part of a total, rounded up.
func (c Config) share(total int) int { return (total + c.Layout.primaries - 1) / c.Layout.primaries }

// The servers are numbered with the primaries first. Each of the others is a standby of its number modulo theirs.
func serverName(server int) string { return fmt.Sprint("server", server) }

func url(server int) string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres?sslmode=disable", firstPort+server)
}

// Start installs and starts the servers, and makes the tables.
func Start(ctx context.Context, g *process.Group, cfg Config, timeout time.Duration) (*Store, error) {
	if err := g.Install(ctx, "postgresql-"+version); err != nil {
		return nil, err
	}
	if name := cfg.Layout.extension; name != "" {
		if _, err := os.Stat(extensions + name + ".control"); err != nil {
			return nil, fmt.Errorf("install %s for PostgreSQL %s first: %w", name, version, err)
		}
	}
	if err := runAsPostgres(g); err != nil {
		return nil, err
	}
	for server := range cfg.Layout.primaries * copies {
		if err := startServer(ctx, g, cfg, server); err != nil {
			return nil, err
		}
	}
	for primary := 0; primary < cfg.Layout.primaries && cfg.Layout.extension != ""; primary++ {
		if err := execute(ctx, primary, "CREATE EXTENSION "+cfg.Layout.extension); err != nil {
			return nil, err
		}
	}
	if err := execute(ctx, 0, cfg.Layout.schema...); err != nil {
		return nil, err
	}
	return connect(ctx, cfg, timeout)
}

func startServer(ctx context.Context, g *process.Group, cfg Config, server int) error {
	name := serverName(server)
	if err := makeDirectory(ctx, g, cfg, server); err != nil {
		return err
	}
	if err := g.Start(name, bin+"postgres", "-D", name, "-p", strconv.Itoa(firstPort+server)); err != nil {
		return err
	}
	if err := g.Await(ctx, name, "ready to accept"); err != nil {
		return err
	}
	if cfg.CapMiB > 0 { // The private memory of its hundreds of backends is not counted, which flatters PostgreSQL.
		g.CapCache(name, int64(cfg.share(cfg.CapMiB))<<20*3/4)
	}
	return nil
}

func runAsPostgres(g *process.Group) error {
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
	return nil
}

func makeDirectory(ctx context.Context, g *process.Group, cfg Config, server int) error {
	name := serverName(server)
	if primary := server % cfg.Layout.primaries; primary != server {
		return g.Run(ctx, bin+"pg_basebackup", "--dbname", url(primary), "--pgdata", name,
			"--write-recovery-conf", "--checkpoint=fast", "--create-slot", "--slot", name)
	}
	if err := g.Run(ctx, bin+"initdb", "--auth=trust", "--locale=C", "--encoding=UTF8", name); err != nil {
		return err
	}
	text := fmt.Appendf(nil, settings, cfg.share(8<<10), cfg.share(32<<10), cfg.CommitDelay)
	if memory := cfg.share(cfg.CapMiB); memory > 0 {
		text = fmt.Appendf(text, cappedSettings, memory/4, memory, cfg.share(8<<10))
	}
	return os.WriteFile(filepath.Join(g.Dir, name, "postgresql.conf"), append(text, cfg.Layout.settings...), 0o644)
}

// Settle does after the load what time would do for a database in service. It
// gathers statistics, and leaves WAL segments to reuse, since making one stalls every commit.
func (s *Store) Settle(ctx context.Context) error {
	err := execute(ctx, 0, "VACUUM ANALYZE") // Citus passes it on to the other primaries.
	for primary := 0; primary < s.layout.primaries && err == nil; primary++ {
		err = execute(ctx, primary,
			fmt.Sprintf(`DO $$ BEGIN WHILE (SELECT count(*) FROM pg_ls_waldir()) < %d LOOP
				PERFORM pg_logical_emit_message(false, 'filler', ''), pg_switch_wal(); END LOOP; END $$`, s.segments),
			"SET synchronous_commit = remote_apply", "CREATE TABLE settled()", "CHECKPOINT", "DROP TABLE settled")
	}
	time.Sleep(time.Second) // for the slower standbys
	for standby := s.layout.primaries; standby < s.layout.primaries*copies && err == nil; standby++ {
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
