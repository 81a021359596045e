package fencing

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// EtcdOptions locates one key of an etcd cluster.
type EtcdOptions struct {
	Endpoints []string
	Key       string
	// TLS is nil for plain HTTP.
	TLS                *tls.Config
	Username, Password string
	// LoadCredentials, if not nil, replaces TLS and Password before each connection, so that a repaired file needs no restart.
	// After an error, the earlier ones stay in use.
	LoadCredentials func(*EtcdOptions) error
	// ConnectTimeout replaces RequestTimeout for the first request to a member, which includes the handshakes and the authentication.
	RequestTimeout, ConnectTimeout time.Duration
}

// EtcdRegister is a Register in etcd 3.4 or later. It is not safe for concurrent use.
//
// It uses one member until a request fails, and then a new client for the next member. The client's own round robin would
// go on using a member that hangs, and the client does not renew its token after a restart of etcd 3.4.
type EtcdRegister struct {
	options       EtcdOptions
	endpointIndex int
	// client is nil before the first request and after a failed one.
	client *clientv3.Client
	// callError is the result of the last gRPC call of the current request.
	callError error
	// writtenValue is that of the last successful CompareAndSwap, and writtenRevision the key's revision then.
	writtenValue    string
	writtenRevision int64
}

// NewEtcdRegister returns a register without connecting to it.
func NewEtcdRegister(options EtcdOptions) *EtcdRegister { return &EtcdRegister{options: options} }

// LoadValue implements Register with a linearizable read, which needs no fsync.
func (r *EtcdRegister) LoadValue() (string, error) {
	response, err := r.runOperation(clientv3.OpGet(r.options.Key))
	if err != nil || len(response.Get().Kvs) == 0 {
		return "", err
	}
	return string(response.Get().Kvs[0].Value), nil
}

// CompareAndSwap implements Register. It compares values, because a restore of etcd reuses revisions.
//
// An owner writes more often than a distant standby can read and write. So a process that expects another's value and fails
// *touches* the key: it raises the revision, and keeps the value. An owner that finds its value touched delays that write
// for two request timeouts, in which the other's next attempt succeeds. A touch only delays, so R19 does not depend on it.
func (r *EtcdRegister) CompareAndSwap(expected, next string) (string, error) {
	value, err := r.compareAndSwapOnce(expected, next)
	if err == nil && value == expected && value != next {
		time.Sleep(2 * r.options.RequestTimeout)
		r.writtenValue = ""
		return r.compareAndSwapOnce(expected, next)
	}
	return value, err
}

func (r *EtcdRegister) compareAndSwapOnce(expected, next string) (string, error) {
	key := r.options.Key
	conditions, write := []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", expected)}, clientv3.OpPut(key, next)
	onFailure := []clientv3.Op{clientv3.OpGet(key)}
	switch expected {
	case "":
		conditions[0] = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	case r.writtenValue:
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", r.writtenRevision))
	default:
		exists, touch := clientv3.Compare(clientv3.CreateRevision(key), ">", 0), clientv3.OpPut(key, "", clientv3.WithIgnoreValue())
		onFailure = append(onFailure, clientv3.OpTxn([]clientv3.Cmp{exists}, []clientv3.Op{touch}, nil))
	}
	if next == "" {
		write = clientv3.OpDelete(key)
	}
	response, err := r.runOperation(clientv3.OpTxn(conditions, []clientv3.Op{write}, onFailure))
	if err != nil {
		return "", err
	}
	if response.Txn().Succeeded {
		r.writtenValue, r.writtenRevision = next, response.Txn().Header.Revision
		return next, nil
	}
	if found := response.Txn().Responses[0].GetResponseRange().Kvs; len(found) > 0 {
		return string(found[0].Value), nil
	}
	return "", nil
}

// recordCallError keeps the cause of a timeout, such as a rejected certificate, which the etcd client replaces with the context's error.
func (r *EtcdRegister) recordCallError(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	r.callError = invoke(ctx, method, request, reply, connection, options...)
	return r.callError
}

func (r *EtcdRegister) runOperation(operation clientv3.Op) (response clientv3.OpResponse, err error) {
	options := &r.options
	endpoint, deadline := options.Endpoints[r.endpointIndex], time.Now().Add(options.RequestTimeout)
	var loadError error
	if r.client == nil && options.LoadCredentials != nil {
		loaded := *options
		if loadError = options.LoadCredentials(&loaded); loadError == nil {
			*options = loaded
		}
	}
	if r.callError = nil; r.client == nil {
		deadline = time.Now().Add(options.ConnectTimeout)
		r.client, err = clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: options.TLS, Username: options.Username, Password: options.Password, Logger: zap.NewNop(),
			DialTimeout: options.ConnectTimeout, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(r.recordCallError)},
		})
	}
	if err == nil {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		response, err = r.client.Do(ctx, operation)
	}
	if err != nil {
		r.Close()
		r.endpointIndex = (r.endpointIndex + 1) % len(options.Endpoints)
		if err = cmp.Or(r.callError, err); loadError != nil {
			err = fmt.Errorf("%w (with the earlier credentials, because of %w)", err, loadError)
		}
		return response, fmt.Errorf("etcd at %s: %w", endpoint, err)
	}
	return response, nil
}

// Close closes the connection. A later request opens another.
func (r *EtcdRegister) Close() {
	if r.client != nil {
		_ = r.client.Close() // No request is in progress, so nothing can be lost.
		r.client = nil
	}
}
