package postgres

// A Layout says how Quillmart's tables are laid over primaries.
type Layout struct {
	primaries int
	// settings follow the common ones in postgresql.conf.
	settings string
	// extension, unless empty, is created at every primary. Then schema runs at the first.
	extension string
	schema    []string
	// An account's statements take its id, the new value and its email. An order's take its id, the new value and its merchant.
	// The last is only sent if the tables are sharded, since a statement without it would then go to every shard.
	changeEmail, setProfile, setStatus, setNote string
}

func (l Layout) sharded() bool { return l.primaries > 1 }

// Spare room in each page lets an update of the note leave the indexes alone.
const (
	accountsStorage = "WITH (fillfactor = 85)"
	ordersStorage   = "WITH (fillfactor = 85, autovacuum_vacuum_scale_factor = 0.05)"
	orderColumns    = "id bigint, merchant_id bigint, buyer_id bigint, created_at bigint, total bigint, status text, note text"
	openByMerchant  = "CREATE INDEX open_by_merchant ON orders (merchant_id, created_at) INCLUDE (id, buyer_id, total) WHERE status = 'open'"
)

// Unsharded keeps everything on one primary.
var Unsharded = Layout{
	primaries: 1,
	schema: []string{
		"CREATE TABLE accounts (id bigint PRIMARY KEY, email text NOT NULL CONSTRAINT by_email UNIQUE, profile text) " + accountsStorage,
		"CREATE TABLE orders (" + orderColumns + ", PRIMARY KEY (id)) " + ordersStorage,
		openByMerchant,
	},
	changeEmail: "UPDATE accounts SET email = $2 WHERE id = $1",
	setProfile:  "UPDATE accounts SET profile = $2 WHERE id = $1",
	setStatus:   "UPDATE orders SET status = $2 WHERE id = $1",
	setNote:     "UPDATE orders SET note = $2 WHERE id = $1",
}
