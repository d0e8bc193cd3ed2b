package transport

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func findProxyOf(t *testing.T, value, target string) (*url.URL, error) {
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"} {
		t.Setenv(name, value)
	}
	t.Setenv("NO_PROXY", "exempt.invalid")
	t.Setenv("no_proxy", "exempt.invalid")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
	if err != nil {
		t.Fatal(err)
	}
	return FindProxy(request)
}

func TestProxyLoginMayHoldAnyCharacter(t *testing.T) {
	for login, expected := range map[string][2]string{
		`CLINIC\service:secret`:        {`CLINIC\service`, "secret"},
		`CLINIC%5Cservice:Winter%2327`: {`CLINIC\service`, "Winter#27"},
		`CLINIC\service:a%2Fb`:         {`CLINIC\service`, "a/b"},
		"service:Winter#27":            {"service", "Winter#27"},
		"service:2027#a":               {"service", "2027#a"},
		"service:2027/a":               {"service", "2027/a"},
		"service:2027?a":               {"service", "2027?a"},
		"service:50%off":               {"service", "50%off"},
		"service:a/%41":                {"service", "a/%41"},
		"service:a://b":                {"service", "a://b"},
		"me@clinic.example:p@ss:w+rd":  {"me@clinic.example", "p@ss:w+rd"},
		`jürgen:[a b]"^|{<`:            {"jürgen", `[a b]"^|{<`},
		"service":                      {"service", ""},
	} {
		for _, value := range []string{"http://" + login + "@proxy:3128/", login + "@proxy:3128\r"} {
			actual, err := findProxyOf(t, value, "https://validator.invalid:7400")
			if err != nil || actual == nil || actual.Host != "proxy:3128" || actual.Scheme != "http" ||
				*actual.User != *url.UserPassword(expected[0], expected[1]) {
				t.Errorf("the proxy of %q is %v, %v, expected proxy:3128 with the login %q",
					value, actual, err, expected)
			}
		}
	}
}

func TestMalformedProxyIsAnErrorWhereItWouldBeUsed(t *testing.T) {
	for _, value := range []string{
		"http://service:secret@", "http://service:secret", "htp://service:secret@proxy:3128", "http://proxy:31 28",
		"http:/proxy:3128", "http//proxy:3128", `"http://service:secret@proxy:3128"`, "http://[::1", "http://",
	} {
		for _, target := range []string{"https://validator.invalid:7400", "http://witness.invalid"} {
			actual, err := findProxyOf(t, value, target)
			if !errors.Is(err, ErrMalformedProxy) || strings.Contains(err.Error(), "secret") {
				t.Errorf("the proxy of %q is %v, %v, expected ErrMalformedProxy without the password",
					value, actual, err)
			}
		}
		for _, target := range []string{"https://exempt.invalid:7400", "https://127.0.0.1:7400"} {
			if actual, err := findProxyOf(t, value, target); actual != nil || err != nil {
				t.Errorf("the proxy of %q for %s is %v, %v, expected none", value, target, actual, err)
			}
		}
	}
}

func FuzzProxyLogin(f *testing.F) {
	f.Add(`CLINIC\service`, "a/b#@%")
	f.Fuzz(func(t *testing.T, user, password string) {
		expected := url.UserPassword(user, password)
		encoded, err := parseProxyURL("http://"+expected.String()+"@proxy:3128", false)
		if err != nil || *encoded.User != *expected {
			t.Errorf("the encoded login %q gives %v, %v", expected, encoded, err)
		}
		raw, err := parseProxyURL("http://"+user+":"+password+"@proxy:3128", false)
		if err != nil || raw.Host != "proxy:3128" {
			t.Errorf("the raw login %q:%q gives %v, %v, expected proxy:3128", user, password, raw, err)
		}
	})
}
