// SPDX-License-Identifier: GPL-2.0
// What a packet costs the core, by the rules of a process guest's PacketPrices.
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/skbuff.h>

#include "board.h"

#define BARE_ACKNOWLEDGEMENT_BYTES 52

static u64 unanswered_segments;  // Of trains, in either direction.

bool simclock_is_in_train(u8 protocol, size_t size) {
  return simclock_prices.cycle != 0 && protocol == IPPROTO_TCP &&
         (size == simclock_mtu || (size <= BARE_ACKNOWLEDGEMENT_BYTES && unanswered_segments > 0));
}

u64 simclock_price_packet(u64 plain, u8 protocol, size_t size) {
  const u64 offloaded = simclock_prices.packet_offloaded, segments = simclock_prices.segments_in_a_train;
  const bool is_full = size == simclock_mtu;

  if (!simclock_is_in_train(protocol, size)) {
    return plain + offloaded * (size / ETH_DATA_LEN);
  }
  unanswered_segments = is_full ? min(unanswered_segments + 1, segments) : unanswered_segments - 1;
  return plain * simclock_mtu / (segments * ETH_DATA_LEN) + offloaded * (is_full ? simclock_mtu : 0) / ETH_DATA_LEN;
}

void simclock_owe_for_looped(const struct sk_buff* packet) {
  const size_t place =
      packet->protocol == htons(ETH_P_IPV6) ? offsetof(struct ipv6hdr, nexthdr) : offsetof(struct iphdr, protocol);
  u8 protocol = 0;
  u64 sending;

  skb_copy_bits(packet, place, &protocol, sizeof(protocol));
  sending = simclock_price_packet(simclock_prices.packet_sent, protocol, packet->len);
  simclock_owe(sending + simclock_price_packet(simclock_prices.packet_received, protocol, packet->len));
}
