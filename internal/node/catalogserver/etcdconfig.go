package catalogserver

import (
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// serverConfig returns the settings that embed.StartEtcd would give its server. That function cannot
// be used, since its server applies entries before a guard is attached. Of etcd's defaults this passes
// on those that are not zero, so compare the two at each new version of etcd.
func serverConfig(c *embed.Config) (_ config.ServerConfig, err error) {
	if err := c.Validate(); err != nil {
		return config.ServerConfig{}, err
	}
	server := config.ServerConfig{
		Name:       c.Name,
		DataDir:    c.Dir,
		ClientURLs: c.AdvertiseClientUrls,
		PeerURLs:   c.AdvertisePeerUrls,
		NewCluster: c.IsNewCluster(),
		Logger:     c.GetLogger(),
		Metrics:    c.Metrics,

		PeerTLSInfo:                c.PeerTLSInfo,
		TickMs:                     c.TickMs,
		ElectionTicks:              c.ElectionTicks(),
		InitialElectionTickAdvance: c.InitialElectionTickAdvance,
		PreVote:                    c.PreVote,
		StrictReconfigCheck:        c.StrictReconfigCheck,
		MaxLearners:                c.MaxLearners,

		SnapshotCount:          c.SnapshotCount,
		SnapshotCatchUpEntries: c.SnapshotCatchUpEntries,
		MaxSnapFiles:           c.MaxSnapFiles,
		MaxWALFiles:            c.MaxWalFiles,
		QuotaBackendBytes:      c.QuotaBackendBytes,
		BackendFreelistType:    bbolt.FreelistMapType,
		AutoCompactionMode:     c.AutoCompactionMode,
		CompactHashCheckTime:   c.CompactHashCheckTime,
		DowngradeCheckTime:     c.DowngradeCheckTime,
		V2Deprecation:          c.V2DeprecationEffective(),
		ServerFeatureGate:      c.ServerFeatureGate,

		MaxTxnOps:                   c.MaxTxnOps,
		MaxRequestBytes:             c.MaxRequestBytes,
		MaxConcurrentStreams:        c.MaxConcurrentStreams,
		WarningApplyDuration:        c.WarningApplyDuration,
		WarningUnaryRequestDuration: c.WarningUnaryRequestDuration,
		AuthToken:                   c.AuthToken,
		BcryptCost:                  c.BcryptCost,
		TokenTTL:                    c.AuthTokenTTL,
		CORS:                        c.CORS,
		HostWhitelist:               c.HostWhitelist,
	}
	// A member that has a log learns the others from that.
	if !wal.Exist(server.WALDir()) {
		server.InitialPeerURLsMap, server.InitialClusterToken, err = c.PeerURLsMapAndToken("etcd")
	}
	return server, err
}
