package payment

const (
	// RetryAfterMillisHeader refines Retry-After, which has whole seconds, in the answers of an overloaded gateway.
	RetryAfterMillisHeader = "Retry-After-Ms"
	// LowPriorityParameter marks a hedge or a late retry in the query string of a submission. A gateway near its limit declines those first.
	LowPriorityParameter = "priority=low"
)
