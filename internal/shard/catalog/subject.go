package catalog

import (
	"cmp"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// checkSubject refuses a change whose table is not the one that its caller meant, or is no longer as that caller saw it.
// A change finds its table by name, and can be held up while the name passes to another table.
func (l *leader) checkSubject(req *api.AlterRequest) *api.Error {
	if req.IfTable == 0 && req.IfTableVersion == 0 {
		return nil
	}
	// A backup's hold is on one table, though only an admin of them all may set it.
	name := cmp.Or(req.GetSetChanges().GetTable(), auth.Altered(req))
	if req.IfTable == 0 || name == auth.AllTables || req.GetCreateTable() != nil {
		return api.Errorf(api.Error_INVALID, "if_table is for a change to a table that exists, and if_table_version needs it")
	}
	t, err := findTable(l.ahead, name)
	switch {
	case err != nil:
		return err
	case t.Id != req.IfTable:
		const text = "table %q has been dropped and created again since this change was asked for"
		return api.Errorf(api.Error_NOT_FOUND, text, name).Because(api.Error_NO_TABLE)
	case req.IfTableVersion != 0 && t.Version != req.IfTableVersion:
		const text = "table %q has changed since it was read; read it again"
		return api.Errorf(api.Error_CONDITION_FAILED, text, name).Because(api.Error_TABLE_CHANGED)
	}
	return nil
}
