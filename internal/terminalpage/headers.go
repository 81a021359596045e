package terminalpage

import "net/http"

// forwardedHeaders are the only ones that a validator can set. The browser would apply others, such as Clear-Site-Data, to the page's origin.
var forwardedHeaders = []string{"Content-Encoding", "Content-Length", "Date", "Retry-After", "Retry-After-Ms"}

// filterHeaders drops the informational responses of proxy, and every header but forwardedHeaders.
func filterHeaders(proxy http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/plain") // never a script or a document
		writer.Header().Set("Cache-Control", "no-store")
		proxy.ServeHTTP(filteredWriter{writer, http.Header{}}, request)
	})
}

type filteredWriter struct {
	http.ResponseWriter
	unfiltered http.Header
}

func (w filteredWriter) Header() http.Header { return w.unfiltered }

func (w filteredWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		return
	}
	for _, name := range forwardedHeaders {
		if value := w.unfiltered.Get(name); value != "" {
			w.ResponseWriter.Header().Set(name, value)
		}
	}
	w.ResponseWriter.WriteHeader(status)
}
