#pragma once

// An experiment with every default, template, group and name resolved. Plain data: it is sent to every host and saved
// with the records. Nothing here depends on the machine that read it, except BundledFile::source.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bandwidth.h"
#include "base/fields.h"
#include "base/packet.h"
#include "base/time.h"
#include "scenario/container.h"
#include "scenario/profile.h"
#include "scenario/waiting.h"

namespace simclock::scenario {

using RouterId = uint32_t;
using LinkId = uint32_t;

// Where a guest sees the bundle, and its own working folder.
inline constexpr const char* kBundleMount = "/scenario";
inline constexpr const char* kWorkingFolder = "/home/guest";
// In the bundle: what guests see as /etc/ld.so.cache, which differs wherever any other package does.
inline constexpr const char* kBundledLoaderCache = ".ld.so.cache";
// In the bundle: the folder of the packed images, each under the name of its contents. Guests do not see it.
inline constexpr const char* kBundledImages = ".images";
// In the bundle: the program that copies a folder from one guest to another.
inline constexpr const char* kBundledCarrier = "simclock-carrier";
// Among a guest's files in the results, a volume is this and its name.
inline constexpr const char* kVolumeFolderPrefix = "simclock-volume.";
// Where the Antithesis SDK is told to write.
inline constexpr const char* kAssertionDevice = "/dev/antithesis";

// A run ends this long after the exit that decides it.
inline constexpr Duration kEndDelay = kNewsDelay;
// News of an exit must cross every worker within kEndDelay, and a window uses up part of that.
inline constexpr Duration kMaxWindow = 50ms;

struct QueueSize {
  uint64_t amount = 512'000;
  bool in_packets = false;  // Otherwise in bytes of IP length.

  auto operator<=>(const QueueSize&) const = default;
  SIMCLOCK_FIELDS(amount, in_packets)
};

// `jitter`, `loss`, `ecn`, `down`, `reorder` and `duplicate` describe the network under study, and have no gain to
// measure. They are off so that a link does only what its scenario says. Set them to model such a link, and `ecn` for
// DCTCP. See journal/decisions/scenario/reading-scenarios.md.
struct LinkSpec {
  Bandwidth bandwidth{10'000'000'000};
  Duration latency = 1us;
  Duration jitter{};
  double loss = 0;
  QueueSize queue;
  std::optional<QueueSize> ecn;
  bool down = false;
  Duration route_penalty{};  // Delays no packet, but counts in choosing routes. It may be negative.
  // Only towards a guest: the chance that a packet is held back for up to `reorder_delay`, and that it comes twice.
  double reorder = 0;
  Duration reorder_delay = 1ms;
  double duplicate = 0;

  [[nodiscard]] Duration route_cost() const { return latency + route_penalty; }
  bool operator==(const LinkSpec&) const = default;
  SIMCLOCK_FIELDS(bandwidth, latency, jitter, loss, queue, ecn, down, SinceFormat(2, route_penalty),
                  SinceFormat(3, reorder), SinceFormat(3, reorder_delay), SinceFormat(3, duplicate))
};

struct Link {
  RouterId a = 0;
  RouterId b = 0;
  uint32_t spec = 0;  // In Network::specs.
  SIMCLOCK_FIELDS(a, b, spec)
};

struct LinkChange {
  Instant at;
  LinkId link = 0;
  uint32_t spec = 0;  // The link's whole state from then on.
  SIMCLOCK_FIELDS(at, link, spec)
};

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  [[nodiscard]] bool has(uint16_t port) const { return first <= port && port <= last; }
  SIMCLOCK_FIELDS(first, last)
};

// Drops the packets between guests on different sides that leave in [from, until): see docs/packets.md.
struct Partition {
  Instant from;
  Instant until = kNever;
  std::vector<std::vector<GuestId>> sides;
  // With this, only what a side sends to the sides after it is lost. That gains an asymmetric fault, which is no gain
  // to measure. It is off because a cut usually works both ways; turn it on to test a failure detector. A `link`
  // event's `one_way` is alike. There is no journal entry.
  bool one_way = false;
  // A pick and its side. The guest that it picks leaves any side that names it.
  std::vector<std::pair<PickId, uint32_t>> picked;
  Cued cued;
  Duration length = kForever;    // If it has a cue. Both its instants are then kNever.
  std::vector<PortRange> ports;  // If there are any, it drops only TCP and UDP packets from or to one of them.
  SIMCLOCK_FIELDS(from, until, sides, one_way, SinceFormat(3, picked), SinceFormat(5, cued), SinceFormat(5, length),
                  SinceFormat(10, ports))
};

// Traffic with no guests at one port. Link n has ports 2n, from a to b, and 2n + 1.
struct BackgroundLoad {
  static constexpr uint32_t kStartsHere = ~uint32_t{0};

  uint32_t port = 0;
  Instant from;
  Instant until = kNever;
  Bandwidth rate;
  uint32_t came_from = kStartsHere;  // The port before.
  // Earlier ports, whose spacing of the packets may still hold, from the nearest to the farthest.
  std::vector<uint32_t> spacers;
  // Releases up to 0.13.0 had one at most, and left `came_from` out if several ports brought the traffic.
  uint32_t spaced_by = kStartsHere;
  SIMCLOCK_FIELDS(port, from, until, rate, SinceFormat(7, came_from), SinceFormat(8, spaced_by),
                  SinceFormat(10, spacers))
};

struct Network {
  std::vector<std::string> routers;
  std::vector<LinkSpec> specs;
  std::vector<Link> links;
  // In time order. Each spec that `cued_links` may give a link is here too, at kNever, for those who need bounds.
  std::vector<LinkChange> changes;
  CuedLinks cued_links;
  std::vector<Partition> partitions;
  Duration reconverge = 50ms;
  // For a spec that stands for a link whose directions differ: the specs from a to b, and back. That spec itself has
  // the lesser latency, the greater bandwidth and the mean route cost, and is down if either is.
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> directions;
  std::vector<BackgroundLoad> background;
  // With this, a TTL of 64 or more stops at 1. That gains paths of any length, and no speed. It is off because real
  // routers drop such packets; turn it on for a path of 64 routers or more. See
  // journal/bugs/network/bug-the-usual-ttl-never-ran-out.md.
  bool long_paths = false;
  uint32_t mtu = kEthernetMtu;
  // No guest acts on a packet sooner than this after its NIC has got it, whatever its CPU and its events. So nothing
  // that a packet causes leaves sooner. See journal/bugs/verdict/bug-answers-left-before-their-work.md.
  Duration receive_delay = 1800ns;
  // By guest: its container's networks, numbered. Empty if those keep no two guests apart.
  std::vector<std::vector<uint32_t>> container_networks;

  // Not even with a `reconverge` of 0 does a router know of a change in the same nanosecond.
  [[nodiscard]] Duration routing_lag() const { return std::max<Duration>(reconverge, 1ns); }
  [[nodiscard]] const LinkSpec& spec_towards(uint32_t spec, uint32_t port) const {
    const auto found = directions.find(spec);
    return specs[found == directions.end() ? spec : port % 2 == 0 ? found->second.first : found->second.second];
  }
  SIMCLOCK_FIELDS(routers, specs, links, changes, partitions, reconverge, SinceFormat(3, directions),
                  SinceFormat(3, background), SinceFormat(5, cued_links), SinceFormat(5, mtu),
                  SinceFormat(5, receive_delay), SinceFormat(10, long_paths), SinceFormat(9, container_networks))
};

struct Expectation {
  // kWarn is kAny with a warning for a failure. kNoFailure is Shadow 2's: to keep running, or to exit with 0.
  enum class Kind : uint8_t { kExitStatus, kSignal, kRunning, kAny, kWarn, kNoFailure };
  Kind kind = Kind::kExitStatus;
  int value = 0;                // The exit status or signal.
  bool excused_by_stop = true;  // Whether to end as told counts as exit status 0, and as running.

  // The run waits for such a process to end.
  [[nodiscard]] bool awaited() const { return kind == Kind::kExitStatus || kind == Kind::kSignal; }
  [[nodiscard]] bool judged() const { return kind != Kind::kAny && kind != Kind::kWarn; }
  SIMCLOCK_FIELDS(kind, value, SinceFormat(2, excused_by_stop))
};

struct Process {
  // One of the guest's `run`, the command of its `ready`, or that of an `exec` event. The last two are the carrier,
  // which runs as root: it fills the guest's mounts before its `run`, or gives folders to other guests after that.
  enum class Role : uint8_t { kRun, kCheck, kExec, kTake, kGive };

  std::string program;                   // An absolute path as the guest sees it.
  std::vector<std::string> arguments;    // From argv[0].
  std::vector<std::string> environment;  // All of it, as NAME=value.
  Instant start;
  std::optional<Instant> stop;
  int stop_signal = 15;
  Expectation expect;
  std::string wrapped_program;  // What messages name, if `program` is only there to start it.
  Role role = Role::kRun;
  Restart restart;
  std::string done;  // A pattern for the line that ends its report, if it has one.

  [[nodiscard]] bool is_carrier() const { return role >= Role::kTake; }
  SIMCLOCK_FIELDS(program, arguments, environment, start, stop, stop_signal, expect, SinceFormat(2, wrapped_program),
                  SinceFormat(5, role), SinceFormat(5, restart), SinceFormat(10, done))
};

struct GuestFile {
  std::string name;     // Relative to the working folder, or absolute.
  std::string bundled;  // A file or folder, relative to the bundle.
  SIMCLOCK_FIELDS(name, bundled)
};

// Something that is laid over a guest's tree.
struct GuestMount {
  // One in memory starts empty at each boot.
  enum class Kind : uint8_t { kWhatIsThere, kBundled, kText, kEmpty, kInMemory, kOfImage, kSecondPlace };
  std::string path;  // Absolute, and through none of the image's links.
  Kind kind = Kind::kWhatIsThere;
  // The file or folder, relative to the bundle; the text; or a path in `image` or in the guest.
  std::string source;
  std::string volume;  // The name under which the results get the folder, if they do.
  bool read_only = false;
  uint64_t size = 0;          // Of one in memory. 0 is half of the guest's memory.
  uint32_t permissions = 0;   // Of a text or a new folder.
  std::string image;          // Relative to the bundle.
  bool is_copy = false;       // Another guest will fill it.
  uint8_t disk = 0;           // If not 0, it is the whole of that disk.
  bool forbids_code = false;  // Linux's noexec, for one in memory.

  [[nodiscard]] bool in_memory() const { return kind == Kind::kInMemory; }
  // Otherwise it keeps what it has when an event brings another image.
  [[nodiscard]] bool follows_image() const { return kind == Kind::kWhatIsThere && volume.empty() && !is_copy; }
  SIMCLOCK_FIELDS(path, kind, source, volume, read_only, size, permissions, SinceFormat(7, image),
                  SinceFormat(8, is_copy), SinceFormat(10, disk), SinceFormat(10, forbids_code))
};

// Whom a guest's programs start as. It is not root by default, because servers such as PostgreSQL refuse to run as
// root, and others skip their checks of permissions.
struct User {
  uint32_t uid = 1000;
  uint32_t gid = 1000;
  std::vector<uint32_t> groups;

  static User root() { return {0, 0}; }
  bool operator==(const User&) const = default;
  SIMCLOCK_FIELDS(uid, gid, groups)
};

struct GuestEvent {
  // kRecover starts what a crash has killed, kRelease ends the wait of an `after`, and kMove, which every guest has,
  // tells of a new address. kRenew gives a guest that is off one of its Guest::renewals.
  enum class Kind : uint8_t {
    kKill,
    kStart,
    kPause,
    kResume,
    kSignal,
    kSet,
    kUnset,
    kCrash,
    kRecover,
    kExec,
    kRelease,
    kCorrupt,
    kMove,
    kRenew,
  };
  Instant at;
  Kind kind = Kind::kKill;
  bool ends_one = false;  // It is the end of one `for`, so other kills or pauses still hold the guest.
  PickId pick = kNoPick;  // If there is one, the event happens only to the guests that it hits.
  // The signal or address; the place in Scenario::changes, Scenario::corruptions, Guest::processes or Guest::renewals;
  // or what a `for` shares with its end.
  uint32_t value = 0;
  Cued cued;
  uint32_t occurrence = kNoOccurrence;  // In Scenario::occurrences. The end of a `for` or an `after` has none.

  [[nodiscard]] bool changes_settings() const { return kind == Kind::kSet || kind == Kind::kUnset; }
  [[nodiscard]] bool is_outage() const { return kind <= Kind::kResume; }
  SIMCLOCK_FIELDS(at, kind, SinceFormat(3, ends_one), SinceFormat(3, pick), SinceFormat(3, value), SinceFormat(5, cued),
                  SinceFormat(7, occurrence))
};

enum class GuestKind : uint8_t { kProcess, kVm };
enum class Congestion : uint8_t { kCubic, kReno, kDctcp };

struct Cpu {
  // Formats 1 and 2 have only the first two.
  enum class Model : uint8_t { kFree, kMeasured, kModelled };
  static constexpr uint32_t kMaxCores = 64;

  // `free` gains speed, 14% on Corvid against translated code. It is off because computing then takes no time, so a
  // busy server is far too quick; use it where only the network matters. `measured` gains this host's real CPU time for
  // work that the model misprices; that gain was not measured. It is off because the digest does not repeat; use it to
  // check the model. See journal/decisions/machine/translating-always.md and
  // journal/decisions/machine/pricing-instructions.md.
  Model model = Model::kModelled;
  uint32_t cores = 1;
  uint32_t speed_thousandths = 1000;
  uint32_t profile = 0;            // In Scenario::profiles.
  uint32_t quota_thousandths = 0;  // So many cores' worth in each period. 0 is no limit.
  Duration period = 100ms;

  [[nodiscard]] Duration budget_for(uint32_t quota) const { return period * quota / 1000; }
  // As a cgroup's file of that name has it.
  [[nodiscard]] std::string as_cpu_max(Duration budget) const {
    return (budget > 0ns ? std::to_string(budget / 1us) : "max") + " " + std::to_string(period / 1us);
  }
  // Whether the guest's timings are the same on every run.
  [[nodiscard]] bool repeats() const { return model != Model::kMeasured; }
  SIMCLOCK_FIELDS(model, SinceFormat(3, cores), SinceFormat(3, speed_thousandths), SinceFormat(3, profile),
                  SinceFormat(10, quota_thousandths), SinceFormat(10, period))
};

// Spells in which a disk does nothing, as an SSD has while it collects garbage. Each time is drawn from its range.
struct DiskStalls {
  Duration least_period{};  // From the start of one to the start of the next.
  Duration most_period{};
  Duration shortest{};
  Duration longest{};  // 0 if it has none.

  bool operator==(const DiskStalls&) const = default;
  SIMCLOCK_FIELDS(least_period, most_period, shortest, longest)
};

struct Disk {
  enum class Crash : uint8_t { kExt4, kTorn };
  enum class FailedSync : uint8_t { kDirty, kClean };

  Duration fsync = 200us;
  Bandwidth bandwidth{8'000'000'000};
  // Unsynced writes older than this survive a kill. That gains Linux's behaviour, which is no gain to measure. It is
  // off so that no result hinges on whether a kill came at 29 s or 31 s. Set it to 30s for a program that relies on
  // write-back, as ZooKeeper does. See journal/decisions/files/power-loss.md.
  Duration writeback = kForever;
  double spread = 0.25;  // The share of `fsync` that is left to chance.
  Duration latency = 80us;
  int64_t iops = 100'000;
  uint64_t size = uint64_t{1} << 40;
  double errors = 0;               // The chance that a request fails.
  bool is_spread_a_fault = false;  // In a run: an event has changed it, so `fault_seed` moves its draws.
  // Torn writes find the stores that lack checksums. They are off because programs that count on ext4's own order, as
  // many do, then fail for no fault that their users meet. Turn them on to test recovery. See
  // journal/decisions/files/disk-faults.md.
  Crash crash = Crash::kExt4;
  // Clean pages gain Linux's behaviour, in which a sync that is tried again succeeds and saves nothing. They are off
  // because the guest must then always keep what it overwrites. Turn them on with `errors`. See the same entry.
  FailedSync failed_sync = FailedSync::kDirty;
  Duration seek{};  // Before each request that does not begin where the last one ended.
  DiskStalls stalls;
  bool are_stalls_a_fault = false;  // As `is_spread_a_fault`.
  // In bytes. With 0, a guest's own disk has what `memory` leaves, and any other disk shares that one's cache.
  uint64_t cache = 0;
  SIMCLOCK_FIELDS(fsync, bandwidth, writeback, SinceFormat(3, spread), SinceFormat(3, latency), SinceFormat(3, iops),
                  SinceFormat(3, size), SinceFormat(3, errors), SinceFormat(5, crash), SinceFormat(5, failed_sync),
                  SinceFormat(10, seek), SinceFormat(10, stalls), SinceFormat(10, cache))
};

// One of a guest's `disks`. They are numbered from 1, since 0 is the guest's own `disk`.
struct NamedDisk {
  std::string name;
  std::string device;   // Its name in /dev and in /sys/block.
  bool is_raw = false;  // Otherwise it holds the folder of one of the guest's mounts.
  Disk settings;
  SIMCLOCK_FIELDS(name, device, is_raw, settings)
};

struct ClockError {
  Duration offset{};
  int64_t drift_ppb = 0;
  SIMCLOCK_FIELDS(offset, drift_ppb)
};

// How a guest's name server answers.
struct NameService {
  Duration latency{};
  double errors = 0;  // The chance that it answers with a failure.
  double loss = 0;    // The chance that it does not answer.
  SIMCLOCK_FIELDS(latency, errors, loss)
};

// What a `set` event can change of a guest.
struct GuestSettings {
  Disk disk;
  LinkSpec downlink;
  LinkSpec uplink;
  ClockError clock;
  uint32_t speed_thousandths = 0;
  NameService dns;
  std::vector<NamedDisk> disks;  // In a SettingsChange, only those that it names.
  uint32_t quota_thousandths = 0;

  [[nodiscard]] const Disk& disk_numbered(size_t number) const {
    return number == 0 ? disk : disks[number - 1].settings;
  }
  SIMCLOCK_FIELDS(disk, downlink, uplink, clock, speed_thousandths, SinceFormat(5, dns), SinceFormat(10, disks),
                  SinceFormat(10, quota_thousandths))
};

struct SettingsChange {
  // Among the keys: its bandwidth holds for packets that are queued already. In runs of 0.4.0 and earlier it did not.
  static constexpr std::string_view kQueuedToo = "access.queued_too";
  // Likewise: its bandwidth leaves an `upload` alone that has been given. In runs of 0.9.0 and earlier it did not.
  static constexpr std::string_view kSparesUpload = "access.spares_upload";
  // The only key of a `router` event's change: `downlink.down` tells whether the guest's router is down.
  static constexpr std::string_view kRouterDown = "access.router_down";

  std::vector<std::string> keys;  // Those of `values` that count, such as disk.errors.
  GuestSettings values;
  std::string text;  // For people.

  [[nodiscard]] bool sets(std::string_view key) const { return std::ranges::find(keys, key) != keys.end(); }
  SIMCLOCK_FIELDS(keys, values, text)
};

// What a `corrupt` event does.
struct Corruption {
  std::string files;  // A shell's wildcard.
  uint32_t bits = 1;
  uint64_t seed = 0;  // From `fault_seed`. All the event's guests share it.
  SIMCLOCK_FIELDS(files, bits, seed)
};

// What an event replaces while a guest is off: its programs, some of its disks, or both.
struct Renewal {
  // The guest's own, each in its place, with other commands. With none, the programs and the image stay as they are.
  std::vector<Process> processes;
  std::string image;
  std::vector<uint32_t> emptied_disks;  // By number.
  std::string text;                     // For people.

  [[nodiscard]] bool has_programs() const { return !processes.empty(); }
  SIMCLOCK_FIELDS(processes, image, emptied_disks, text)
};

// Which programs a guest has: 0 for its first, and otherwise 1 more than the place of the renewal that brought them.
using Version = uint32_t;

// Patterns of the files that are copied into the results folder. With nothing, the smallest are.
using Keep = std::optional<std::vector<std::string>>;

struct Guest {
  std::string name;
  std::string group;    // Its key in the scenario. Empty if the run was saved without it.
  Ipv4Address address;  // Every guest is on one subnet, as far as it can tell.
  RouterId router = 0;
  LinkSpec access{.latency = 10us};
  std::optional<LinkSpec> unequal_uplink;  // If it has an `upload`.
  std::optional<LinkSpec> fastest_access;  // If events change the link: its least latency and most bandwidth.
  std::vector<Process> processes;
  std::string working_folder = kWorkingFolder;
  std::vector<GuestFile> files;
  std::vector<GuestEvent> events;  // In time order; then those with a cue, by cue and delay.
  GuestKind kind = GuestKind::kProcess;
  Cpu cpu;
  Congestion congestion = Congestion::kCubic;
  Disk disk;
  ClockError clock;
  std::optional<uint32_t> host;
  User user;
  bool stored_as_root = false;     // What formats up to 4 have in place of `user`. Nothing sets it now.
  std::string image;               // Relative to the bundle. With none, the guest sees the host's tree.
  std::vector<GuestMount> mounts;  // By path, so each comes before those inside it.
  // Gains a host process for the guest, which guards the others even if the fence fails. It is off because sharing one
  // is 2.0 to 2.5 times as fast, with the same digest. Turn it on to rule out that guests disturb each other. See
  // journal/decisions/machine/one-address-space.md and journal/decisions/machine/fencing-loads.md.
  bool isolate = false;
  // Gains a core file of each of its processes at that instant, with the same digest. It is off because the files are
  // as large as the processes' memory; the cost was not measured. Set it to look into a hang or a wrong state. See
  // journal/decisions/kernel/core-files.md.
  std::optional<Instant> core_at;
  // Shadow's `pcap_enabled` gains a pcap file of its traffic in Shadow's layout. It is off as in Shadow, and makes the
  // whole run's trace `full`; the cost was not measured. Turn it on for scripts that read that file. See
  // journal/decisions/records/trace-encoding.md.
  bool captured = false;
  // For a process guest, 0 is no limit. A limit gains Linux's kills for lack of memory, which is no gain to measure. It
  // is off because no size suits every program. Set it to study a machine that runs short, or to contain a leak. See
  // journal/decisions/machine/counting-pages.md.
  uint64_t memory_bytes = 0;
  std::map<std::string, std::string> sysctl;
  Readiness readiness;
  bool gives_signs = false;                                    // Some Sign is its init's to give.
  std::string hostname;                                        // If it is not `name`.
  std::vector<std::string> aliases;                            // With `hostname` among them.
  std::vector<std::pair<std::string, std::string>> own_names;  // For its /etc/hosts, with their addresses.
  std::vector<Ipv4Address> later_addresses;                    // That events give it.
  NameService dns;
  bool is_drawn_from = false;       // An event with a `when` draws among guests that include it.
  bool reports_assertions = false;  // A check judges them, so it has kAssertionDevice.
  std::optional<Container> container;
  bool is_optional = false;  // Some guest waits for it, but goes on if it fails.
  std::vector<NamedDisk> disks;
  std::vector<Renewal> renewals;
  Keep keep;

  [[nodiscard]] const std::string& image_in(Version version) const {
    return version == 0 ? image : renewals[version - 1].image;
  }
  [[nodiscard]] const std::vector<Process>& processes_in(Version version) const {
    return version == 0 ? processes : renewals[version - 1].processes;
  }
  [[nodiscard]] size_t disk_count() const { return 1 + disks.size(); }
  [[nodiscard]] const Disk& disk_numbered(size_t number) const {
    return number == 0 ? disk : disks[number - 1].settings;
  }
  [[nodiscard]] const LinkSpec& uplink() const { return unequal_uplink ? *unequal_uplink : access; }
  [[nodiscard]] const std::string& host_name() const { return hostname.empty() ? name : hostname; }
  [[nodiscard]] ScopedNames scoped_names() const { return container ? container->names : ScopedNames{}; }
  [[nodiscard]] GuestSettings first_settings() const {
    return {disk, access, uplink(), clock, cpu.speed_thousandths, dns, disks, cpu.quota_thousandths};
  }
  void set_upload_bandwidth(Bandwidth upload) {
    unequal_uplink = access;
    unequal_uplink->bandwidth = upload;
  }
  SIMCLOCK_FIELDS(name, address, router, access, unequal_uplink, processes, SinceFormat(2, working_folder), files,
                  events, kind, cpu, congestion, disk, clock, host, stored_as_root, isolate, SinceFormat(2, captured),
                  memory_bytes, sysctl, SinceFormat(3, fastest_access), SinceFormat(3, core_at), SinceFormat(4, group),
                  SinceFormat(5, user), SinceFormat(5, image), SinceFormat(5, mounts), SinceFormat(5, readiness),
                  SinceFormat(5, gives_signs), SinceFormat(5, hostname), SinceFormat(5, aliases),
                  SinceFormat(5, own_names), SinceFormat(5, later_addresses), SinceFormat(5, dns),
                  SinceFormat(6, is_drawn_from), SinceFormat(6, reports_assertions), SinceFormat(7, container),
                  SinceFormat(7, is_optional), SinceFormat(10, disks), SinceFormat(10, renewals), SinceFormat(11, keep))
};

// One file that is sent to the hosts. A folder is listed too, before what it holds.
struct BundledFile {
  std::string source;  // On the coordinator's machine.
  std::string name;    // Relative to the bundle.
  SIMCLOCK_FIELDS(source, name)
};

// A figure that is taken from guests' output.
struct Metric {
  enum class Reduction : uint8_t { kLast, kFirst, kMin, kMax, kSum, kMean, kMedian, kP90, kP99, kCount };
  std::string name;
  std::string pattern;  // Its first group is the number.
  Reduction reduction = Reduction::kLast;
  bool from_all = true;
  std::vector<GuestId> from;
  SIMCLOCK_FIELDS(name, pattern, reduction, from_all, from)
};

// A condition that a run's results must meet.
struct Check {
  enum class Kind : uint8_t { kMetric, kCommand, kAssertions };
  std::string name;
  Kind kind = Kind::kMetric;
  std::string metric;
  std::string at_least;  // As written, so that no digit is lost. Empty for no bound.
  std::string at_most;
  std::vector<std::string> command;  // It runs on the coordinator's machine, in `folder`.
  std::string folder;
  Duration timeout = 10min;        // In wall time.
  std::vector<GuestId> guests;     // Whose assertions it judges.
  std::vector<GuestId> from;       // Whose reports it rests on, if it says so itself.
  bool is_of_earlier_rule = true;  // Releases up to 0.13.0 guessed who reports. Reading a scenario clears it.
  SIMCLOCK_FIELDS(name, kind, metric, at_least, at_most, command, folder, timeout, guests, SinceFormat(10, from),
                  SinceFormat(10, is_of_earlier_rule))
};

// What `profile` asks of a replay: one guest's stacks over a span. No scenario file can ask for it.
struct Sampling {
  GuestId guest = 0;
  Instant from;
  Instant until;
  bool off_cpu = false;
  SIMCLOCK_FIELDS(guest, from, until, off_cpu)
};

enum class TraceLevel : uint8_t { kOff, kHeaders, kFull };

struct Scenario {
  Duration duration{};
  uint64_t seed = 1;
  uint64_t fault_seed = 1;  // For faults that strike by chance. The events have been drawn already.
  // A window gains speed: on 40 hosts, corvid-wan took 7% less time with 100 µs, and 43% less with 1 ms. It is off
  // because packets are then late: 1 ms added 1.4 ms to a round trip. Set it for a run that waits on its hosts and can
  // bear that error. See journal/decisions/engine/slice-sizing.md.
  Duration window{};
  // `full` gains payloads and grants. It is off because it stores every byte that is sent, where headers take about 8
  // bytes a packet; its cost was not measured. Turn it on to read a protocol in a pcap file, or to audit the grants.
  // See journal/decisions/records/trace-encoding.md.
  TraceLevel trace = TraceLevel::kHeaders;
  int64_t epoch_seconds = 1'893'456'000;  // CLOCK_REALTIME at the start: 2030-01-01T00:00:00Z.
  bool rewrite_calls = true;              // Nothing reads it. Saved scenarios hold it.
  bool ends_early = true;                 // Off, the run goes on to `duration` after the awaited processes have ended.
  std::string shadow_folder;              // For a Shadow file, its data directory; otherwise empty.
  std::optional<Sampling> sampling;
  Network network;
  std::vector<Guest> guests;
  std::vector<BundledFile> bundle;
  std::vector<std::string> warnings;
  std::vector<Profile> profiles{Profile{}};  // The built-in one comes first.
  std::vector<Metric> metrics;
  std::vector<Check> checks;
  bool is_of_study = false;  // So it need not itself reach every assertion.
  std::string study_mark;    // Which study has made it, and as which of its runs.
  // Other runs will go on from its state, with other events. So every guest keeps what a kill needs.
  bool may_branch = false;
  std::string as_drawn;  // YAML that gives the same run, with no flags and no event left to chance.
  std::vector<Watch> watches;
  std::vector<Pick> picks;
  std::vector<SettingsChange> changes;
  std::vector<Sign> signs;
  std::vector<Cue> cues;
  std::vector<Corruption> corruptions;
  std::vector<Occurrence> occurrences;
  SIMCLOCK_FIELDS(duration, seed, window, trace, epoch_seconds, rewrite_calls, ends_early, shadow_folder, network,
                  guests, bundle, warnings, SinceFormat(3, profiles), SinceFormat(3, metrics), SinceFormat(3, watches),
                  SinceFormat(3, picks), SinceFormat(3, changes), SinceFormat(5, signs), SinceFormat(5, cues),
                  SinceFormat(5, corruptions), SinceFormat(5, fault_seed), SinceFormat(6, sampling),
                  SinceFormat(6, checks), SinceFormat(6, is_of_study), SinceFormat(6, may_branch),
                  SinceFormat(6, as_drawn), SinceFormat(7, occurrences), SinceFormat(10, study_mark))
};

}  // namespace simclock::scenario
