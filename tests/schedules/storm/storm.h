#pragma once

// One run under every fault and every command, all drawn from the seed. They come in bouts, each at any instant. In the
// lull after a bout, the run must do by itself all that is promised of it, and its operator does the rest.

#include "schedules/storm/chronicle.h"

namespace simclock::schedules {

class Storm {
 public:
  enum class Season : uint8_t { kAny, kOfMoves };

  explicit Storm(Season season = Season::kAny);

  // Returns whether the run has completed under its own id, which only a loss beyond the promises may prevent.
  bool blow();

 private:
  // What the operator believes of a host.
  enum class Role : uint8_t {
    kMember,
    kInDoubt,  // A command to add or drain it has not succeeded.
    kDrained,
    kRetired,  // Its agent has exited with 0, and is not started again.
  };
  enum class Verb : uint8_t { kCoordinate, kDetach, kAttach, kStop, kCollect, kAdd, kDrain, kRefused, kFree, kDiscard };
  struct Errand {
    Verb verb;
    Command& command;
    std::optional<HostId> host;
  };
  struct Snapshot {
    HostId host;
    Disk::File files;
    Duration taken_at;
    bool is_one_of_two = false;
  };
  static constexpr size_t kMostHosts = 10;
  using Deed = void (Storm::*)();
  // What a seed dwells on.
  struct Climate {
    std::vector<Deed> deeds;
    std::vector<size_t> host_counts;
    uint64_t least_bouts = 1;
    bool has_large_guests = false;  // Two to a host, so that a move keeps some and copies others ahead.
    // The rest are chances.
    double racks = 0.3;
    double one_guest = 0.4;
    double measured = 0.2;
    double detached = 0.6;
    double at_home = 0.3;
  };

  // storm.cpp: the course of the storm.
  static Climate draw_climate();
  static Climate climate_of_moves();
  void draw_cluster();
  void draw_deeds();
  void bout();
  void await_any_instant();
  void hurry_to_the_end();
  void lull();
  void mend();
  void await_errands();
  void await_departures();
  void keep_going();
  bool await_saving();
  void judge_standstill(const Ledger& ledger);
  void judge_failure(const Summary& summary);
  void make_whole();
  void note_whole();
  bool conclude();

  // storm_faults.cpp
  HostId pick_host();
  void trouble(HostId host);
  bool may_harm(HostId host);
  void strike_host();
  void crash_host();
  void cut_off(const Hosts& side, Duration lasting);
  void cut_hosts();
  void hang_host();
  void kill_workers();
  void strike_rack();
  void split_hosts();
  void black_out();
  void fail_syncs();
  void slow_disk();
  void harm_disk();
  void take_snapshots();
  void roll_back();
  void strike_command();
  void strike_results_disk();
  [[nodiscard]] std::string new_address_for(const Machine& host) const;
  void change_addresses();
  void move_host();
  void destroy_released(HostId host);
  // Whether the run is promised to go on by itself through all the faults since it was last whole.
  [[nodiscard]] bool is_bearable() const;
  void perhaps_try_collecting(double chance);

  // storm_racks.cpp
  void put_in_rack(HostId host, const std::string& rack);
  [[nodiscard]] bool may_change_racks(HostId host) const;
  bool switch_off_until_left_out(HostId host);
  void carry_to_other_rack();
  void replace_in_other_rack();
  void clone_host();

  // storm_age.cpp
  void abandon_host();
  void free_hosts();
  // Null until there is an archive.
  Machine* desk_with_archive();

  // storm_aftermath.cpp
  void outlive_the_run();
  bool make_copies_again();
  void lose_copies();
  void damage_archive();
  void lose_majority();
  void discard();
  // The fewest that any log or final file has.
  [[nodiscard]] size_t count_copies_of_results(const Hosts& among) const;
  [[nodiscard]] Hosts voters_among(Hosts hosts) const;

  // storm_commands.cpp
  void write_cluster_file();
  [[nodiscard]] std::string cluster_file_for(const Hosts& hosts) const;
  Command& give(Verb verb, Machine* desk, Schedule::Body body, std::function<void(const Summary&)> judge,
                std::optional<HostId> host = {});
  Machine* pick_desk();
  Command& coordinate(bool detaches, Machine* desk, const Schedule::Body& body);
  Command& resume_at(Machine* desk);
  // It attaches if the run is left to its hosts, and returns the last command's summary.
  const Summary& resume_to_the_end(Machine* desk);
  void resume();
  void resume_in_vain();
  void interrupt();
  void attach();
  void stop();
  void overtake_stop();
  void collect();
  Command& collect_at(Machine* desk, bool must_succeed);
  void add();
  void add_behind_firewall(HostId host);
  void add_host(HostId host);
  HostId buy_host(HostId like);
  void drain();
  void drain_host(HostId host);
  void replace_hosts();
  void go_on_as_new_run();
  void ask(const HostRequest& request, HostId host, std::function<void(const Summary&)> judge);
  void terminate();
  void on_exit(HostId host, bool with_0);
  [[nodiscard]] Hosts hosts_that_are(Role role) const;
  [[nodiscard]] Hosts hosts_that_are_not(std::optional<Role> role) const;
  [[nodiscard]] std::vector<Command*> running(std::initializer_list<Verb> verbs) const;
  [[nodiscard]] bool is_being_changed(HostId host) const;
  // Whether nothing but one command or signal has befallen the run since it was last whole.
  [[nodiscard]] bool is_undisturbed() const { return disturbances_ <= 1 && !audit_.may_fork; }
  [[nodiscard]] bool is_ending() const;
  [[nodiscard]] bool may_be_halted() const;

  template <class Range>
  static std::ranges::range_value_t<Range> any_of(const Range& range) {
    return *std::next(std::begin(range), world().random.below(std::size(range)));
  }

  Climate climate_;
  Schedule schedule_;
  World& world_ = schedule_.world;
  Random& random_ = schedule_.random;
  Audit& audit_ = schedule_.audit;
  ToyGuests& guests_ = schedule_.guests;
  std::vector<Machine*>& hosts_ = schedule_.hosts;
  Chronicle chronicle_{schedule_};
  std::vector<Deed> deeds_;
  std::set<size_t> orders_seen_;  // By their types' places.

  // What the operator has and knows.
  std::map<HostId, Role> roles_;
  Hosts listed_;              // In its cluster file.
  bool has_a_spare_ = false;  // The last of those.
  uint32_t copies_ = 2;
  double chance_of_a_stated_rack_ = 0;
  bool names_racks_ = true;     // Else it leaves that to the agents.
  Machine* home_ = nullptr;     // Has the first results folder.
  bool stays_at_home_ = false;  // It then never edits its cluster file's hosts, and relies on that folder.
  std::list<Errand> errands_;
  std::map<HostId, const Process*> leaving_;  // Agents that have had SIGTERM.
  std::map<Hosts, Snapshot> snapshots_;       // By the voters of their time, so that brief ones are drawn as often.
  std::set<Machine*> struck_desks_;
  Hosts moved_;  // To another address, while the run went on.
  HostId last_picked_ = 0;
  uint64_t archives_ = 0;                       // How often `free` has succeeded.
  std::map<std::string, std::string> archive_;  // The files of the last such folder, by their paths.

  // Since the run was last whole, with every host a member and every copy made.
  Hosts whole_;
  Hosts troubled_;
  std::optional<HostId> harmed_;
  uint64_t disturbances_ = 0;
  bool may_suspect_any_ = false;
  bool has_rot_ = false;  // It may be noticed at any later time.
  // Since it last went on.
  bool may_be_halted_ = false;
  bool is_mended_ = true;
  bool is_lost_ = false;
  uint64_t halts_ = 0;
  uint64_t term_asked_to_stop_ = 0;  // A `stop` that has been killed may yet take effect.
};

}  // namespace simclock::schedules
