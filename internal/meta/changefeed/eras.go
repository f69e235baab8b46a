package changefeed

// A cursor notices the loss of changes that it has passed. A backup must also notice the loss of later ones, which
// leave no trace but the era that their shard then begins (base/eras.go). The digest of eras is the sum, over all hashes,
// of how many each has had. So a split does not change it. A merge does if its parents' counts differ, which errs safely.

// eraModulus is the greatest prime of 32 bits.
const eraModulus = 1<<32 - 5

// eras returns 0 unless every part has told its count.
func (r *Reader) eras() (digest uint64) {
	for _, p := range r.parts {
		if p.eras == 0 {
			return 0
		}
		hashes := (p.at.Last-p.at.First)%eraModulus + 1
		digest = (digest + hashes*uint64(p.eras)) % eraModulus
	}
	return digest + 1
}
