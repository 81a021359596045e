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
func (r *EtcdRegister) CompareAndSwap(expected, next string) (string, error) {
	key := r.options.Key
	condition, write := clientv3.Compare(clientv3.Value(key), "=", expected), clientv3.OpPut(key, next)
	if expected == "" {
		condition = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	}
	if next == "" {
		write = clientv3.OpDelete(key)
	}
	response, err := r.runOperation(clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{write}, []clientv3.Op{clientv3.OpGet(key)}))
	if err != nil {
		return "", err
	}
	if response.Txn().Succeeded {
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
		return response, fmt.Errorf("etcd at %s: %w", endpoint, cmp.Or(r.callError, err))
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
