package api

import (
	"fmt"
	"time"
)

// limitDiagnosisWindow is how long a request that has failed at a limit changes the diagnosis.
const limitDiagnosisWindow = 5 * time.Second

// limitRejection is a problem with status 429 and its time.
type limitRejection struct {
	failure    *problem
	rejectedAt time.Time
}

// GetDiagnosedStatus is Backend.GetStatus, with a fault while requests fail at a limit.
func (s *Server) GetDiagnosedStatus() Status {
	status, last := s.config.Backend.GetStatus(), s.metrics.lastRejection.Load()
	if status.Diagnosis.Fault == FaultNone && last != nil && time.Since(last.rejectedAt) < limitDiagnosisWindow {
		status.Diagnosis = Diagnosis{Fault: FaultValidator, Code: "request_limit", Message: fmt.Sprintf(
			"this validator votes, but answers some requests with status 429: %s; the metric voltra_api_problems_total counts them", last.failure.Detail)}
	}
	return status
}
