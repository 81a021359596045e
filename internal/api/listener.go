package api

import "net"

// LimitConnections returns a listener that keeps at most maxConnections open, by the rules of connectionTable.
func (s *Server) LimitConnections(listener net.Listener, maxConnections int) net.Listener {
	return &limitedListener{Listener: listener, server: s, table: newConnectionTable(maxConnections, s.config.Limits.ClientSharePercent)}
}

type limitedListener struct {
	net.Listener
	server *Server
	table  *connectionTable
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		address := getIPAddress(connection.RemoteAddr())
		entry, evicted := l.table.addConnection(connection, getClientPrefix(address), l.server.isTrustedProxy(address))
		if evicted != nil {
			_ = evicted.Close() // The server's next read fails, and ends its requests.
		}
		if entry != nil {
			buffered := newBufferedConnection(connection)
			buffered.isProxy = l.server.isTrustedProxy(address)
			buffered.headers.memory = reservation{limit: l.server.headerMemory, client: hashAddress(address), preempt: func() {
				l.server.metrics.countProblem(errMemoryLimit)
				buffered.abortConnection()
			}}
			buffered.dispatched.totalBytes = &l.server.dispatchedBytes
			if buffered.isProxy {
				buffered.headers.disableReservations()
			}
			entry.requestCount = &buffered.requestCount // Only Accept reads the field.
			return &limitedConnection{Conn: l.server.newFilter(buffered, buffered), buffered: buffered, table: l.table, entry: entry}, nil
		}
		_ = connection.Close() // Nothing was written to it.
	}
}

type limitedConnection struct {
	net.Conn
	buffered *bufferedConnection
	table    *connectionTable
	entry    *connectionEntry
}

// Read implements net.Conn.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.entry.hasInput.Store(true)
	if reserveErr := c.buffered.headers.recordInput(count); reserveErr != nil {
		return 0, reserveErr
	}
	return count, err
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.buffered.headers.disableReservations()
	c.buffered.dispatched.recordClose()
	defer c.table.removeConnection(c.entry)
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error response before it closes a connection with unread input.
func (c *limitedConnection) CloseWrite() error {
	if connection, isTCP := c.buffered.Conn.(*net.TCPConn); isTCP {
		return connection.CloseWrite()
	}
	return nil
}
