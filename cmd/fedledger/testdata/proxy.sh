# Each hospital's host name selects a behavior of the test's proxy. No validator runs.
unset NO_PROXY no_proxy
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}\0\0\0\0' > model.safetensors
for address in own.invalid:7400 port.invalid:7400 {denied,login,down,tls12,inspected}.invalid:443; do
  fedledger hospital init --directory "${address%%.*}" --name "${address%%.*}" --address $address \
    --listen-address "127.0.0.1:$PORT"
done
sed -i.old "s/^dashboard_address = .*/dashboard_address = ''/" own/config.toml

# save_as_powershell FILE converts it to UTF-16 with CRLF, as a redirection in Windows PowerShell does.
save_as_powershell() { sed $'s/$/\r/' "$1" | iconv -f UTF-8 -t UTF-16 > converted && mv converted "$1"; }
save_as_powershell own/config.toml
save_as_powershell own/request.json
fedledger genesis assemble --name proxied --set privacy=exact --model model.safetensors ./*/request.json
save_as_powershell draft.json
options=(--fingerprint "$(fedledger genesis fingerprint draft.json)" --model model.safetensors)
for name in */; do fedledger genesis sign draft.json --directory "$name" "${options[@]}" > "$name/signature.json"; done
save_as_powershell own/signature.json
fedledger genesis combine draft.json ./*/signature.json
save_as_powershell genesis.json
fedledger genesis install genesis.json --directory own "${options[@]}"
save_as_powershell own/genesis.json

# expect_finding DETAIL FIX requires a finding that matches both patterns.
expect_finding() { grep -A 1 -E "$1" doctor.log | grep -E "Fix: .*$2"; }
if fedledger doctor --directory own > doctor.log; then exit 1; fi
expect_finding 'CONNECT port.invalid:7400 with status 403' 'only to port 443.*acl SSL_ports port 7400'
expect_finding 'CONNECT denied.invalid:443 with status 403' 'access rules'
expect_finding 'CONNECT login.invalid:443 with status 407' 'requires a login'
expect_finding 'CONNECT down.invalid:443 with status 503' 'cannot resolve or reach'
expect_finding '"inspected".*issuer is "O=Acme Co"' 'TLS inspection'
expect_finding '"tls12".*does not support TLS 1.3' 'TLS inspection'
if HTTPS_PROXY=http://user:secret@127.0.0.1:$((PORT + 1)) fedledger doctor --directory own > doctor.log; then exit 1; fi
expect_finding '"port"' 'proxy itself is unreachable'
if grep secret doctor.log; then exit 1; fi
