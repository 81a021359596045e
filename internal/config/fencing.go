package config

import (
	"net/url"
	"strings"
)

// Fencing configures the fencing register.
type Fencing struct {
	Endpoints          []string `toml:"endpoints" comment:"The members of an etcd cluster on other hosts, such as ['https://etcd-1.example.com:2379']. [] selects no register.\nA register makes disk images and standbys safe. It is off by default because the validator votes only while etcd answers;\nsee 'Fencing register' in docs/operations.md, and journal/fencing-register.md for the cost."`
	KeyPrefix          string   `toml:"key_prefix" comment:"The etcd key is this prefix, the network ID, a slash and the validator's public key."`
	TLSAuthorityPath   string   `toml:"tls_ca_path" comment:"A PEM file with the certificate authorities of https endpoints. Empty selects those of the system."`
	TLSCertificatePath string   `toml:"tls_certificate_path" comment:"PEM files. Set both to present a client certificate."`
	TLSKeyPath         string   `toml:"tls_key_path"`
	Username           string   `toml:"username" comment:"An etcd user, and a file with its password. Set both or neither."`
	PasswordPath       string   `toml:"password_path"`
}

// IsEnabled reports whether the validator has a register.
func (f *Fencing) IsEnabled() bool { return len(f.Endpoints) > 0 }

// UsesTLS reports whether the endpoints have the scheme https.
func (f *Fencing) UsesTLS() bool {
	return f.IsEnabled() && strings.HasPrefix(f.Endpoints[0], "https://")
}

func (f *Fencing) validateKeys(require func(isValid bool, key string, value any, expected string)) {
	scheme := "http://"
	if f.UsesTLS() {
		scheme = "https://"
	}
	for _, endpoint := range f.Endpoints {
		parsed, err := url.Parse(endpoint)
		require(err == nil && isHostPort(parsed.Host) && strings.TrimSuffix(endpoint, "/") == scheme+parsed.Host,
			"fencing.endpoints", endpoint, "https://host:port or http://host:port, with one scheme for all")
	}
	require(!f.IsEnabled() || f.UsesTLS() || f.TLSAuthorityPath+f.TLSCertificatePath == "",
		"fencing.endpoints", strings.Join(f.Endpoints, ", "), "https, because fencing.tls_ca_path or fencing.tls_certificate_path is set")
	require((f.TLSCertificatePath == "") == (f.TLSKeyPath == ""), "fencing.tls_key_path", f.TLSKeyPath, "a path if and only if fencing.tls_certificate_path is set")
	require((f.Username == "") == (f.PasswordPath == ""), "fencing.password_path", f.PasswordPath, "a path if and only if fencing.username is set")
}
