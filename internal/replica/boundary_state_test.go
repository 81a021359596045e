package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

func TestMessageOfAnEarlierConfigurationGetsOnlyANotice(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary + 1)
	for _, kind := range []wire.Kind{
		wire.KindLease, wire.KindLeaseAck, wire.KindReadPoll, wire.KindReadPollReply, wire.KindProgressRequest, wire.KindProgress,
		wire.KindCertificateRequest, wire.KindReservation, wire.KindReservationAck, wire.KindReservationTableRequest, wire.KindReservationTable,
	} {
		n.queue = nil
		n.hosts[0].HandleMessage(n.now, 1, wire.NewMessage(kind, 1))
		n.drainHost(0)
		require.Equal(t, []delivery{{from: 0, to: 1, payload: wire.NewMessage(wire.KindChangeNotice, 1)}}, n.queue, "kind %d", kind)
	}
}

func TestReservationsFileCountsInOneConfiguration(t *testing.T) {
	importConfig := func(number uint64, config Config) Config {
		members := &membership.Configuration{Number: number}
		return newScope(members, members).importConfig(config)
	}
	for writerNumber := range uint64(3) {
		disk := &testDisk{}
		require.NoError(t, importConfig(writerNumber, Config{Store: disk}).Store.SaveReservations([]byte{7}))
		for readerNumber := range uint64(3) {
			imported := importConfig(readerNumber, Config{Reservations: disk.reservations, HasStoppedCleanly: true})
			require.Equal(t, readerNumber == writerNumber, len(imported.Reservations) > 0, "writer %d, reader %d", writerNumber, readerNumber)
			require.Equal(t, readerNumber == writerNumber, imported.HasStoppedCleanly, "writer %d, reader %d", writerNumber, readerNumber)
		}
	}
}

// restartHostWithConfig is startHost with a config that editConfig has modified.
func (n *supervisedNetwork) restartHostWithConfig(index int, editConfig func(*Config)) {
	n.startHost(index)
	host := &n.hosts[index]
	config := host.config
	config.Records, config.Reservations = host.disk.records, host.disk.reservations
	editConfig(&config.Config)
	var err error
	host.Supervisor, err = NewSupervisor(n.now, config)
	require.NoError(n.t, err)
}

func TestMarkOfLostVotesOutlastsABoundary(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	n.restartHostWithConfig(1, func(config *Config) { config.IsVouched, config.HasLostVotes = true, true })
	n.runUntil("validator 1 to vote", func() bool { return n.isVotingInNext(1) })
	require.True(t, n.hosts[1].GetStatus().HasLostVotes)
}

func TestLastEpochOfTheRegisterOutlastsABoundary(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	lastEpoch := n.boundary + 8
	n.restartHostWithConfig(1, func(config *Config) {
		config.IsStale, config.MissingVoteEpoch, config.FirstStampNumber = true, lastEpoch, lastEpoch
	})
	n.runUntil("validator 1 to vote", func() bool { return n.isVotingInNext(1) })
	require.GreaterOrEqual(t, n.hosts[1].GetStatus().Checkpoint, lastEpoch)
}

func TestObserverWithAConflictStoresNoCheckpoint(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary + 1)
	n.restartHostWithConfig(2, func(config *Config) { config.Conflict = &Conflict{} })
	storedCount := len(n.hosts[2].disk.bundles)
	n.runUntilCheckpoint(n.boundary + 4)
	require.Equal(t, storedCount, len(n.hosts[2].disk.bundles))
}
