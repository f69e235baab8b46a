package auth

import (
	"cmp"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

const (
	read, write, admin = api.Grant_READ, api.Grant_WRITE, api.Grant_ADMIN
	scan, feed, status = api.Grant_SCAN, api.Grant_FEED, api.Grant_STATUS

	// SampleBytes is what the sample of a unique index keeps of its values.
	SampleBytes = 4 << 20
)

// guards has every request of a caller, with each of its fields. A test fails for a method or a field that is missing.
// Before you add a field to Plain, ask what it lets a key do that it could not do before.
var guards = map[reflect.Type]*Guard{
	// Records.
	of[api.GetRequest](): {
		Right: read, table: named, Rate: OneCall, Audit: Unaudited,
		Plain: "table key",
	},
	of[api.WriteRequest](): { // A standby's follower proves itself by a number that only it knows.
		Right: write, table: named, Rate: OneCall, Audit: Unaudited,
		Plain: `table op key fields remove request_id retry if_version if_absent return_record condition actions upsert return_old
			return_on_failure stamped may_be_absent follower receipt tried_only_here`,
	},
	of[api.QueryRequest](): {
		Right: read, table: named, Rate: OneCall, Audit: Unaudited,
		Plain: `table index match lower upper descending limit cursor tokens filter full prefix after project count max_bytes total
			look_back_ms inexact sum consistent`,
	},
	of[api.ScanRequest](): {
		Right: scan, table: named, Rate: OneCall, Audit: AsExport,
		Options: []Option{
			{Fields: "follow", used: when(func(r *api.ScanRequest) bool { return r.Follow != nil }), Right: feed, Audit: AsExport},
			{Fields: "offline", used: when((*api.ScanRequest).GetOffline), Right: admin, Audit: Unaudited},
		},
		Plain: `table limit cursor index segment segments filter full after project count max_bytes tokens look_back_ms span duplicates
			bulk max_checked inexact rows_of assumes`,
	},
	of[api.ChangesRequest](): {
		Right: feed, table: named, Rate: OneCall, Audit: AsExport,
		Options: []Option{
			forBackups(when(func(r *api.ChangesRequest) bool { return r.Backup != nil })),
			{Fields: "start cursor", used: when(readsSnapshot), Right: scan, Audit: AsExport},
		},
		Plain: "table segment segments limit wait_ms consumer until_us pasts_at_us long_pasts ignores_unchanged max_reply_bytes",
	},
	of[api.BatchGetRequest]():    {Rate: CallPerPart, Audit: Unaudited, Plain: "gets"},
	of[api.BatchWriteRequest]():  {Rate: CallPerPart, Audit: Unaudited, Plain: "writes"},
	of[api.TransactGetRequest](): {Rate: CallPerPart, Audit: Unaudited, Plain: "gets"},
	of[api.TransactRequest](): {
		Rate: CallPerPart, Audit: Unaudited,
		Plain: "writes request_id retry stamped may_move max_reply_bytes invocation token_call token_holders tried_only_here",
	},

	// Only in the native protocol, where a request's table is that of its shard.
	of[api.ShardChangesRequest](): {
		Right: feed, Rate: OneCall, Audit: AsExport,
		Options: []Option{
			forBackups(when((*api.ShardChangesRequest).GetBackup)),
			{Fields: "start from", used: when(readsShardSnapshot), Right: scan, Audit: AsExport},
		},
		Plain: "limit max_bytes wait_ms until_us pasts_at_us long_pasts ignores_unchanged",
	},
	of[api.BulkWriteRequest](): {Right: write, Rate: CallPerPart, Audit: Unaudited, Plain: "writes retry"},
	of[api.LoadRequest](): { // The creation of its table is audited.
		Right: admin, Rate: OneCall, Audit: Unaudited,
		Options: []Option{{Fields: "table", used: followerRestores, Right: admin, OnAll: true, Audit: Unaudited}},
		Plain:   "records replaces_through tokens follower", // A follower proves itself as in a write.
	},
	of[api.AttestRequest](): {Rate: Unrated, Audit: Unaudited, Plain: "replica leader"},

	// A table's administration.
	of[api.AlterRequest](): {
		Right: admin, table: by(Altered), Rate: Unrated, Audit: AsChange,
		Options: []Option{
			// Every key can see the number by which a change names the standby's follower.
			{Fields: "follower", used: when(func(r *api.AlterRequest) bool { return r.Follower != 0 }), Right: admin, OnAll: true, Audit: AsChange},
			{Fields: "finish_restore drop_table create_index", used: interferesWithFollower, Right: admin, OnAll: true, Audit: AsChange},
		},
		// A change for which Altered names no table needs the right on all.
		Plain: `create_table drop_index pause_build resume_build spread set_replicas reshard set_expiry set_labels set_changes
			drain_node undrain_node accept_time_ms follow_backup promote demote follow_keys set_setting
			create_api_key revoke_api_key limit_api_key suspend_api_keys enable_api_key
			request_id request_ms seen_version stamped if_table if_table_version skip_sample strict_build`,
	},
	of[api.CreateIndex](): { // as the request for a sample
		Right: scan, table: by(func(r *api.CreateIndex) string { return r.GetName().GetTable() }),
		Rate: CallPerPage, WorkingBytes: SampleBytes, Audit: AsExport,
		Plain: "name definition restored_from created_shards min_shards",
	},
	of[api.IndexName](): { // as the request for its status
		Right: status, table: named, Rate: Unrated, Audit: Unaudited,
		Plain: "table index",
	},
	of[api.VerifyRequest](): {
		Right: admin, table: named, Rate: Unrated, Audit: Unaudited,
		Options: []Option{{Fields: "repair", used: when((*api.VerifyRequest).GetRepair), Right: admin, Audit: AsChange}},
		Plain:   "table build shard cursor span",
	},
	of[api.Progress](): {
		Right: read, table: namedOrAll, Rate: Unrated, Audit: Unaudited,
		Options: []Option{{Fields: "table standby", used: when(isOfBackup), Right: admin, OnAll: true, Audit: Unaudited}},
		Plain:   "name through_ms lag_ms heard_ms owner backup site",
	},
	of[api.TopRequest](): { // Without a table, it covers those on which the caller has these rights.
		table: namedOrAll, Rate: Unrated, Audit: Unaudited,
		Options: []Option{
			{Fields: "by", used: when(func(r *api.TopRequest) bool { return r.Table != "" && TopRight(r) == scan }), Right: scan, Audit: Unaudited},
			{Fields: "table", used: when(func(r *api.TopRequest) bool { return r.Table != "" }), Right: read, Audit: Unaudited},
		},
		Plain: "limit",
	},

	// The cluster's administration.
	of[api.CatalogRequest](): { // Each caller gets only what it may see.
		Rescue: true, Rate: Unrated, Audit: Unaudited,
		Plain: "since fresh era key_hashes",
	},
	of[api.StatusRequest](): {Right: status, Rescue: true, Rate: Unrated, Audit: Unaudited},
	of[api.GiveUpRequest](): {Right: admin, Rescue: true, Rate: Unrated, Audit: AsChange, Plain: "nodes if_no_loss code"},
	of[api.RevocationLists](): {
		Right: admin, Rescue: true, Rate: Unrated, Audit: AsChange,
		Plain: "pem complete in_doubt derivation_hash restored",
	},
	of[api.CheckReplicasRequest](): { // It takes any shard, and its cursors are made of keys.
		Right: admin, Rate: Unrated, Audit: Unaudited,
		Options: []Option{{Fields: "trust", used: when(func(r *api.CheckReplicasRequest) bool { return r.Trust != 0 }), Right: admin, Audit: AsChange}},
		Plain:   "shard cursor",
	},
	of[api.TrailRequest]():     {Right: admin, Rate: Unrated, Audit: Unaudited, Plain: "shard from"}, // An entry has keys of any table.
	of[api.NewSecretRequest](): {Right: admin, Rate: Unrated, Audit: Unaudited},
	of[api.AuditRequest]():     {Right: admin, Rate: Unrated, Audit: Unaudited, Plain: "refusals limit before exports"},
	of[api.LoadBackupRequest](): { // Its memory is the node's budget for restores.
		Right: admin, Rate: Unrated, Audit: Unaudited,
		Plain: "backup share shares copy at_us files table",
	},
}

func of[Request any]() reflect.Type { return reflect.TypeFor[*Request]() }

func by[Request proto.Message](table func(Request) string) func(proto.Message) string {
	return func(req proto.Message) string { return table(req.(Request)) }
}

func when[Request proto.Message](used func(Request) bool) func(proto.Message, *api.Table) bool {
	return func(req proto.Message, _ *api.Table) bool { return used(req.(Request)) }
}

func named(req proto.Message) string { return req.(interface{ GetTable() string }).GetTable() }

func namedOrAll(req proto.Message) string { return cmp.Or(named(req), AllTables) }

// forBackups is a backup's read. It sets commit times, which the next backup spreads to all tables.
func forBackups(used func(proto.Message, *api.Table) bool) Option {
	return Option{Fields: "backup", used: used, Right: admin, OnAll: true, Audit: Unaudited}
}

// readsSnapshot looks into the cursor too, since a caller can make one up. One that is malformed reads nothing.
func readsSnapshot(req *api.ChangesRequest) bool {
	cursor, _ := changefeed.Begin(req)
	inSnapshot := func(p *api.FeedPosition) bool { return p.Snapshot != nil }
	return req.Start == api.ChangesRequest_SNAPSHOT || slices.ContainsFunc(cursor.Positions, inSnapshot)
}

func readsShardSnapshot(req *api.ShardChangesRequest) bool {
	return req.Start == api.ChangesRequest_SNAPSHOT || req.From.GetSnapshot() != nil
}

// followerRestores reports whether a standby's follower is still filling a table. Until that has ended, its shards cannot tell
// the follower from any other admin.
func followerRestores(_ proto.Message, t *api.Table) bool {
	return t.GetRestoring() && t.Standby != nil
}

// interferesWithFollower leaves an application free to repeat the requests by which it made its tables.
func interferesWithFollower(req proto.Message, t *api.Table) bool {
	r := req.(*api.AlterRequest)
	repeats := r.GetCreateTable() != nil || r.GetCreateIndex() != nil && r.GetCreateIndex().RestoredFrom == ""
	return followerRestores(req, t) && !repeats
}

func isOfBackup(p *api.Progress) bool { return p.Table == "" || p.Standby != nil }

// TopRight returns the right on a table by which a ranking covers it. One of keys or values lists what others have asked for, as only a scan could.
func TopRight(req *api.TopRequest) api.Grant_Right {
	if req.By == api.TopRequest_CALLER {
		return read
	}
	return scan
}
