package multiraft

// maxFreeListLength bounds what a backlog leaves behind.
const maxFreeListLength = 4096

// freeList holds objects for reuse by one goroutine.
type freeList[T any] []*T

// take returns an object as it was put, or else a new one.
func (l *freeList[T]) take() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	object := (*l)[last]
	*l = (*l)[:last]
	return object
}

func (l *freeList[T]) put(object *T) {
	if len(*l) < maxFreeListLength {
		*l = append(*l, object)
	}
}
