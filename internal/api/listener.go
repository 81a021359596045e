package api

import (
	"net"
	"sync"
)

// LimitConnections returns a listener that closes each connection beyond maxConnections in total,
// or beyond the client's share of that number.
func (s *Server) LimitConnections(listener net.Listener, maxConnections int) net.Listener {
	return &limitedListener{Listener: listener, server: s, limit: newConcurrencyLimit(maxConnections, s.config.Limits.ClientSharePercent)}
}

type limitedListener struct {
	net.Listener
	server *Server
	limit  *concurrencyLimit
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if client := hashClient(connection.RemoteAddr()); l.limit.acquireSlot(client) {
			buffered, release := newBufferedConnection(connection), sync.OnceFunc(func() { l.limit.releaseSlot(client) })
			return &limitedConnection{Conn: l.server.newFilter(buffered, buffered), buffered: buffered, release: release}, nil
		}
		_ = connection.Close() // Nothing was written to it.
	}
}

type limitedConnection struct {
	net.Conn
	buffered *bufferedConnection
	release  func()
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error response before it closes a connection with unread input.
func (c *limitedConnection) CloseWrite() error {
	if connection, isTCP := c.buffered.Conn.(*net.TCPConn); isTCP {
		return connection.CloseWrite()
	}
	return nil
}
