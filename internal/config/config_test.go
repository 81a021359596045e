package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestMonitoringListenerNeedsItsOwnPort(t *testing.T) {
	for address, isValid := range map[string]bool{"": true, ":7402": true, ":7400": false, "7402": false} {
		if _, err := Decode([]byte("monitoring.listen_address = '" + address + "'")); (err == nil) != isValid {
			t.Errorf("monitoring.listen_address %q: error is %v", address, err)
		}
	}
}

func TestEncodedDefaultsDecodeToDefaults(t *testing.T) {
	encoded, err := GetDefault().Encode()
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range [][]byte{encoded, nil} {
		if decoded, err := Decode(text); err != nil || !reflect.DeepEqual(decoded, GetDefault()) {
			t.Errorf("Decode(%q) = %+v, %v; expected the defaults", text, decoded, err)
		}
	}
}

func TestDecodeNamesTheInvalidKey(t *testing.T) {
	for text, expected := range map[string]string{
		"genesis = 'x'":                                            "line 1: unknown key genesis",
		"\n[api]\nlisten_port = 'x'":                               "line 3: unknown key api.listen_port",
		"[api]\nmax_wait_ms = 'long'":                              "line 2",
		"[api":                                                     "line 1",
		"[api]\nlisten_address = '7400'":                           `api.listen_address is "7400"`,
		"[api]\ntls_certificate_path = 'a.pem'":                    "api.tls_key_path",
		"[api]\nclient_share_percent = 0":                          "api.client_share_percent is 0, expected 1 to 100",
		"[api]\nlisten_address = ':99999'":                         `api.listen_address is ":99999"`,
		"[transport]\nlisten_address = ':7400'":                    "another port than transport.listen_address",
		"[runtime]\npprof_address = '127.0.0.1:7400'":              "another port than api.listen_address",
		"[fencing]\nendpoints = ['etcd:2379']":                     "expected https://host:port",
		"[fencing]\nendpoints = ['https://a:1', 'http://b:1']":     "one scheme for all",
		"[fencing]\nendpoints = ['http://a:1']\ntls_ca_path = 'a'": "expected https, because",
		"[fencing]\nusername = 'a'":                                "fencing.password_path",
		"[log]\nlevel = 'loud'":                                    "log.level",
		"[runtime]\npprof_address = '0.0.0.0:6060'":                "expected a loopback address",
	} {
		if _, err := Decode([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%q) returned %v, expected %q", text, err, expected)
		}
	}
}

// KB1862.
func TestClientMemoryMustFitInTheTotal(t *testing.T) {
	const raisedLimit = "[api]\nmax_client_memory_mib = 2048\n"
	const expected = "api.max_total_client_memory_mib is 1024, expected at least api.max_client_memory_mib, which is 2048"
	if config, err := Decode([]byte(raisedLimit)); err != nil || config.API.MaxTotalClientMemoryMiB != 2048 {
		t.Errorf("without a total, Decode returned the error %v, expected a total of 2048", err)
	}
	if _, err := Decode([]byte(raisedLimit + "max_total_client_memory_mib = 1024")); err == nil || err.Error() != expected {
		t.Errorf("Decode returned %v, expected %q", err, expected)
	}
	for _, line := range []string{"max_total_client_memory_mib = 2048", "client_share_percent = 100"} {
		if _, err := Decode([]byte(raisedLimit + line)); err != nil {
			t.Errorf("with %s, Decode returned %v", line, err)
		}
	}
}

func TestLoadResolvesRelativePaths(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	if err := os.WriteFile(path, []byte("key_path = '/keys/a.key'"), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.KeyPath != "/keys/a.key" || loaded.Storage.DataDirectory != filepath.Join(directory, "data") || loaded.Storage.CacheDirectory != "" {
		t.Errorf("Load returned %+v", loaded)
	}
}

func FuzzDecode(f *testing.F) {
	encoded, _ := GetDefault().Encode()
	f.Add(encoded)
	f.Add([]byte("[api]\nunknown = 1"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if decoded, err := Decode(text); err == nil && decoded.Validate() != nil {
			t.Errorf("Decode(%q) accepted an invalid configuration", text)
		}
	})
}

// KB2442
func TestArchiveCannotShareTheDataDirectory(t *testing.T) {
	directory := t.TempDir()
	for _, archiveDirectory := range []string{"./data/", filepath.Join(directory, "data")} {
		path, content := filepath.Join(directory, "node.toml"), "[storage]\ndata_directory = 'data'\narchive_directory = '"+archiveDirectory+"'\n"
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "storage.archive_directory") {
			t.Errorf("error for archive_directory %q is %v, expected one that names the key", archiveDirectory, err)
		}
	}
}
