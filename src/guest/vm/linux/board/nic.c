// SPDX-License-Identifier: GPL-2.0
// eth0: it carries bare IPv4 packets, and stops its queue while the simulated uplink is full.
#include <linux/if_arp.h>
#include <linux/ip.h>
#include <linux/netdevice.h>
#include <linux/time-internal.h>
#include <linux/workqueue.h>
#include <net/sch_generic.h>

#include "board.h"

static struct net_device* device;
static struct napi_struct poller;
static struct sk_buff_head arrivals;  // It has no limit, so nothing is lost between the wire and the stack.

static void on_arrival(struct time_travel_event* event) { napi_schedule(&poller); }
static void on_room(struct time_travel_event* event) { netif_wake_queue(device); }

static struct time_travel_event arrival = {.fn = on_arrival};
static struct time_travel_event room = {.fn = on_room};

// A packet for which no memory was free. The worker keeps those behind it.
static struct simclock_answer held;

bool simclock_nic_is_full(void) { return held.size != 0; }

static u64* price_of(struct sk_buff* buffer) { return (u64*)buffer->cb; }

static bool queue_arrival(const struct simclock_answer* packet, gfp_t how) {
  struct sk_buff* buffer = __netdev_alloc_skb(device, packet->size, how | __GFP_NOWARN);

  if (!buffer) {
    return false;
  }
  skb_put_data(buffer, packet->payload, packet->size);
  *price_of(buffer) = packet->reply.price;
  skb_reset_mac_header(buffer);
  buffer->protocol = htons(ETH_P_IP);
  skb_queue_tail(&arrivals, buffer);
  return true;
}

static void find_memory(struct work_struct* work) {
  queue_arrival(&held, GFP_KERNEL | __GFP_NOFAIL);
  held.size = 0;
  simclock_end_grant();
  time_travel_add_event_rel(&arrival, 0);
}

static DECLARE_WORK(search, find_memory);

static void on_shortage(struct time_travel_event* event) { queue_work(system_highpri_wq, &search); }

static struct time_travel_event shortage = {.fn = on_shortage};

void simclock_nic_receive(const struct simclock_answer* packet) {
  if (!queue_arrival(packet, GFP_ATOMIC)) {
    held = *packet;
  }
  time_travel_add_event_rel(simclock_nic_is_full() ? &shortage : &arrival, packet->reply.time - time_travel_now());
}

static int poll_arrivals(struct napi_struct* napi, int budget) {
  struct sk_buff* buffer;
  int done = 0;

  for (; done < budget && (buffer = skb_dequeue(&arrivals)); ++done) {
    device->stats.rx_packets++;
    device->stats.rx_bytes += buffer->len;
    simclock_owe(*price_of(buffer));
    netif_receive_skb(buffer);
  }
  if (done < budget) {
    napi_complete_done(napi, done);
  }
  return done;
}

static void stop_queue_for(u64 ns) {
  netif_stop_queue(device);
  time_travel_add_event_rel(&room, ns);
}

// Time cannot pass inside an interrupt. So an ICMP answer goes back to the queue, once, until the work on its question
// is over.
static bool puts_off(const struct sk_buff* buffer) {
  static bool has_waited;

  has_waited = !has_waited && !in_task() && simclock_interrupts_ns_left() > 0 && buffer->protocol == htons(ETH_P_IP) &&
               ip_hdr(buffer)->protocol == IPPROTO_ICMP &&
               rcu_dereference_bh(netdev_get_tx_queue(device, 0)->qdisc)->enqueue;
  return has_waited;
}

static netdev_tx_t transmit(struct sk_buff* buffer, struct net_device* unused) {
  const u64 now = time_travel_now();
  const struct simclock_reply* reply;
  u64 room_at;

  if (puts_off(buffer)) {
    stop_queue_for(simclock_interrupts_ns_left());
    return NETDEV_TX_BUSY;
  }
  reply = &simclock_ask(SIMCLOCK_SEND, now, buffer->data, buffer->len)->reply;
  room_at = reply->time;
  simclock_owe(reply->price);
  if (room_at > now) {
    stop_queue_for(room_at - now);
  }
  device->stats.tx_packets++;
  device->stats.tx_bytes += buffer->len;
  dev_consume_skb_any(buffer);
  return NETDEV_TX_OK;
}

static const struct net_device_ops operations = {.ndo_start_xmit = transmit};

static void describe(struct net_device* blank) {
  blank->netdev_ops = &operations;
  blank->type = ARPHRD_NONE;
  blank->flags = IFF_NOARP | IFF_BROADCAST;
  blank->mtu = blank->max_mtu = ETH_DATA_LEN;
  blank->min_mtu = ETH_MIN_MTU;
  blank->tx_queue_len = 1000;
}

static int __init add_nic(void) {
  device = alloc_netdev(0, "eth0", NET_NAME_PREDICTABLE, describe);
  if (!device) {
    return -ENOMEM;
  }
  skb_queue_head_init(&arrivals);
  netif_napi_add(device, &poller, poll_arrivals);
  napi_enable(&poller);
  return register_netdev(device);
}
device_initcall(add_nic);
