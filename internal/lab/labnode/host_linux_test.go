package labnode

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
)

// The traffic and the work of one validator among 2,000 at 15,000 payments/s. The work is in hashed bytes.
const (
	hostArgument, hostCount, usagePath = "host", 4, "/usage"

	hostTick, minLinkDelay, maxLinkDelay = 50 * time.Millisecond, time.Millisecond, 35 * time.Millisecond
	// One message of messageBytes fills a datagram, so that few peers cause as many datagrams as many would.
	messageBytes, recordBytes        = 900, 75_000
	statusesPerTick, ticksPerLongJob = 195, 32
	statusesPerShard, statusesPerJob = 3, 24

	messageWork, jobWork, tickWork, longJobWork = 8 << 10, 400 << 10, 2 << 20, 32 << 20
	// The collector marks liveObjectCount objects about once a second.
	liveObjectCount, objectsPerTick, objectBytes = 200_000, 12_000, 200
)

var workMemory = sync.OnceValue(func() []byte { return slices.Repeat([]byte{1}, 8<<20) })

// maxHashDuration excludes from workNanos the time for which a thread was descheduled.
const maxHashDuration = 30 * time.Microsecond

var workNanos atomic.Int64

// runWork evicts the processor's caches, as the work of a replica does.
func runWork(byteCount int) {
	for memory := workMemory(); byteCount > 0; byteCount -= messageWork {
		start := time.Now()
		sha256.Sum256(memory[rand.IntN(len(memory)-messageWork):][:messageWork])
		workNanos.Add(int64(min(time.Since(start), maxHashDuration)))
	}
}

// trafficMachine replaces the protocol with fixed traffic and work. As a transport.Link it delays that traffic.
type trafficMachine struct {
	replica.Machine
	output, taken          replica.Output
	peers                  []protocol.ValidatorIndex
	tickCount, statusCount int
	liveObjects            [liveObjectCount]*liveObject

	mutex sync.Mutex
	usage hostUsage
}

type liveObject struct {
	_ *liveObject
	_ [objectBytes]byte
}

// hostUsage covers the time since the previous request of usagePath.
type hostUsage struct {
	Start, End syscall.Rusage
	WorkNanos  int64
	// StatusAges holds the time from the sender's aligned tick until each status was handled.
	StatusAges []time.Duration
}

func (*trafficMachine) Plan(protocol.ValidatorIndex) (time.Duration, bool) {
	return minLinkDelay + rand.N(maxLinkDelay-minLinkDelay), false
}

func (*trafficMachine) GetStatus() replica.Status {
	return replica.Status{State: replica.StateVoting, IsReady: true, ContactDuration: time.Hour}
}

func createMessage(kind wire.Kind, now time.Time) []byte {
	message := make([]byte, messageBytes)
	message[0] = byte(kind)
	binary.BigEndian.PutUint64(message[1:], uint64(now.UnixNano()))
	return message
}

func (m *trafficMachine) startJob(class protocol.JobClass, byteCount int) {
	m.output.StartJob(class, func() protocol.Completion {
		runWork(byteCount)
		return func(time.Time) {}
	})
}

func (m *trafficMachine) Tick(now time.Time) time.Time {
	runWork(tickWork)
	for index := range objectsPerTick {
		m.liveObjects[(m.tickCount*objectsPerTick+index)%liveObjectCount] = &liveObject{}
	}
	m.output.AppendRecord(1, wire.RecordBatch, workMemory()[:recordBytes])
	m.output.SendAfterSync(createMessage(wire.KindStatus, now.Truncate(hostTick)), slices.Repeat(m.peers, statusesPerTick/len(m.peers))...)
	if m.tickCount++; m.tickCount%ticksPerLongJob == 0 {
		m.startJob(protocol.JobCheckpoint, longJobWork)
	}
	return now.Truncate(hostTick).Add(hostTick)
}

func (m *trafficMachine) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	runWork(messageWork)
	if wire.Kind(message[0]) != wire.KindStatus {
		return
	}
	m.mutex.Lock()
	m.usage.StatusAges = append(m.usage.StatusAges, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(message[1:])))))
	m.mutex.Unlock()
	if m.statusCount++; m.statusCount%statusesPerShard == 0 {
		m.output.Send(createMessage(wire.KindShard, now), from)
	}
	if m.statusCount%statusesPerJob == 0 {
		m.startJob(protocol.JobVoting, jobWork)
	}
}

func (m *trafficMachine) TakeOutput() *replica.Output {
	m.taken, m.output = m.output, replica.Output{}
	return &m.taken
}

func (m *trafficMachine) wrapHandler(inner http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != usagePath {
			inner.ServeHTTP(writer, request)
			return
		}
		m.mutex.Lock()
		usage := m.usage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage.End) // It fails only for invalid arguments.
		usage.WorkNanos = workNanos.Swap(0)
		m.usage = hostUsage{Start: usage.End}
		m.mutex.Unlock()
		_ = json.NewEncoder(writer).Encode(usage) // The benchmark fails on an incomplete answer.
	})
}

func runTrafficHost(configPath string) error {
	configuration, err := config.Load(configPath)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	machine := &trafficMachine{}
	return node.Run(ctx, node.Options{Config: configuration, Link: machine, WrapHandler: machine.wrapHandler,
		CreateMachine: func(replicaConfig replica.SupervisorConfig) (node.Machine, error) {
			for peer := range protocol.ValidatorIndex(hostCount) {
				if peer != replicaConfig.Self {
					machine.peers = append(machine.peers, peer)
				}
			}
			return machine, nil
		}})
}

func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != hostArgument {
		os.Exit(m.Run())
	}
	if err := runTrafficHost(os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func takeUsages(b *testing.B, network *devnet.Devnet) []hostUsage {
	usages := make([]hostUsage, hostCount)
	for index, url := range network.GetAPIURLs() {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url+usagePath, nil)
		require.NoError(b, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		require.NoError(b, json.NewDecoder(response.Body).Decode(&usages[index]))
		require.NoError(b, response.Body.Close())
	}
	return usages
}

// BenchmarkHost measures what packages node and transport cost at 5,200 datagrams/s each way, in a few real
// processes. One iteration is one second. The ages include a link delay with a mean of 18 ms and a p99 of 34.7 ms.
func BenchmarkHost(b *testing.B) {
	executable, err := os.Executable()
	require.NoError(b, err)
	network, err := devnet.Start(b.Context(), devnet.Options{Directory: b.TempDir(), ValidatorCount: hostCount,
		GetCommand: func(_ int, configPath string) []string { return []string{executable, hostArgument, configPath} }})
	require.NoError(b, err)
	defer func() { require.NoError(b, network.Stop()) }()
	time.Sleep(time.Second)
	takeUsages(b, network)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	var cpu, work, switchCount int64
	var ages []time.Duration
	for _, usage := range takeUsages(b, network) {
		cpu += usage.End.Utime.Nano() + usage.End.Stime.Nano() - usage.Start.Utime.Nano() - usage.Start.Stime.Nano()
		work, switchCount = work+usage.WorkNanos, switchCount+usage.End.Nvcsw-usage.Start.Nvcsw
		ages = append(ages, usage.StatusAges...)
	}
	slices.Sort(ages)
	hostSeconds := hostCount * b.Elapsed().Seconds()
	b.ReportMetric(time.Duration(cpu-work).Seconds()/hostSeconds, "host-cores")
	b.ReportMetric(time.Duration(work).Seconds()/hostSeconds, "work-cores")
	b.ReportMetric(float64(switchCount)/hostSeconds, "switches/s")
	b.ReportMetric(float64(len(ages))/hostSeconds, "statuses/s")
	b.ReportMetric(ages[len(ages)/2].Seconds()*1000, "age-p50-ms")
	b.ReportMetric(ages[len(ages)*99/100].Seconds()*1000, "age-p99-ms")
}

func (*trafficMachine) AddOperation([]byte) {}
