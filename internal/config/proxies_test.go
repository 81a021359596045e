package config

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrustedProxiesArePrefixes(t *testing.T) {
	decoded, err := Decode([]byte("[api]\ntrusted_proxies = ['10.0.0.0/8', '::1/128']"))
	require.NoError(t, err)
	encoded, err := decoded.Encode()
	require.NoError(t, err)
	decoded, err = Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("::1/128")}, decoded.API.TrustedProxies)
	for _, invalid := range []string{"''", "'10.0.0.1'", "'proxy.example'", "7"} {
		_, err := Decode([]byte("[api]\ntrusted_proxies = [" + invalid + "]"))
		require.Error(t, err, invalid)
	}
}
