package broadcast

// GetLargestShardSize returns the size of the largest queued message of at most limit bytes, or 0.
func (r *SampleRoute) GetLargestShardSize(limit int) (size int) {
	for _, queued := range r.queue {
		if len(queued.message) <= limit {
			size = max(size, len(queued.message))
		}
	}
	return size
}
