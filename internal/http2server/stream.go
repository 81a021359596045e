package http2server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"
)

// Stream is one request, which is read-only, and its response.
type Stream struct {
	Method string
	Target string // the path and the query, not decoded
	Body   []byte

	authority  string
	fields     []hpack.HeaderField
	connection *connection
	id         uint32
	startTime  time.Time

	// connection.mutex guards the following fields.
	hasEnded        bool // the client has ended its side
	isDispatched    bool
	isClosed        bool
	incompleteBytes int
	receivedBytes   int                // of DATA frames
	cancel          context.CancelFunc // nil without a handler

	sendWindow   int
	unsent       []byte
	isUnsentLast bool
	isQueued     bool
	// bodyTaken wakes the handler when unsent has become empty.
	bodyTaken sync.Cond
}

// GetContext returns the context of the connection, from http.Server.ConnContext. It never ends.
func (s *Stream) GetContext() context.Context { return s.connection.ctx }

// GetHeader returns the first value of a request header, whose name is in lower case.
func (s *Stream) GetHeader(name string) string {
	for index := range s.fields {
		if s.fields[index].Name == name {
			return s.fields[index].Value
		}
	}
	return ""
}

// Respond sends the response, unless the client has gone. It does not block, and it retains body.
// The names of fields are in lower case.
func (s *Stream) Respond(status int, fields []hpack.HeaderField, body []byte) {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndFlush()
	s.connection.sendResponse(s, status, fields, body)
}

// hasValidHeaders applies RFC 9113, sections 8.2.2 and 8.3.1. The framer has checked the syntax.
func (s *Stream) hasValidHeaders() bool {
	for _, field := range s.fields {
		if isConnectionHeader(field.Name) || field.Name == "te" && field.Value != "trailers" {
			return false
		}
	}
	return s.Method != "" && s.Target != "" && (s.Target[0] == '/' || s.Target == "*")
}

func isConnectionHeader(name string) bool {
	switch name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return false
}
