package base

import "github.com/ledgerline/ledgerline/internal/shard"

// outlastsDrop reports whether a shard whose table is being dropped still takes a request. If the table is kept for
// backups they may read it, and the children of a cutover may get the rows that the backups will ask them for.
func (m *machine) outlastsDrop(req *shard.Request) bool {
	return m.table.KeptForBackups && (req.GetChanges().GetBackup() || req.GetPull() != nil)
}
