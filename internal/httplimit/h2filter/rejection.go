package h2filter

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The server answers some invalid requests itself, so no limit of the handler would cover their wait for the client's
// window. The filter replaces each by a request for the handler, with the status in rejectionField.
const rejectionField = "h2filter-rejection"

var excessField = hpack.HeaderField{Name: rejectionField, Value: strconv.Itoa(http.StatusTooManyRequests)}

// GetRejectionStatus returns the status with which the handler must reject request, or 0.
func GetRejectionStatus(request *http.Request) int {
	if values := request.Header["H2filter-Rejection"]; len(values) > 0 {
		status, _ := strconv.Atoi(values[0]) // Other text comes from the client, and gives 0.
		return status
	}
	return 0
}

// findRejectionStatus returns the status with which the server would answer request itself, or 0.
func findRejectionStatus(request *http2.MetaHeadersFrame) int {
	if request.Truncated {
		return http.StatusRequestHeaderFieldsTooLarge
	}
	hasTE := false
	for _, field := range request.RegularFields() {
		switch field.Name { // RFC 9113, section 8.2.2
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return http.StatusBadRequest
		case "te":
			if hasTE || field.Value != "trailers" && field.Value != "" {
				return http.StatusBadRequest
			}
			hasTE = true
		}
	}
	return 0
}

// isMalformed is true for every request whose stream the server would reset for its content, without starting a handler (RFC 9113, section 8.3.1).
func isMalformed(request *http2.MetaHeadersFrame) bool {
	method, scheme, path := request.PseudoValue("method"), request.PseudoValue("scheme"), request.PseudoValue("path")
	switch {
	case request.PseudoValue("protocol") != "", request.Priority.StreamDep == request.StreamID, !hasValidAuthority(request):
		return true
	case method == http.MethodConnect:
		return path != "" || scheme != "" || request.PseudoValue("authority") == ""
	case method == "", scheme != "http" && scheme != "https", !strings.HasPrefix(path, "/") && path != "*":
		return true
	case !strings.ContainsAny(path, "%\t"): // A field value has no other control characters.
		return false
	}
	_, err := url.ParseRequestURI(path)
	return err != nil
}

func hasValidAuthority(request *http2.MetaHeadersFrame) bool {
	authority, hasHost := request.PseudoValue("authority"), false
	for _, field := range request.RegularFields() {
		if field.Name == "host" {
			if hasHost || authority != "" && field.Value != authority {
				return false
			}
			authority, hasHost = field.Value, true
		}
	}
	return httpguts.ValidHostHeader(authority)
}

func replaceInvalidRequest(request *http2.MetaHeadersFrame) {
	status := findRejectionStatus(request)
	if status == 0 {
		return
	}
	method := http.MethodGet
	if request.PseudoValue("method") == http.MethodHead {
		method = http.MethodHead
	}
	request.Truncated, request.Fields = false, []hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/"}, {Name: rejectionField, Value: strconv.Itoa(status)},
	}
}
