package topology

import "github.com/ledgerline/ledgerline/api"

// A drop takes effect only when its table or index leaves the catalog. Until then
// a shard that is cut off may still answer, so "not found" would be wrong.
// Either refusal may come only from a copy that is behind: see that it is not.

// ServingTable returns the table to which a request for a name goes.
func (v *View) ServingTable(name string) (*api.Table, *api.Error) {
	switch t := v.named[name]; {
	case t == nil:
		return nil, v.NoTable(name)
	case t.Dropping:
		return nil, api.Errorf(api.Error_UNAVAILABLE, "table %q is being dropped; `ledgerline status` says if that has to wait", name)
	case t.Restoring:
		return nil, BeingRestored(t)
	default:
		return t, nil
	}
}

// ServingIndex returns the build to which a query for a name goes, once it is ready.
func (v *View) ServingIndex(t *api.Table, name string) (*api.Index, *api.Error) {
	switch x := IndexNamed(t, name); {
	case x == nil:
		return nil, v.absent(api.Errorf(api.Error_NOT_FOUND, "table %q has no index %q", t.Name, name).Because(api.Error_NO_INDEX))
	case Dropping(x):
		return nil, api.Errorf(api.Error_UNAVAILABLE, "index %q is being dropped; `ledgerline status` says if that has to wait", name)
	default:
		return x, nil
	}
}

// BeingRestored refuses a request to a table that does not have all its records yet.
func BeingRestored(t *api.Table) *api.Error {
	if Offline(t) {
		return api.Errorf(api.Error_UNAVAILABLE, "table %q is offline, and takes only imports until you run `ledgerline table open`", t.Name)
	}
	return api.Errorf(api.Error_UNAVAILABLE, "table %q is being restored; if that was interrupted, run `ledgerline restore` again, or drop the table", t.Name)
}

// OfflineOrigin is the Origin.From of a table that imports fill before it serves, as a restore fills others.
const OfflineOrigin = "imports"

// BeganOffline reports whether a table was made in that way.
func BeganOffline(t *api.Table) bool { return t.GetOrigin().GetFrom() == OfflineOrigin }

// Offline reports whether such a table has yet to be opened.
func Offline(t *api.Table) bool { return BeganOffline(t) && t.Restoring }

// ScansOffline reports whether a request, which may be nil, is the one read that such a table takes.
func ScansOffline(t *api.Table, req *api.ScanRequest) bool {
	return req.GetOffline() && req.Index == "" && req.Follow == nil && Offline(t) && !t.Dropping
}

// Restored reports whether a table has come from a backup.
func Restored(t *api.Table) bool { return t.GetOrigin() != nil && !BeganOffline(t) }
