// Package failpoint names the steps of a protocol at which a test may strike.
// In an ordinary build the calls compile to nothing.
//
// In a build with -tags failpoints, a node reads the file named by
// LEDGERLINE_FAILPOINTS every 20 ms. Each line is a name and an action:
//
//	claim-granted exit       die at once, as kill -9 would
//	chunk-sent sleep 300ms   stall the lane
//	index-feed skip          leave the step out, where Skip guards it
//	index-feed@17 skip       the same at one shard alone, where SkipAt guards it
//
// A line that exits deletes the file first, so that the next start survives.
// Search for failpoint.Hit and failpoint.Skip to find the names.
package failpoint
