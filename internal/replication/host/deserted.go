package host

import "slices"

// Deserted reports whether no lane has clients. Loads and builds are not clients.
func (h *Host) Deserted() bool {
	return !slices.ContainsFunc(h.workers, func(w *worker) bool { return w.hasClients.Load() })
}
