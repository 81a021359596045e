package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKeyIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	seed, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Create(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create: error is %v", err)
	}
	if loaded, err := Load(path); loaded != seed || seed == [32]byte{} {
		t.Errorf("seed is %x with error %v, expected %x", loaded, err, seed)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("mode 0640: error is %v", err)
	}
}

func TestOnlyRootCanGrantAKeyToAGroup(t *testing.T) {
	for mode, isAllowedForRoot := range map[fs.FileMode]bool{0o440: true, 0o460: false, 0o444: false, 0o640: false, 0o644: false} {
		if isModeAllowed(mode, true) != isAllowedForRoot || isModeAllowed(mode, false) {
			t.Errorf("mode %04o: expected %t with the owner root, and false with another", mode, isAllowedForRoot)
		}
	}
	path := filepath.Join(t.TempDir(), "key")
	if err := errors.Join(Write(path, [32]byte{1}), os.Chmod(path, 0o440)); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); (err == nil) != (os.Geteuid() == 0) {
		t.Errorf("mode 0440 and owner %d: error is %v", os.Geteuid(), err)
	}
}

func FuzzLoad(f *testing.F) {
	for _, content := range []string{"", prefix + strings.Repeat("ab", 32) + "\r\n", prefix + strings.Repeat("ab", 31), strings.Repeat("ab", 32)} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil && len(content) < len(prefix)+64 || err != nil && strings.Contains(err.Error(), "abab") {
			t.Errorf("content %q: error is %v", content, err)
		}
	})
}
