// SPDX-License-Identifier: GPL-2.0
// eth0: it carries bare IPv4 packets, and stops its queue while the simulated uplink is full.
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

static unsigned int network_mtu = ETH_DATA_LEN;
core_param(mtu, network_mtu, uint, 0);

static void on_packet_due(struct time_travel_event* event) { napi_schedule(&poller); }
static void on_room(struct time_travel_event* event) { netif_wake_queue(device); }

static struct time_travel_event arrival = {.fn = on_packet_due};
static struct time_travel_event end_of_work = {.fn = on_packet_due};
static struct time_travel_event room = {.fn = on_room};

// A packet for which no memory was free. The worker keeps those behind it.
static struct simclock_answer held;

bool simclock_nic_is_full(void) { return held.size != 0; }

struct notes {
  u64 price;
  u64 acts_at;
  bool is_in_train;
  bool is_in_own_network;
};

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

static bool queue_arrival(const struct simclock_answer* packet, gfp_t how) {
  struct sk_buff* buffer = copy_to_buffer(packet->payload, packet->size, how | __GFP_NOWARN);

  if (!buffer) {
    return false;
  }
  *notes_of(buffer) = (struct notes){
      .price = packet->reply.price, .acts_at = packet->reply.acts_at, .is_in_train = packet->reply.is_in_train};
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

static netdev_tx_t transmit(struct sk_buff* buffer, struct net_device* unused) {
  const u64 now = time_travel_now();
  const struct simclock_reply* reply = &simclock_ask(SIMCLOCK_SEND, now, buffer->data, buffer->len)->reply;
  const u64 room_at = reply->time, outcome = reply->kind;

  simclock_owe(reply->price);
  if (room_at > now) {
    netif_stop_queue(device);
    simclock_nic_expect_room(room_at);
  }
  device->stats.tx_packets++;
  device->stats.tx_bytes += buffer->len;
  if (outcome == SIMCLOCK_GO) {
    dev_consume_skb_any(buffer);
  } else {
    notes_of(buffer)->is_in_own_network = outcome == SIMCLOCK_NO_HOST;
    skb_queue_tail(&undeliverable, buffer);
    queue_work(system_highpri_wq, &report);
  }
  return NETDEV_TX_OK;
}

static const struct net_device_ops operations = {.ndo_start_xmit = transmit};

static void describe(struct net_device* blank) {
  blank->netdev_ops = &operations;
  blank->type = ARPHRD_NONE;
  blank->flags = IFF_NOARP | IFF_BROADCAST;
  blank->mtu = blank->max_mtu = network_mtu;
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
