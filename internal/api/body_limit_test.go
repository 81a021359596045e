package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"voltra.dev/voltra/internal/governance"
)

func TestEveryBodyHasTheDocumentedStatusAtItsLimits(t *testing.T) {
	f := newFixture(nil)
	for _, path := range []string{submitPath, voidPath, batchPath, OperationsPath} {
		recorder := httptest.NewRecorder()
		f.ServeHTTP(recorder, httptest.NewRequest("POST", path, iotest.ErrReader(os.ErrDeadlineExceeded)))
		expectProblem(t, recorder, http.StatusRequestTimeout, "request_timeout")
		longBody := []byte(strings.Repeat("a", 2*governance.MaxOperationBytes+maxBodyBytes))
		expectProblem(t, f.sendRequest("POST", path, longBody), http.StatusRequestEntityTooLarge, "body_too_large")
	}
}
