package httplimit

type rankedClient[T any] interface {
	isRankedBefore(other T) bool
	setHeapIndex(index int)
}

// clientHeap implements heap.Interface. Its root is the client that loses the next connection or reservation.
type clientHeap[T rankedClient[T]] []T

func (h clientHeap[T]) Len() int { return len(h) }

func (h clientHeap[T]) Less(first, second int) bool { return h[first].isRankedBefore(h[second]) }

func (h clientHeap[T]) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].setHeapIndex(first)
	h[second].setHeapIndex(second)
}

func (h *clientHeap[T]) Push(value any) {
	client := value.(T)
	client.setHeapIndex(len(*h))
	*h = append(*h, client)
}

func (h *clientHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
