package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Citus shards the tables over three primaries, the first of which is also the coordinator. The extension must already be installed.
// It has no global index, so each table is sharded by what it is looked up by, and not by its id.
var Citus = Layout{
	primaries: 3,
	settings: `
shared_preload_libraries = 'citus'
citus.local_hostname = '127.0.0.1'
citus.node_conninfo = 'sslmode=disable'
citus.enable_statistics_collection = off
max_prepared_transactions = 1000
plan_cache_mode = auto # A change of email has no generic plan.
`,
	extension: "citus",
	schema: []string{
		fmt.Sprintf("SELECT citus_set_coordinator_host('127.0.0.1', %d)", firstPort),
		fmt.Sprintf("SELECT citus_add_node('127.0.0.1', %d)", firstPort+1),
		fmt.Sprintf("SELECT citus_add_node('127.0.0.1', %d)", firstPort+2),
		fmt.Sprintf("SELECT citus_set_node_property('127.0.0.1', %d, 'shouldhaveshards', true)", firstPort),
		"CREATE TABLE accounts (id bigint NOT NULL, email text CONSTRAINT by_email PRIMARY KEY, profile text) " + accountsStorage,
		"CREATE TABLE orders (" + orderColumns + ", PRIMARY KEY (id, merchant_id)) " + ordersStorage,
		openByMerchant,
		// Each connection plans for each shard, so few shards cost the least CPU (journal/speed/citus.md).
		"SELECT create_distributed_table('accounts', 'email', shard_count => 3)",
		"SELECT create_distributed_table('orders', 'merchant_id', shard_count => 12)",
	},
	// The column that a table is sharded by cannot be updated.
	changeEmail: `WITH old AS (DELETE FROM accounts WHERE id = $1 AND email = $3 RETURNING id, profile)
		INSERT INTO accounts SELECT id, $2::text, profile FROM old`,
	setProfile: "UPDATE accounts SET profile = $2 WHERE id = $1 AND email = $3",
	setStatus:  "UPDATE orders SET status = $2 WHERE id = $1 AND merchant_id = $3",
	setNote:    "UPDATE orders SET note = $2 WHERE id = $1 AND merchant_id = $3",
}

// shardMap says which primary has each range of a table's hashes. Any primary takes any call, but
// would pass two in three on to another. The zero value sends everything to the first.
type shardMap struct {
	lastHashes []int32
	primaries  []int
}

func (m shardMap) primaryOf(hash int32) int {
	if len(m.primaries) == 0 {
		return 0
	}
	shard, _ := slices.BinarySearch(m.lastHashes, hash)
	return m.primaries[shard]
}

func (s *Store) readShardMap(ctx context.Context, table string) (m shardMap, err error) {
	var lastHash int32
	var port int
	add := func() {
		m.lastHashes, m.primaries = append(m.lastHashes, lastHash), append(m.primaries, port-firstPort)
	}
	err = s.read(ctx, 0, []any{&lastHash, &port}, add, `SELECT shardmaxvalue::int, nodeport
		FROM pg_dist_shard JOIN pg_dist_shard_placement USING (shardid) WHERE logicalrelid::text = $1 ORDER BY 1`, table)
	return m, err
}

// checkHashes compares this package's hashes with the server's. Wrong ones would give right answers, but unfairly slowly.
func checkHashes(ctx context.Context) error {
	var checks strings.Builder
	for n := range 40 {
		text, number := "abcdefghijklmnopqrstuvwxyz0123456789@.-_"[:n], int64(1)<<n
		fmt.Fprintf(&checks, "ASSERT hashtext('%s') = %d AND hashint8(%d) = %d, 'the server hashes differently';",
			text, hashBytes([]byte(text)), number, hashID(number))
	}
	return execute(ctx, 0, "DO $$ BEGIN "+checks.String()+" END $$")
}
