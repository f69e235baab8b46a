package keys

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
	"github.com/ledgerline/ledgerline/record/decimal"
)

// A positive number is 0.p1 p2 ... pn × 100^e, where each p is a pair of
// decimal digits and neither p1 nor pn is 0. It is written as e, then the pairs:
//
//	tagSmall, e+bias in 2 bytes   if e < 1
//	tagSmall+e                    if 1 <= e < wide
//	tagLarge, e+bias in 2 bytes   otherwise
//	2p+1 for each pair, but 2p for the last
//
// A negative number is its magnitude with the tag mirrored around tagZero and
// the other bytes inverted.
const (
	tagZero  = 0x40
	tagSmall = tagZero + 1
	tagLarge = 0x60
	wide     = tagLarge - tagSmall
	bias     = 1 << 15
)

func appendNumber(dst []byte, v record.Value) ([]byte, error) {
	if spelling := v.Raw(); spelling != nil {
		return appendDecimal(dst, spelling)
	}
	n, _ := v.Int()
	magnitude := uint64(n)
	if n < 0 {
		magnitude = -magnitude
	}
	var pairs [10]byte
	first := len(pairs)
	for ; magnitude > 0; magnitude /= 100 {
		first--
		pairs[first] = byte(magnitude % 100)
	}
	return appendPairs(dst, n < 0, len(pairs)-first, pairs[first:]), nil
}

func appendDecimal(dst, spelling []byte) ([]byte, error) {
	n, err := decimal.Parse(spelling)
	if err != nil {
		return dst, api.Errorf(api.Error_INVALID, "%v", err)
	}
	var pairs [decimal.MaxDigits/2 + 1]byte
	shift := n.Exponent & 1 // an odd exponent takes a leading zero
	for i, digit := range n.Digits() {
		weight := [2]byte{10, 1}[(i+shift)%2]
		pairs[(i+shift)/2] += (digit - '0') * weight
	}
	return appendPairs(dst, n.Negative, (n.Exponent+shift)/2, pairs[:]), nil
}

func appendPairs(dst []byte, negative bool, e int, pairs []byte) []byte {
	for len(pairs) > 0 && pairs[len(pairs)-1] == 0 {
		pairs = pairs[:len(pairs)-1]
	}
	if len(pairs) == 0 {
		return append(dst, tagZero)
	}
	start := len(dst)
	dst = append(dst, byte(tagSmall+min(max(e, 0), wide)))
	if e < 1 || e >= wide {
		dst = binary.BigEndian.AppendUint16(dst, uint16(e+bias))
	}
	for _, p := range pairs {
		dst = append(dst, 2*p+1)
	}
	dst[len(dst)-1]--
	if negative {
		negate(dst[start:])
	}
	return dst
}

func negate(number []byte) {
	number[0] = 2*tagZero - number[0]
	for i := 1; i < len(number); i++ {
		number[i] = ^number[i]
	}
}

// numberLength finds the last pair, which is the only even one, or in a negative number the only odd one.
func numberLength(key []byte) int {
	tag, last := key[0], byte(0)
	if tag < tagZero {
		tag, last = 2*tagZero-tag, 1
	}
	at := 1
	if tag == tagSmall || tag == tagLarge {
		at += 2
	}
	for at < len(key) && key[at]&1 != last {
		at++
	}
	return min(at+1, len(key))
}

func decodeNumber(key []byte) record.Value {
	var b [3 + decimal.MaxDigits/2 + 1]byte // the longest number
	copy(b[:], key)
	text := []byte("0.")
	switch {
	case b[0] == tagZero:
		return record.Int(0)
	case b[0] < tagZero:
		negate(b[:])
		text = []byte("-0.")
	}
	e, pairs := int(b[0])-tagSmall, b[1:]
	if e < 1 || e >= wide {
		e, pairs = int(binary.BigEndian.Uint16(pairs))-bias, pairs[2:]
	}
	if n, ok := wholeNumber(e, pairs); ok && key[0] < tagZero {
		return record.Int(-n)
	} else if ok {
		return record.Int(n)
	}
	for _, p := range pairs {
		text = fmt.Appendf(text, "%02d", p/2)
		if p%2 == 0 {
			break
		}
	}
	n, err := decimal.Parse(fmt.Appendf(text, "e%d", 2*e))
	if err != nil {
		return nil
	}
	return record.Number(n.String())
}

// wholeNumber returns the magnitude that some encoded pairs stand for, if that is an integer of at most 18 digits.
func wholeNumber(e int, pairs []byte) (n int64, ended bool) {
	if e < 1 || e > 9 {
		return 0, false
	}
	for _, p := range pairs[:e] {
		if n *= 100; !ended {
			n, ended = n+int64(p/2), p%2 == 0
		}
	}
	return n, ended
}
