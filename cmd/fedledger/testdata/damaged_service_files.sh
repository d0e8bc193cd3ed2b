# The fix that doctor prints brings back a validator with each kind of damaged file.
apply_change pause
fedledger validator backup north.zip --plaintext --directory north
for name in genesis.json keys/identity.key keys/share-000001.key; do
  stop_process north
  truncate -s 60 north/$name
  expect_failure 'Move a damaged file away' fedledger doctor --directory north
  mv north/$name damaged
  case $name in
    genesis.json) fedledger genesis install genesis.json --directory north --fingerprint $fingerprint ;;
    keys/identity.key) fedledger validator restore north.zip --directory restored && cp restored/$name north/keys ;;
  esac
  start_validator north
  wait_until_ready north
done
