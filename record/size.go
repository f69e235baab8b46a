package record

// Size counts a document's names and values, and next to nothing for their framing. It is DynamoDB's
// rule, so that whatever fits there fits here, and it does not depend on how we serialize.
func (d Doc) Size() int {
	size, _ := d.size(1)
	return size
}

// TooLarge reports whether a document is over either limit. Its size is never above its length.
func (d Doc) TooLarge() bool {
	return len(d) > MaxBytes && (len(d) > MaxSerializedBytes || d.Size() > MaxBytes)
}

// Size is [Doc.Size] for a value on its own.
func (v Value) Size() int { return v.size(1) }

func (d Doc) size(depth int) (size, fields int) {
	for name, v := range d.All() {
		size, fields = size+len(name)+v.size(depth), fields+1
	}
	return size, fields
}

func (v Value) size(depth int) (size int) {
	const container, element = 3, 1
	switch kind := v.Kind(); {
	case kind == KindNull, kind == KindBool:
		return 1
	case v.tag() == tagInteger:
		n, _ := v.Int()
		return integerSize(n)
	case kind == KindNumber:
		n := v.Decimal()
		return numberSize(len(n.Digits()), n.Negative)
	case kind == KindText, kind == KindBytes, depth > MaxDepth: // Check refuses the last.
		return len(v.Raw())
	case v.IsSet():
		for member := range v.memberList().Items() {
			size += member.size(depth)
		}
		return size
	case kind == KindMap:
		size, fields := Doc(v.Raw()).size(depth + 1)
		return container + size + fields*element
	}
	items := 0
	for item := range v.Items() {
		size, items = size+item.size(depth+1), items+1
	}
	return container + size + items*element
}

func numberSize(significantDigits int, negative bool) int {
	size := (significantDigits+1)/2 + 1
	if negative {
		size++
	}
	return size
}

func integerSize(n int64) int {
	left := uint64(n)
	if n < 0 {
		left = -left
	}
	for left != 0 && left%10 == 0 {
		left /= 10
	}
	digits := 0
	for power := uint64(1); power <= left; power *= 10 { // It stops at 10^19 at the latest, which fits.
		digits++
	}
	return numberSize(digits, n < 0)
}
