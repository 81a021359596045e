package transport

// queue is a FIFO that reuses its storage. Its users bound its length.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) countItems() int { return len(q.items) - q.head }

func (q *queue[T]) pushItem(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		remainingCount := copy(q.items, q.items[q.head:])
		clear(q.items[remainingCount:])
		q.items, q.head = q.items[:remainingCount], 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) peekItem() T { return q.items[q.head] }

// peekItems returns the first limit items, or all if there are fewer.
func (q *queue[T]) peekItems(limit int) []T { return q.items[q.head:][:min(limit, q.countItems())] }

func (q *queue[T]) popItem() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	if q.head++; q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
	return item
}
