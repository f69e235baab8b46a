package bulk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf16"
)

func TestUTF16IsReadExactlyOrRefused(t *testing.T) {
	pieces := [][]uint16{{'a'}, {'\n'}, {0xe9}, {0xfffd}, {0xfdff}, {0xd83d, 0xde00}}
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		var units []uint16
		for range 1 + r.IntN(1<<r.IntN(13)) {
			units = append(units, pieces[r.IntN(len(pieces))]...)
		}
		if seed%3 == 0 {
			units = slices.Insert(units, r.IntN(len(units)+1), uint16(0xd800+r.IntN(0x800)))
		}
		order := []binary.ByteOrder{binary.BigEndian, binary.LittleEndian}[r.IntN(2)]
		file, _ := binary.Append(nil, order, append([]uint16{0xfeff}, units...))
		if seed%10 == 1 {
			file = append(file, 'a')
		}
		input := []io.Reader{bytes.NewReader(file), iotest.OneByteReader(bytes.NewReader(file))}[r.IntN(2)]
		text, err := io.ReadAll(asText(input))
		if seed%3 == 0 || seed%10 == 1 {
			if !errors.Is(err, errHalfCharacter) {
				t.Fatalf("seed %d: half a character gave %v", seed, err)
			}
		} else if err != nil || string(text) != string(utf16.Decode(units)) {
			t.Fatalf("seed %d: sound text was changed or refused: %v", seed, err)
		}
	}
}
