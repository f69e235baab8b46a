// Package scenarios holds the scripted tests of the protocol between base and
// index shards. Each runs the real shards on a shardtest.Stage, orders one race
// by hand, and is named for what must come of it. The simulation looks for
// orders that nobody thought of; these pin down the ones that somebody did.
//
//	fixture_test.go  the table, its indexes, and the words that the scenarios use
//	unique_test.go   claims, and who owns a value (P2)
//	writes_test.go   request ids, and their idempotency records (P1)
//	feeds_test.go    changes, tokens, lag and back-pressure (P3, P5)
//	leases_test.go   leave marks, and the fall-back on checking (P4)
//	pages_test.go    paging and refills
//	longpages_test.go  pages that would take too long, or too much memory
//	hot_test.go      spread values, coalesced queries and relays
//	followers_test.go  pages, tokens and misses at a follower
//	barrier_test.go  what must wait for a barrier
//	logins_test.go   lookups that are answered from a unique index's entries
//	builds_test.go   backfills, rebuilds and repairs (P6)
//
// The other files are named for the mishap that they stage.
package scenarios
