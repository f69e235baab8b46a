package state

import "math/bits"

const (
	firstStageWords = 256
	stageGrowth     = 8
	// With so many values to a word, a stage lets about one absent value in 200 through.
	valuesPerWord = 4
)

// filter is a Bloom filter that grows. When its last stage is full it begins a larger one, and a look goes through them
// all. A value's four bits lie in one word, so that each stage costs one read of memory.
type filter struct {
	stages   [][]uint64
	room     int // for how many more values the last stage is meant
	words    int // in all stages
	maxBytes func() int
}

func (f *filter) begin(maxBytes func() int) {
	f.maxBytes = maxBytes
	f.addStage(firstStageWords)
}

func (f *filter) addStage(words int) {
	f.stages, f.room, f.words = append(f.stages, make([]uint64, words)), words*valuesPerWord, f.words+words
}

// add overfills the last stage if there is no memory for a larger one. That makes the filter less useful, never wrong.
func (f *filter) add(hash uint64) {
	last := f.stages[len(f.stages)-1]
	word, mask := place(hash, len(last))
	if last[word]&mask == mask {
		return
	}
	last[word] |= mask
	if f.room--; f.room <= 0 {
		if words := min(stageGrowth*len(last), f.maxBytes()/8-f.words); words > len(last) {
			f.addStage(words)
		}
	}
}

func (f *filter) mayHave(hash uint64) bool {
	for _, stage := range f.stages {
		if word, mask := place(hash, len(stage)); stage[word]&mask == mask {
			return true
		}
	}
	return false
}

// place leaves out the hash's highest bits. They may have chosen the value's shard, and so be alike for all.
func place(hash uint64, words int) (word, mask uint64) {
	word, _ = bits.Mul64(hash<<16, uint64(words))
	return word, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}
