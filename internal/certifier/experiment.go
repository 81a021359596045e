package certifier

// These select an experiment of journal/batch-certificates.md through the linker flag -X. They are unsafe.
var (
	// ExperimentClaim is "", "final", "4" or "3". With any value a gateway replies without its own outcome.
	ExperimentClaim string
	// ExperimentPadding adds the messages and verifications of about 302 signers of 412.
	ExperimentPadding string
)
