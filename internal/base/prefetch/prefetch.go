// Package prefetch starts loading memory into the processor's cache, so that the misses of a loop overlap.
// A prefetch is a hint: it accepts any address, and is no access for the memory model.
//
// On amd64 a prefetch for reading fills the second-level cache. AMD processors drop prefetches into the first level
// beyond about two dozen outstanding lines, and so also those for writing. For more lines than that, use Read.
package prefetch

import "unsafe"

// Read prefetches *pointer, which may be nil, for reading.
func Read[T any](pointer *T) {
	prefetchForRead(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// Write prefetches *pointer, which may be nil, for writing: it also takes the lines from other processors.
func Write[T any](pointer *T) {
	prefetchForWrite(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// ReadSlice prefetches the elements of slice for reading.
func ReadSlice[T any](slice []T) {
	if len(slice) > 0 {
		prefetchForRead(uintptr(unsafe.Pointer(&slice[0])), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
	}
}

// Append prefetches the memory that an append of count elements to *slice writes, up to 1 KiB. It needs no lock on
// *slice, since a torn read only gives a useless address.
//
//go:norace
func Append[T any](slice *[]T, count int) {
	size := unsafe.Sizeof((*slice)[0])
	prefetchForWrite(uintptr(unsafe.Pointer(unsafe.SliceData(*slice)))+uintptr(len(*slice))*size, min(uintptr(count)*size, 1<<10))
}

// Last prefetches the last element of *slice for reading. Like Append, it needs no lock.
//
//go:norace
func Last[T any](slice *[]T) {
	size := unsafe.Sizeof((*slice)[0])
	prefetchForRead(uintptr(unsafe.Pointer(unsafe.SliceData(*slice)))+uintptr(len(*slice)-1)*size, size)
}

// Target prefetches **pointer for reading. Like Append, it needs no lock on *pointer.
//
//go:norace
func Target[T any](pointer **T) {
	prefetchForRead(uintptr(unsafe.Pointer(*pointer)), unsafe.Sizeof(**pointer))
}

// ReadFrom prefetches byteCount bytes from pointer on for reading. They may extend past its allocation.
func ReadFrom[T any](pointer *T, byteCount uintptr) {
	prefetchForRead(uintptr(unsafe.Pointer(pointer)), byteCount)
}

// ReadEach is ReadFrom for each of pointers, which may be nil. Misses of the address translation
// overlap best in a loop as short as this one.
func ReadEach[T any](pointers []*T, byteCount uintptr) {
	if len(pointers) > 0 {
		prefetchEach(unsafe.Pointer(&pointers[0]), len(pointers), byteCount)
	}
}

// Closure prefetches the captured variables of *function, which must be of a function type.
func Closure[Function any](function *Function) {
	prefetchForRead(*(*uintptr)(unsafe.Pointer(function)), 4*unsafe.Sizeof(uintptr(0)))
}
