// SPDX-License-Identifier: GPL-2.0
// eth0. It carries bare IPv4 packets, and stops its queue while the simulated uplink is full.
#include <linux/hash.h>
#include <linux/if_arp.h>
#include <linux/moduleparam.h>
#include <linux/netdevice.h>
#include <linux/time-internal.h>
#include <linux/workqueue.h>
#include <net/icmp.h>

#include "board.h"

static struct net_device* device;
static struct napi_struct poller;
// They have no limit, so nothing is lost between the wire and the stack.
static struct sk_buff_head arrivals;
static struct sk_buff_head in_work;  // The stack gets each of these when its time comes.

unsigned int simclock_mtu = ETH_DATA_LEN;
core_param(mtu, simclock_mtu, uint, 0);

static void on_packet_due(struct time_travel_event* event) { napi_schedule(&poller); }
static void on_room(struct time_travel_event* event) { netif_wake_queue(device); }

static struct time_travel_event arrival = {.fn = on_packet_due};
static struct time_travel_event end_of_work = {.fn = on_packet_due};
static struct time_travel_event room = {.fn = on_room};

struct notes {
  u64 price;
  u64 acts_at;
  bool is_in_train;
  bool is_in_own_network;
};

// A packet for which no memory was free. The worker keeps those behind it.
static struct {
  struct notes notes;
  size_t size;
  u8 bytes[SIMCLOCK_MAX_PAYLOAD];
} held;

bool simclock_nic_is_full(void) { return held.size != 0; }

static u8 protocol_of(const u8* packet, size_t size) {
  return size < sizeof(struct iphdr) ? 0 : ((const struct iphdr*)packet)->protocol;
}

static struct notes* notes_of(struct sk_buff* buffer) { return (struct notes*)buffer->cb; }

// As in real drivers, the rest of a jumbo frame lies in single pages, which are found however fragmented memory is.
static struct sk_buff* copy_to_buffer(const u8* bytes, size_t size, gfp_t how) {
  const size_t head = min_t(size_t, size, ETH_DATA_LEN);
  struct sk_buff* buffer = __netdev_alloc_skb(device, head, how);

  if (!buffer) {
    return NULL;
  }
  skb_put_data(buffer, bytes, head);
  while (buffer->len < size) {
    const size_t part = min_t(size_t, size - buffer->len, PAGE_SIZE);
    struct page* page = alloc_page(how);

    if (!page) {
      dev_kfree_skb_any(buffer);
      return NULL;
    }
    memcpy(page_address(page), bytes + buffer->len, part);
    skb_add_rx_frag(buffer, skb_shinfo(buffer)->nr_frags, page, 0, part, PAGE_SIZE);
  }
  return buffer;
}

static bool queue_arrival(const u8* bytes, size_t size, const struct notes* notes, gfp_t how) {
  struct sk_buff* buffer = copy_to_buffer(bytes, size, how | __GFP_NOWARN);

  if (!buffer) {
    return false;
  }
  *notes_of(buffer) = *notes;
  skb_reset_mac_header(buffer);
  buffer->protocol = htons(ETH_P_IP);
  skb_queue_tail(&arrivals, buffer);
  return true;
}

static void find_memory(struct work_struct* work) {
  queue_arrival(held.bytes, held.size, &held.notes, GFP_KERNEL | __GFP_NOFAIL);
  held.size = 0;
  simclock_end_grant();
  time_travel_add_event_rel(&arrival, 0);
}

static DECLARE_WORK(search, find_memory);

static void on_shortage(struct time_travel_event* event) { queue_work(system_highpri_wq, &search); }

static struct time_travel_event shortage = {.fn = on_shortage};

void simclock_nic_receive(const struct simclock_arrival* packet, u64 at) {
  const u8* bytes = (const u8*)(packet + 1);
  const u8 protocol = protocol_of(bytes, packet->size);
  struct notes notes = {.acts_at = packet->acts_at, .is_in_train = simclock_is_in_train(protocol, packet->size)};

  notes.price = simclock_price_packet(simclock_prices.packet_received, protocol, packet->size);
  if (!queue_arrival(bytes, packet->size, &notes, GFP_ATOMIC)) {
    held.notes = notes;
    held.size = packet->size;
    memcpy(held.bytes, bytes, packet->size);
  }
  time_travel_add_event_rel(simclock_nic_is_full() ? &shortage : &arrival, at - time_travel_now());
}

// Time cannot pass inside an interrupt. So the core is charged first, and the stack gets the packet once that is over.
static void begin_work_on_arrivals(void) {
  struct sk_buff* buffer;

  while ((buffer = skb_dequeue(&arrivals))) {
    struct notes* notes = notes_of(buffer);

    device->stats.rx_packets++;
    device->stats.rx_bytes += buffer->len;
    __net_timestamp(buffer);
    if (!notes->is_in_train) {
      simclock_owe(notes->price);
      notes->acts_at = max(notes->acts_at, time_travel_now() + simclock_interrupts_ns_left());
    }
    skb_queue_tail(&in_work, buffer);
  }
}

static int poll_arrivals(struct napi_struct* napi, int budget) {
  struct sk_buff* next;
  int done = 0;

  begin_work_on_arrivals();
  for (; done < budget && (next = skb_peek(&in_work)); ++done) {
    if (notes_of(next)->acts_at > time_travel_now()) {
      time_travel_add_event_rel(&end_of_work, notes_of(next)->acts_at - time_travel_now());
      break;
    }
    if (notes_of(next)->is_in_train) {
      simclock_owe(notes_of(next)->price);
    } else {
      simclock_keep_core_awake();
    }
    netif_receive_skb(skb_dequeue(&in_work));
  }
  if (done < budget) {
    napi_complete_done(napi, done);
  }
  return done;
}

static struct sk_buff_head undeliverable;

// As when nobody answers ARP. A socket would ignore that while it is still sending.
static void report_undeliverable(struct work_struct* work) {
  struct sk_buff* buffer;

  while ((buffer = skb_dequeue(&undeliverable))) {
    const int code = notes_of(buffer)->is_in_own_network ? ICMP_HOST_UNREACH : ICMP_NET_UNREACH;

    memset(buffer->cb, 0, sizeof(buffer->cb));
    icmp_send(buffer, ICMP_DEST_UNREACH, code, 0);
    kfree_skb(buffer);
  }
}

static DECLARE_WORK(report, report_undeliverable);

void simclock_nic_expect_room(u64 at) {
  time_travel_del_event(&room);
  time_travel_add_event_rel(&room, at - time_travel_now());
}

// When the uplink will have room for another, once it has taken this packet. 0 if only the worker can tell.
static u64 add_to_uplink(size_t size) {
  struct simclock_uplink* uplink = &simclock_link->uplink;
  u64 room_at = time_travel_now();
  s64 spare;

  for (; uplink->passed < uplink->count && uplink->starts[uplink->passed].at <= room_at; ++uplink->passed) {
    uplink->spare_room += uplink->starts[uplink->passed].room;
  }
  spare = uplink->spare_room -= uplink->is_in_packets ? 1 : size;
  for (u32 next = uplink->passed; spare < 0 && next < uplink->count; ++next) {
    spare += uplink->starts[next].room;
    room_at = uplink->starts[next].at;
  }
  return spare < 0 ? 0 : room_at;
}

// 0 unless the packet is plainly one that the uplink takes.
static __be32 destination_of(const struct sk_buff* buffer) {
  const struct iphdr* header = (const void*)buffer->data;
  const bool is_plain = buffer->len >= sizeof(*header) && header->version == IPVERSION &&
                        header->ihl * sizeof(u32) == sizeof(*header) && ntohs(header->tot_len) == buffer->len;

  return is_plain ? header->daddr : 0;
}

// Returns the worker's kind of reply, though most packets need none.
static u64 hand_over(const struct sk_buff* buffer) {
  static __be32 known_hosts[1024][2] __simclock_host;  // By their hash, with the later one first.
  const __be32 to = destination_of(buffer);
  __be32* hosts = known_hosts[hash_32(ntohl(to), ilog2(ARRAY_SIZE(known_hosts)))];
  const bool is_known = to != 0 && (hosts[0] == to || hosts[1] == to);
  u64 room_at = is_known ? add_to_uplink(buffer->len) : 0, outcome = SIMCLOCK_KNOWN_HOST;

  if (room_at != 0) {
    simclock_tell(SIMCLOCK_SENT, room_at, buffer->data, buffer->len);
  } else {
    const struct simclock_reply* reply = &simclock_ask(SIMCLOCK_SEND, 0, buffer->data, buffer->len)->reply;

    room_at = reply->time;
    outcome = reply->kind;
  }
  if (outcome == SIMCLOCK_KNOWN_HOST && to != 0 && !is_known) {
    hosts[1] = hosts[0];
    hosts[0] = to;
  }
  if (room_at > time_travel_now()) {
    netif_stop_queue(device);
    simclock_nic_expect_room(room_at);
  }
  return outcome;
}

static netdev_tx_t transmit(struct sk_buff* buffer, struct net_device* unused) {
  const u64 outcome = hand_over(buffer);

  simclock_owe(simclock_price_packet(simclock_prices.packet_sent, protocol_of(buffer->data, buffer->len), buffer->len));
  device->stats.tx_packets++;
  device->stats.tx_bytes += buffer->len;
  if (outcome == SIMCLOCK_NO_HOST || outcome == SIMCLOCK_NO_NETWORK) {
    notes_of(buffer)->is_in_own_network = outcome == SIMCLOCK_NO_HOST;
    skb_queue_tail(&undeliverable, buffer);
    queue_work(system_highpri_wq, &report);
  } else {
    dev_consume_skb_any(buffer);
  }
  return NETDEV_TX_OK;
}

static const struct net_device_ops operations = {.ndo_start_xmit = transmit};

static void describe(struct net_device* blank) {
  blank->netdev_ops = &operations;
  blank->type = ARPHRD_NONE;
  blank->flags = IFF_NOARP | IFF_BROADCAST;
  blank->mtu = blank->max_mtu = simclock_mtu;
  blank->min_mtu = ETH_MIN_MTU;
  blank->tx_queue_len = 1000;
  netif_keep_dst(blank);
}

static int __init add_nic(void) {
  device = alloc_netdev(0, "eth0", NET_NAME_PREDICTABLE, describe);
  if (!device) {
    return -ENOMEM;
  }
  skb_queue_head_init(&arrivals);
  skb_queue_head_init(&in_work);
  skb_queue_head_init(&undeliverable);
  netif_napi_add(device, &poller, poll_arrivals);
  napi_enable(&poller);
  return register_netdev(device);
}
device_initcall(add_nic);
