// Package terminalpage serves the shop terminal of a devnet.
//
// static/generated is compiled from clients/typescript by "npm run build:page". It is committed so
// that building voltra needs only Go, and "npm test" checks that it is current.
package terminalpage

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"

	"voltra.dev/voltra/internal/qr"
	"voltra.dev/voltra/payment"
)

const (
	contentSecurityPolicy = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"
	maxIdleConnections    = 16 // per validator
)

//go:embed static
var staticFiles embed.FS

// NewHandler returns the handler of the page. It forwards /validators/N/ to apiURLs[N], so that the
// browser reaches every validator at the page's own origin.
func NewHandler(genesisJSON []byte, apiURLs []string) (http.Handler, error) {
	files, err := fs.Sub(staticFiles, "static")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(files))
	mux.HandleFunc("GET /qr.png", serveQRCode)
	mux.HandleFunc("GET /genesis.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(genesisJSON) // A write fails only if the browser has gone.
	})
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnections}
	for index, apiURL := range apiURLs {
		target, err := url.Parse(apiURL)
		if err != nil {
			return nil, fmt.Errorf("API URL of validator %d: %w", index, err)
		}
		prefix := fmt.Sprintf("/validators/%d", index)
		mux.Handle(prefix+"/", http.StripPrefix(prefix, filterHeaders(&httputil.ReverseProxy{
			Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(target) },
			Transport: transport,
			// The default also logs, but a hedging client cancels requests routinely.
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
		})))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(writer, request)
	}), nil
}

// serveQRCode encodes only payment requests, in their canonical form.
func serveQRCode(writer http.ResponseWriter, request *http.Request) {
	parsed, err := payment.ParseRequest(request.URL.Query().Get("uri"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var image []byte
	code, err := qr.Encode(parsed.FormatURI())
	if err == nil {
		image, err = code.EncodePNG()
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "image/png")
	_, _ = writer.Write(image) // A write fails only if the browser has gone.
}
