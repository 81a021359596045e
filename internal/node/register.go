package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/storage"
)

const (
	// registerRequestTimeout allows for the slowest healthy sync, on the etcd leader and then on a follower.
	registerRequestTimeout = 2 * maxSyncDuration
	// registerConnectTimeout also allows for the handshakes and for etcd's password hash.
	registerConnectTimeout = 5 * registerRequestTimeout
	maxPasswordFileBytes   = 4096
)

// openRegister reads the files that settings names, and does not connect.
func openRegister(settings *config.Fencing, identity *Identity) (*fencing.EtcdRegister, error) {
	if !settings.IsEnabled() {
		return nil, errors.New("fencing.endpoints is empty, expected the URLs of an etcd cluster")
	}
	options := fencing.EtcdOptions{
		Endpoints: settings.Endpoints, Username: settings.Username, RequestTimeout: registerRequestTimeout, ConnectTimeout: registerConnectTimeout,
		Key: fmt.Sprintf("%s%s/%x", settings.KeyPrefix, identity.Genesis.NetworkID, keyring.DerivePublicKey(identity.Seed)),
	}
	options.LoadCredentials = func(loaded *fencing.EtcdOptions) error { return loadRegisterCredentials(settings, loaded) }
	if err := options.LoadCredentials(&options); err != nil {
		return nil, err
	}
	return fencing.NewEtcdRegister(options), nil
}

func loadRegisterCredentials(settings *config.Fencing, options *fencing.EtcdOptions) (err error) {
	if settings.PasswordPath != "" {
		password, err := inputfile.ReadText(settings.PasswordPath, maxPasswordFileBytes)
		if err != nil {
			return fmt.Errorf("fencing.password_path: %w", err)
		}
		options.Password = strings.TrimRight(string(password), "\r\n")
	}
	if settings.UsesTLS() {
		options.TLS, err = loadRegisterTLS(settings)
	}
	return err
}

func loadRegisterTLS(settings *config.Fencing) (*tls.Config, error) {
	loaded := &tls.Config{}
	if path := settings.TLSAuthorityPath; path != "" {
		authorities, err := readPEMFile(path)
		if err != nil {
			return nil, fmt.Errorf("fencing.tls_ca_path: %w", err)
		}
		if loaded.RootCAs = x509.NewCertPool(); !loaded.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("fencing.tls_ca_path: %s has no PEM certificate", path)
		}
	}
	if settings.TLSCertificatePath != "" {
		certificate, err := ReadKeyPair(settings.TLSCertificatePath, settings.TLSKeyPath)
		if err != nil {
			return nil, fmt.Errorf("fencing.tls_certificate_path and fencing.tls_key_path: %w", err)
		}
		loaded.Certificates = []tls.Certificate{certificate}
	}
	return loaded, nil
}

// InitializeRegister is ResetRegister for a key and a data directory that have no register.
func InitializeRegister(configuration *config.Config) error {
	directory := configuration.Storage.DataDirectory
	if _, hasMark, err := storage.ReadRegisterMark(directory); err != nil {
		return err
	} else if hasMark {
		return fmt.Errorf("data directory %s already has a fencing register; if etcd has lost it, see 'voltra node register reset --help'", directory)
	}
	return createRegister(configuration, false)
}

// ResetRegister replaces the register of a stopped validator with one that accepts its data directory as it is.
func ResetRegister(configuration *config.Config) error {
	return createRegister(configuration, true)
}

func createRegister(configuration *config.Config, canOverwrite bool) error {
	return storage.ReplaceRegister(configuration.Storage.DataDirectory, func() (string, error) {
		value, registerID := fencing.NewInitialValue()
		return registerID, writeRegisterValue(configuration, value, canOverwrite)
	})
}

// RemoveRegister lets the data directory of a stopped validator start without a register. It deletes the key if configuration names one.
func RemoveRegister(configuration *config.Config) error {
	return storage.ReplaceRegister(configuration.Storage.DataDirectory, func() (string, error) {
		if !configuration.Fencing.IsEnabled() {
			return "", nil
		}
		return "", writeRegisterValue(configuration, "", true)
	})
}

func writeRegisterValue(configuration *config.Config, value string, canOverwrite bool) error {
	// A register needs only the key and the genesis. A newcomer learns of its admission in its first start, which needs the register.
	identity, err := LoadIdentity(configuration)
	if isNewcomer := errors.Is(err, errNotAdmitted) && len(configuration.Transport.JoinURLs) > 0; err != nil && !isNewcomer {
		return err
	}
	register, err := openRegister(&configuration.Fencing, identity)
	if err != nil {
		return err
	}
	defer register.Close()
	guard := fencing.NewGuard(fencing.Config{Register: register, ObserveRequest: func(string, time.Duration, error) {}})
	return guard.ReplaceValue(value, canOverwrite)
}
