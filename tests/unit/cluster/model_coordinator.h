#pragma once

#include <map>

#include "cluster/protocol/leader.h"
#include "unit/cluster/model_hosts.h"

namespace simclock::cluster::model {

// What every coordinator of one run has shown. It checks each ledger against what really is on the disks.
class Audit {
 public:
  Audit(const Hosts& hosts, bool repeatable) : hosts_(hosts), repeatable_(repeatable) {}

  void on_published(const Ledger& ledger);
  // No two coordinators committed different histories, and nothing was pruned too soon.
  void check_history() const;

  [[nodiscard]] Instant saved_until() const { return saved_until_; }

 private:
  struct Reach {
    Instant records;
    Instant fates;
  };

  [[nodiscard]] size_t copies(const StoredFile& file) const;
  [[nodiscard]] Reach reach_of(const Ledger& ledger) const;

  const Hosts& hosts_;
  bool repeatable_;
  std::map<Version, Ledger> published_;
  Instant saved_until_;
};

struct Network {
  // Each message may be lost, doubled or overtaken. Otherwise a connection keeps its order, as TCP does.
  bool wild = false;
  // What is sent into a cut stays in the sender's kernel, and may arrive after its connection has been given up.
  bool delivers_late = false;
  uint64_t late_orders = 0;
  uint64_t connections = 0;
};

// A real Leader, with modelled connections.
class Coordinator final : private ProtocolIo {
 public:
  Coordinator(Timeline& timeline, Hosts& hosts, Network& network, Audit& audit, const Policy& policy, bool founds);

  void kill();
  // What was on its way is lost.
  void disconnect(HostId host);
  [[nodiscard]] bool alive() const { return alive_ && !leader.verdict(); }

  Leader leader;
  std::set<HostId> unreachable;
  std::set<std::string> warnings;
  bool hopes_for_room = false;  // For checkpoints, under another plan.
  uint32_t moves_for_room = 0;
  Duration time_to_read_logs{};

 private:
  struct Connection {
    uint64_t id = 0;      // 0: there is none.
    uint64_t caller = 0;  // The host's number for it.
    std::vector<Order> unsent;
    WallTime last_order;
    WallTime last_notice;
    WallTime rest_until;
  };

  void tick();
  void dial();
  void carry(HostId host, WallTime& last, const std::function<void()>& deliver);
  void deliver(HostId host, uint64_t connection, uint64_t caller, const Order& order);
  void tell(HostId host, uint64_t connection, const Notice& notice);

  void send(HostId host, const Order& order) override;
  void drop(HostId host, const std::string& cause, Duration rest) override;
  engine::Plan plan(const cluster::Hosts& members, const CheckpointManifest& from) override;
  double least_fill(const cluster::Hosts& members, const CheckpointManifest& from) override {
    return plan(members, from).fill;
  }
  size_t hosts_worth_using(const cluster::Hosts& members, const CheckpointManifest& /*from*/) override {
    return members.size();
  }
  bool has_room_to_rehearse(const cluster::Hosts& /*members*/, const CheckpointManifest& /*from*/,
                            const engine::Plan& /*plan*/) override {
    return true;
  }
  bool can_make_room_for_checkpoints(const cluster::Hosts& /*members*/, const CheckpointManifest& /*from*/,
                                     const engine::Plan& /*present*/) override;
  void take_back_plan() override {}
  void adopt(const cluster::Hosts& /*members*/, const engine::Plan& /*plan*/) override {}
  void gather(const Gather& request) override;
  bool folder_holds(const StoredFile& log) override { return hosts_.has(kResultsFolder, log); }
  void catch_up(const History& history) override;
  std::optional<LedgerBookmark> bookmark_for(const Ledger& /*ledger*/) override { return std::nullopt; }
  [[nodiscard]] Fingerprints files_read(Instant /*before*/) const override { return {}; }
  [[nodiscard]] Fingerprints answers_given() const override { return {}; }
  [[nodiscard]] const Charter& charter() const override {
    static const Charter kNone;
    return kNone;
  }
  void publish(const Ledger& ledger) override { audit_.on_published(ledger); }
  void warn(const std::string& warning) override { warnings.insert(warning); }

  Timeline& timeline_;
  Hosts& hosts_;
  Network& network_;
  Audit& audit_;
  std::vector<Connection> connections_;
  bool alive_ = true;
  bool knows_files_read_;
};

}  // namespace simclock::cluster::model
