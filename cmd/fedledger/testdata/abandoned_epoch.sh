# Late is set up with a genesis file of epoch 2, and then returns to the founding one.
init_hospital central central 5
apply_change add-hospital central/request.json
wait_until test -f north/trust.json
fedledger genesis export recent.json --directory north
init_hospital late late 6
install_file() { fedledger genesis install "$1" --directory late --fingerprint "$(fedledger genesis fingerprint "$1")"; }
expect_trust() {
  fedledger genesis export exported.json --directory late
  [ "$(fedledger genesis fingerprint exported.json)" = "$(fedledger genesis fingerprint "$1")" ]
}
install_file recent.json
install_file genesis.json
expect_trust recent.json
rm late/trust.json
expect_failure 'late/genesis.json has epochs that the new file lacks' install_file genesis.json
expect_trust recent.json
rm late/genesis.json
install_file genesis.json
expect_trust genesis.json
