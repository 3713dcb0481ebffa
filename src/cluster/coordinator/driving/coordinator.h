#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/driving/host_desk.h"
#include "cluster/coordinator/planning/plan_source.h"
#include "cluster/coordinator/planning/room_watch.h"
#include "cluster/coordinator/planning/speed_trials.h"
#include "cluster/coordinator/reporting/reporter.h"

namespace simclock::cluster {

// The run's hosts or settings have changed since they were looked up. Nothing was proposed.
class OutdatedSurvey : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Gives the protocol its sockets, disk and clock. All decisions are made on the thread that calls run.
class Coordinator final : private ProtocolIo, private HostLink::Listener {
 public:
  struct Beginning {
    std::vector<Contact> contacts;  // That have answered an inquiry, or say why not.
    std::optional<History> seed;    // As for Leader::found. Without one, the run is resumed.
    std::string adopts;             // The run that the seed is from, if any.
    bool is_new_run = false;
    bool is_by_deputy = false;
    bool is_handed_over = false;           // As for a Resumption.
    std::set<std::string> disputed_steps;  // As for Join.
    HostList hosts;
    std::map<HostId, RackOfAgent> named_racks;
    std::map<HostId, Loan> loans;
    std::optional<History> recalled;                      // As for Leader::resume.
    std::optional<std::pair<Version, Charter>> surveyed;  // As for a Policy.
    std::set<Version> passed_over;                        // Likewise.
    std::optional<Instant> rival_saved_until;             // As for Reporter::note_rival.
  };

  Coordinator(const AddressBook& address_book, const SetupFile& setup, PlanSource& plan_source,
              RecordGatherer& gatherer, Reporter& reporter, const Beginning& beginning);

  // `interrupts` counts the times that the user has asked to stop, and is called often.
  // Throws InputError if nothing could be started, or OutdatedSurvey.
  Summary run(Beginning beginning, const std::function<int()>& interrupts);

 private:
  // Reads the live logs and other files of some of the hosts.
  struct Reader {
    explicit Reader(const AddressBook& address_book) : remote(address_book) {}
    RemoteFiles remote;
    MailboxThread lane;
  };

  // They can go on only if the leader is not in the midst of a call.
  enum class Permits : uint8_t { kWait, kGoOn };

  // Does slow work on another thread, so that progress.jsonl has no gap.
  template <class Work>
  auto while_reporting(Work work, Permits permits = Permits::kWait);
  [[nodiscard]] Join join_of(HostId host, const Beginning& beginning) const;
  bool enlist_unless_interrupted(Beginning& beginning, const std::function<int()>& interrupts);
  void enlist_all(Beginning& beginning, const std::stop_token& stop);
  void connect(Beginning& beginning);
  void loop(const std::function<int()>& interrupts);
  void remove_failed_try();
  void interrupt();
  void watch_guests();
  void stop_if_there();
  void watch_balance(WallTime now);
  void watch_disks(WallTime now);
  [[nodiscard]] PlanSource::Situation situation(const Hosts& members, const CheckpointManifest& from) const {
    return {members, leader_.stocks(), from, leader_.roster().barred()};
  }
  engine::Plan make_plan(const Hosts& members, const CheckpointManifest& from, Permits permits);
  Reader& reader_of(HostId host);
  void pass_on_part(HostId host, const PartWanted& wanted);
  void fail_later(const std::exception& error);

  void send(HostId host, const Order& order) override { send_to_all({host}, order); }
  void send_to_all(const Hosts& hosts, const Order& order) override;
  void drop(HostId host, const std::string& cause, Duration rest) override;
  engine::Plan plan(const Hosts& members, const CheckpointManifest& from) override;
  engine::Plan plan_ahead(const Hosts& members, const CheckpointManifest& from) override;
  double least_fill(const Hosts& members, const CheckpointManifest& from) override;
  size_t hosts_worth_using(const Hosts& members, const CheckpointManifest& from) override;
  bool has_room_to_rehearse(const Hosts& members, const CheckpointManifest& from, const engine::Plan& plan) override {
    return plan_source_.has_room_to_rehearse(situation(members, from), plan);
  }
  bool can_make_room_for_checkpoints(const Hosts& members, const CheckpointManifest& from,
                                     const engine::Plan& present) override;
  void take_back_plan() override;
  void adopt(const Hosts& members, const engine::Plan& plan) override;
  void gather(const Gather& request) override;
  bool folder_holds(const StoredFile& log) override;
  void catch_up(const History& history) override;
  void give_up_spare_copy() override { gatherer_.give_up_spare_copy(); }
  std::optional<LedgerBookmark> bookmark_for(const Ledger& ledger) override { return gatherer_.bookmark_for(ledger); }
  [[nodiscard]] Fingerprints files_read(Instant before) const override { return gatherer_.files_read(before); }
  [[nodiscard]] Fingerprints answers_given() const override { return gatherer_.answers_given(); }
  [[nodiscard]] const Charter& charter() const override { return desk_.charter(); }
  void publish(const Ledger& ledger) override;
  void warn(const std::string& warning) override { reporter_.warn_at_once(warning); }

  std::optional<std::string> refusal_of(HostId host, const Contact& contact, uint64_t disk) override {
    return desk_.refusal_of(host, contact, disk);
  }
  void on_joined(HostId host, const Contact& contact) override;
  void on_rejected(HostId host, const std::string& problem) override;
  void on_notice(HostId host, const Notice& notice) override;
  void on_broken(HostId host, const std::string& cause) override;

  const AddressBook& address_book_;
  const SetupFile& setup_;
  PlanSource& plan_source_;
  RecordGatherer& gatherer_;
  Reporter& reporter_;
  Mailbox mailbox_;
  Leader leader_;
  Balancer balancer_;
  SpeedTrials speed_trials_{address_book_};
  WallTime next_review_;
  RoomWatch room_watch_{plan_source_};
  CheckpointId disks_seen_at_;
  WallTime next_look_at_disks_;
  bool adopts_ = false;
  Hosts asked_to_join_;
  bool has_proposed_ = false;
  std::optional<Ledger> committed_;
  std::shared_ptr<std::atomic<bool>> is_outdated_ = std::make_shared<std::atomic<bool>>();  // Its showing.
  std::unique_ptr<LogSources> log_sources_;
  bool caught_up_ = false;
  std::optional<GuestId> stuck_guest_;
  std::map<GuestId, std::vector<engine::TracedCall>> last_calls_;
  HostDesk desk_{address_book_, setup_, leader_, reporter_, mailbox_, *this};
  std::map<size_t, Reader> readers_;
  std::optional<MailboxThread> publisher_{std::in_place};
};

}  // namespace simclock::cluster
