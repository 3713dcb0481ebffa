#include "start_up.h"

#include <algorithm>

namespace corvid {
namespace {

constexpr std::string_view kWaitForAll = "*3\r\n$4\r\nWAIT\r\n$1\r\n2\r\n$1\r\n0\r\n";
// Sent before waiting for the replies, so that loading never fills a router's queue.
constexpr size_t kBatchBytes = 32'000;

// Of a group's keys, those that are `part` modulo `parts`.
struct Share {
  uint32_t group;
  uint32_t part;
  uint32_t parts;
};

// Clients load the groups whose numbers match their own, which are near them, over one connection each.
std::vector<Share> shares_of(const Options& options) {
  const uint64_t total = std::max(options.groups, options.clients);
  const auto first_share = [&](uint64_t owner, uint64_t owners) { return (owner * total + owners - 1) / owners; };
  std::vector<Share> shares;
  const uint64_t end = first_share(options.client + 1, options.clients);
  for (uint64_t share = first_share(options.client, options.clients); share < end; ++share) {
    const auto group = static_cast<uint32_t>(share * options.groups / total);
    const uint64_t first = first_share(group, options.groups);
    shares.push_back({group, static_cast<uint32_t>(share - first),
                      static_cast<uint32_t>(first_share(group + 1, options.groups) - first)});
  }
  return shares;
}

void wait_for_replicas(Servers& servers, ServerId primary, Time deadline, const char* what) {
  servers.expect(primary, Reply::kAllReplicas, {});
  servers.send(primary, kWaitForAll);
  servers.drain(deadline, what);
}

uint32_t load_share(const Options& options, Share share, Values& values, Servers& servers, Time deadline) {
  const ServerId primary = share.group * kMembers;
  servers.connect({primary}, deadline);
  wait_for_replicas(servers, primary, deadline, "replication to come up before --start");
  uint32_t stored = 0;
  std::string batch;
  for (uint64_t key = share.part; key < options.keys; key += share.parts) {
    if (group_of(key, options.groups) == share.group) {
      values.append_set(batch, key);
      servers.expect(primary, Reply::kStored, {}, key);
      ++stored;
    }
    if (batch.size() >= kBatchBytes || (key + share.parts >= options.keys && !batch.empty())) {
      servers.send(primary, batch);
      servers.drain(deadline, "the keys to load before --start");
      batch.clear();
    }
  }
  wait_for_replicas(servers, primary, deadline, "the keys to be replicated before --start");
  return stored;
}

// Each client begins with its own neighbourhood, so that they do not all call the same server at once.
std::vector<ServerId> servers_used(const Options& options, uint32_t first_group) {
  std::vector<ServerId> used;
  for (uint32_t i = 0; i < options.groups; ++i) {
    const uint32_t group = (first_group + i) % options.groups;
    used.push_back(group * kMembers);
    if (reader_of(group, options) != used.back()) {
      used.push_back(reader_of(group, options));
    }
  }
  return used;
}

}  // namespace

uint32_t start_up(const Options& options, Values& values, Servers& servers, Time deadline) {
  const std::vector<Share> shares = shares_of(options);
  uint32_t stored = 0;
  for (const Share share : shares) {
    stored += load_share(options, share, values, servers, deadline);
  }
  servers.connect(servers_used(options, shares.front().group), deadline);
  return stored;
}

}  // namespace corvid
