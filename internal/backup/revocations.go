package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// AwaitKeys returns once each backup that follows the cluster has stored the API keys as they are now, or fails after some time.
// Until then a key that has been revoked would work at a standby that was promoted.
//
// It compares no clocks. The next cut that a backup notes may have read the keys already, and the one after that has not.
func AwaitKeys(ctx context.Context, c *client.Client, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	view, err := readCatalog(ctx, c)
	if err != nil {
		return err
	}
	following := map[uint64]bool{}
	for _, h := range holdables(view) {
		for _, hold := range h.holds {
			if isFollowerID(hold.Backup) {
				following[hold.Backup] = true
			}
		}
	}
	lastMs, cuts, done := map[string]int64{}, map[string]int{}, 0
	for ; done < len(following); sleep(ctx, retryPause) {
		if ctx.Err() != nil {
			return fmt.Errorf("a backup that follows this cluster has stored no new cut in %v", patience)
		}
		status, _ := c.Status(ctx, &api.StatusRequest{})
		for _, p := range status.GetProgress() {
			if p.Table != "" || p.Backup != 0 && !following[followerID(p.Backup)] { // Before data format 7 a note has no id.
				continue
			}
			which := fmt.Sprint(p.Name, " ", p.Backup)
			if before, seen := lastMs[which]; seen && before != p.ThroughMs {
				if cuts[which]++; cuts[which] == 2 {
					done++
				}
			}
			lastMs[which] = p.ThroughMs
		}
	}
	return nil
}
