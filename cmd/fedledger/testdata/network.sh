# Hospital INDEX has the namespaces validator-INDEX (10.INDEX.1.2), workstations-INDEX (10.INDEX.2.2) and the router
# firewall-INDEX (10.0.0.INDEX). A bridge in the script's own namespace joins the routers. Routing rules filter the
# packets, so iproute2 is the only tool needed.

create_wide_area_network() {
  mount -t tmpfs tmpfs /run
  ip link add name wide-area up type bridge
}

# attach_machine INDEX ROLE SUBNET
attach_machine() {
  local machine=$2-$1 firewall=firewall-$1 prefix=10.$1.$3
  ip netns add "$machine"
  ip -n "$firewall" link add name "$2" up type veth peer name uplink netns "$machine"
  ip -n "$firewall" address add "$prefix.1/24" dev "$2"
  ip -n "$machine" -batch - <<END
address add $prefix.2/24 dev uplink
link set dev uplink up
link set dev lo up
route add default via $prefix.1
END
}

# create_hospital_network INDEX leaves a firewall that drops every packet.
create_hospital_network() {
  local firewall=firewall-$1 peer
  ip netns add "$firewall"
  ip link add name "port-$1" up master wide-area type veth peer name uplink netns "$firewall"
  ip -n "$firewall" address add "10.0.0.$1/24" dev uplink
  ip -n "$firewall" link set dev uplink up
  attach_machine "$1" validator 1
  attach_machine "$1" workstations 2
  for peer in $(list_peers "$1"); do ip -n "$firewall" route add "10.$peer.0.0/16" via "10.0.0.$peer"; done
  # The reverse path filter would apply the rules to ARP, which has no port.
  ip netns exec "$firewall" sh -c \
    'echo 1 > /proc/sys/net/ipv4/ip_forward; echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter'
  ip -n "$firewall" rule add priority 200 blackhole
}

list_peers() { seq 4 | grep -v -x "$1"; }

# list_addresses INDEX GROUP resolves a cell of the documented table.
list_addresses() {
  case $2 in
    'Own validator') echo "10.$1.1.2" ;;
    'Own workstations') echo "10.$1.2.0/24" ;;
    'Other validators') list_peers "$1" | sed 's/.*/10.&.1.2/' ;;
  esac
}

# allow_traffic INDEX FROM TO PORT admits connections and their replies.
allow_traffic() {
  local client server
  for client in $(list_addresses "$1" "$2"); do
    for server in $(list_addresses "$1" "$3"); do
      echo "rule add priority 100 from $client to $server ipproto 6 dport $4 lookup main"
      echo "rule add priority 100 from $server to $client ipproto 6 sport $4 lookup main"
    done
  done | ip -n "firewall-$1" -batch -
}
