package httplimit

import (
	"net"
	"time"
)

// LimitConnections returns a listener that keeps at most maxConnections open, by the rules of connectionTable.
func (l *Limiter) LimitConnections(listener net.Listener, maxConnections int) net.Listener {
	table := newConnectionTable(maxConnections, l.config.Limits.ClientSharePercent)
	l.clientMemory.reclaimer.setConnections(table)
	return &limitedListener{Listener: listener, limiter: l, table: table}
}

type limitedListener struct {
	net.Listener
	limiter *Limiter
	table   *connectionTable
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if limited := l.admitConnection(connection); limited != nil {
			return limited, nil
		}
		_ = connection.Close() // Nothing was written to it.
	}
}

// admitConnection returns nil if the client has no capacity for connection.
func (l *limitedListener) admitConnection(connection net.Conn) *limitedConnection {
	limiter, address, buffered := l.limiter, getIPAddress(connection.RemoteAddr()), newBufferedConnection(connection, l.limiter.turns)
	buffered.isProxy = limiter.isTrustedProxy(address)
	entry, evicted := l.table.addConnection(evictableSocket{buffered}, getClientPrefix(address), buffered.isProxy)
	if evicted != nil {
		_ = evicted.Close() // The server's next read fails, and ends its requests.
	}
	if entry == nil {
		return nil
	}
	buffered.recordUse = func() { entry.useTime.Store(int64(time.Since(l.table.startTime))) }
	abort := func() {
		limiter.config.OnAbort()
		buffered.abortConnection()
	}
	headers := ClientReservation{limit: limiter.headerMemory, client: hashAddress(address), preempt: abort}
	if buffered.isProxy { // Incomplete headers name no client yet, so each connection counts as one.
		headers.limit, headers.client = limiter.proxyHeaderMemory, ClientIndex(limiter.proxyConnectionCount.Add(1))
	} else {
		buffered.memory.setLimit(limiter.clientMemory, headers.client, abort, func() bool { return l.table.evictIdleSibling(entry) })
	}
	buffered.headers.memory, buffered.headers.output = headers, headers
	if buffered.memory.raiseEstimate(layerSocket, connectionBytes) != nil {
		l.table.removeConnection(entry)
		return nil
	}
	return &limitedConnection{bufferedConnection: buffered, table: l.table, entry: entry}
}

// evictableSocket is the socket of a connectionEntry.
type evictableSocket struct{ buffered *bufferedConnection }

// Close releases the memory at once, because the caller needs that capacity.
func (s evictableSocket) Close() error {
	s.buffered.memory.releaseLayers()
	s.buffered.abortConnection()
	return nil
}

type limitedConnection struct {
	*bufferedConnection
	table *connectionTable
	entry *connectionEntry
}

// Read implements net.Conn.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.bufferedConnection.Read(buffer)
	c.entry.hasInput.Store(true)
	c.recordUse()
	if reserveErr := c.headers.recordInput(count); reserveErr != nil {
		return 0, reserveErr
	}
	return count, err
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.headers.disableReservations()
	defer c.memory.releaseLayers()
	defer c.table.removeConnection(c.entry)
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error response before it closes a connection with unread input.
func (c *limitedConnection) CloseWrite() error {
	if connection, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return connection.CloseWrite()
	}
	return nil
}
