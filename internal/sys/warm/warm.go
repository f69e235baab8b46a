// Package warm has the processor fetch memory into its caches before the code needs it.
//
// A lane goes round hundreds of replicas and connections, and each is a dozen small objects that point to each other.
// By the time that it comes back to one, those have left the caches, and following the pointers waits for each in
// turn. A List remembers where they are, so that they can be fetched all at once, in about the time of one.
//
// Fetching is only a hint. It changes nothing, never fails, and keeps nothing alive, so a List may be incomplete or
// out of date. On processors other than amd64 and arm64 it does nothing. journal/speed/cache-misses.md has the figures.
package warm

import "unsafe"

const (
	lineBytes = 64
	// Of a larger object only so many lines are fetched. The count must fit in the low bits of a line's address.
	maxLines = 32
	// A List takes four lines itself.
	maxSpans = 31
)

// A span is the address of a cache line, plus the number of lines from there on.
type span uintptr

func spanOf(start unsafe.Pointer, bytes uintptr) span {
	offset := uintptr(start) % lineBytes
	return span(uintptr(start) - offset + min((offset+bytes+lineBytes-1)/lineBytes, maxLines))
}

// List is the places of some objects that are used together. The zero List is empty.
type List struct {
	count int
	spans [maxSpans]span
}

func (l *List) add(start unsafe.Pointer, bytes uintptr) {
	if start != nil && bytes > 0 && l.count < maxSpans {
		l.spans[l.count] = spanOf(start, bytes)
		l.count++
	}
}

// Add puts an object on a list, unless it is nil or the list is full.
func Add[T any](l *List, object *T) { l.add(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// AddSlice is Add for the elements of a slice, up to its capacity.
func AddSlice[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(cap(s))*unsafe.Sizeof(s[0]))
}

// AddFunc is Add for the variables that a function value has captured, such as the receiver of a method.
func AddFunc[F any](l *List, f F) { l.add(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// AddRange is Add for a part of one struct: from one field up to another, which is left out.
func AddRange[A, B any](l *List, from *A, to *B) {
	l.add(unsafe.Pointer(from), uintptr(unsafe.Pointer(to))-uintptr(unsafe.Pointer(from)))
}

// Lister is something that knows which of its parts its usual work reads.
type Lister interface{ ListParts(*List) }

// AddParts adds the parts of anything that is a Lister.
func (l *List) AddParts(of any) {
	if lister, ok := of.(Lister); ok {
		lister.ListParts(l)
	}
}

// Fetch asks for all that is on the list, and does not wait for it.
func (l *List) Fetch() {
	fetch(l.spans[:l.count])
}

// Object asks for one object, which may be nil.
func Object[T any](object *T) { fetchOne(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// Slice asks for the elements of a slice.
func Slice[T any](s []T) {
	fetchOne(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

func fetchOne(start unsafe.Pointer, bytes uintptr) {
	if start != nil && bytes > 0 {
		fetch([]span{spanOf(start, bytes)})
	}
}
