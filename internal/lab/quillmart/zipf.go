package quillmart

import "math"

// Zipf draws ranks from 1 to n, rank k with a weight close to k to the power
// of -skew. It needs no table, so n may be as large as Quillmart is.
//
// Rank 1 has its exact weight. Each later rank k has the area under the curve
// from k-½ to k+½, which at skew 1 is 2% too much for rank 2 and less after it.
type Zipf struct {
	n         int64
	power     float64 // 1 - skew
	from, gap float64
}

// NewZipf takes any skew from 0, which is uniform, upwards.
func NewZipf(n int64, skew float64) Zipf {
	z := Zipf{n: n, power: 1 - skew}
	if math.Abs(z.power) < 1e-6 {
		z.power = 1e-6 // the area is a logarithm here, and this is as good as one
	}
	area := func(x float64) float64 { return math.Pow(x, z.power) / z.power }
	z.from = area(1.5) - 1
	z.gap = area(float64(n)+0.5) - z.from
	return z
}

// Rank turns a uniform number in [0, 1) into a rank.
func (z Zipf) Rank(u float64) int64 {
	x := math.Pow((z.from+u*z.gap)*z.power, 1/z.power)
	return min(max(int64(x+0.5), 1), z.n)
}
