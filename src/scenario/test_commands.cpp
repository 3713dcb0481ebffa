#include "scenario/test_commands.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "scenario/conductor.h"
#include "scenario/guest_paths.h"
#include "scenario/guests/guest_tree.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr const char* kTestsKey = "test_commands";
constexpr const char* kConductorName = "simclock-tests";
constexpr const char* kCheckName = "test-commands";

bool has_tests_folder(const Guest& guest, const Bundle& bundle) {
  if (std::ranges::any_of(guest.mounts, [](const GuestMount& mount) { return is_within(mount.path, kTestsFolder); })) {
    return true;
  }
  if (guest.image.empty()) {
    const auto name = bundled_at(guest, kTestsFolder);
    return name && bundle.has(*name);
  }
  const GuestTree tree(guest, bundle);
  return tree.at(tree.resolve(kTestsFolder)).type == S_IFDIR;
}

std::vector<GuestId> guests_with_tests(const Field& settings, const Bundle& bundle, const GuestList& guest_list) {
  const std::vector<Guest>& guests = guest_list.guests();
  std::vector<GuestId> found;
  for (const Field& item : settings.items_of("in")) {
    for (const GuestId id : item.as([&](const std::string& name) { return guest_list.named(name); })) {
      if (!has_tests_folder(guests[id], bundle)) {
        item.fail(fmt::format("{} has no {} in its image or its mounts", guests[id].name, kTestsFolder));
      }
      std::ranges::count(found, id) == 0 ? found.push_back(id) : void();
    }
  }
  for (GuestId id = 0; !settings.find("in") && id < guests.size(); ++id) {
    has_tests_folder(guests[id], bundle) ? found.push_back(id) : void();
  }
  for (const GuestId id : found) {
    if (guests[id].kind == GuestKind::kVm || guests[id].processes.empty()) {
      settings.fail(fmt::format(
          "{} has test commands in {}, but {}. Name the others under `test_commands.in`, or write `test_commands: "
          "none`",
          guests[id].name, kTestsFolder,
          guests[id].processes.empty() ? "no `run` for them to go with" : "they cannot run in a guest of kind: vm"));
    }
  }
  return found;
}

}  // namespace

TestCommands::TestCommands(const Field& root, const Bundle& bundle, GuestList& guest_list, CueReader& cues,
                           Scenario& scenario)
    : scenario_(scenario),
      unwritten_{.kind = DocumentNode::Kind::kMap, .key = kTestsKey, .origin = root.node().origin},
      conductor_{.kind = DocumentNode::Kind::kMap, .key = kConductorName, .origin = root.node().origin} {
  const std::optional<Field> given = root.find(kTestsKey);
  if (given && !given->is_map() && !given->choice<bool>({{"auto", true}, {"none", false}})) {
    return;
  }
  const Field settings = given && given->is_map() ? *given : Field(unwritten_, root.scope());
  settings.allow_keys({"in", "template", "from", "until", "quiet", "parallel"});
  const std::vector<GuestId> followers = guests_with_tests(settings, bundle, guest_list);
  if (followers.empty() && given) {
    given->fail(fmt::format("no guest has {} in its image or its mounts", kTestsFolder));
  }
  if (followers.empty()) {
    return;
  }
  plan_spells(settings);
  add_conductor(settings, followers, guest_list, cues);
  for (const GuestId id : followers) {
    Guest& guest = scenario.guests[id];
    guest.processes.push_back(
        {.program = path_of_tester(),
         .arguments = {kBundledTester, "follow", guest.name, scenario.guests.back().address.text()},
         .environment = guest.processes.front().environment,
         .expect = {Expectation::Kind::kAny},
         .role = Process::Role::kTest});
    guest_list.count_process(guest.processes.back(), settings);
  }
}

// Two quiet spells divide the time of the faults into three equal parts.
void TestCommands::plan_spells(const Field& settings) {
  constexpr int kParts = 3;
  constexpr int kSharesOfQuiet = 8;
  constexpr Duration kLeastCalm = 1s;
  const auto rounded = [](Duration time) { return time - time % 1ms; };
  Duration from = rounded(scenario_.duration / 5);
  Duration until = rounded(scenario_.duration / 3 * 2);
  settings.read("from", from, parse_duration);
  settings.read("until", until, parse_duration);
  if (from >= until || until + kLeastCalm > scenario_.duration) {
    settings.fail(
        fmt::format("`until` must come after `from`, and at least {} before the end of `duration`; they are {} and {}",
                    format_duration(kLeastCalm), format_exactly(until), format_exactly(from)));
  }
  Duration quiet = rounded((until - from) / kSharesOfQuiet);
  settings.read("quiet", quiet, parse_duration);
  const Duration storm = rounded((until - from - (kParts - 1) * quiet) / kParts);
  if (storm <= 0ns) {
    settings.fail(fmt::format("two quiet spells of {} leave no time for faults between {} and {}",
                              format_exactly(quiet), format_exactly(from), format_exactly(until)));
  }
  for (int part = 0; part < (quiet > 0ns ? kParts : 1); ++part) {
    stormy_.push_back({from + part * (storm + quiet), from + part * (storm + quiet) + storm});
  }
  stormy_.back().until = until;
}

void TestCommands::add_conductor(const Field& settings, const std::vector<GuestId>& followers, GuestList& guest_list,
                                 CueReader& cues) {
  constexpr int64_t kUsuallyParallel = 8;
  constexpr int64_t kMostParallel = 1000;
  std::vector<GuestId> reporters;
  for (GuestId id = 0; id < scenario_.guests.size(); ++id) {
    scenario_.guests[id].reports_assertions = true;
    reporters.push_back(id);
  }
  std::string quiet = "0";
  for (const auto& [from, until] : stormy_) {
    quiet += fmt::format(" {} {}", from.count(), until.count());
  }
  const auto only = settings.find("template");
  const Process conductor{
      .program = path_of_tester(),
      .arguments = {kBundledTester, "conduct", std::to_string(followers.size()),
                    std::to_string(stormy_.front().from.count()), std::to_string(stormy_.back().until.count()),
                    std::to_string(scenario_.duration.count()),
                    std::to_string(settings.integer_or("parallel", kUsuallyParallel, 1, kMostParallel)),
                    only ? only->text() : ""},
      .environment = {"ANTITHESIS_STOP_FAULTS=" + path_of_tester(),
                      fmt::format("{}={} {}", kQuietSpellsVariable, quiet, kForever.count())}};
  guest_list.add(
      {.name = kConductorName,
       .address = guest_list.next_address(),
       .router = scenario_.guests[followers.front()].router,
       .processes = {conductor},
       .events = {{.at = kNever, .kind = GuestEvent::Kind::kRelease, .cued = {cues.await_set_up(reporters)}}},
       .reports_assertions = true},
      Field(conductor_, settings.scope()));
}

// The assertions that no check of the scenario's own judges are judged with the commands.
void add_check_of_test_commands(const Field& root, Scenario& scenario) {
  if (conductor_of(scenario) == nullptr) {
    return;
  }
  std::vector<bool> is_judged(scenario.guests.size());
  for (const Check& check : scenario.checks) {
    if (check.name == kCheckName) {
      root.require("checks")
          .require(kCheckName)
          .fail("the test commands bring a check of this name, so choose another");
    }
    std::ranges::for_each(check.guests, [&](GuestId guest) { is_judged[guest] = true; });
  }
  const auto conductor = static_cast<GuestId>(scenario.guests.size() - 1);
  Check check{.name = kCheckName, .kind = Check::Kind::kAssertions, .from = {conductor}, .is_of_earlier_rule = false};
  for (GuestId guest = 0; guest <= conductor; ++guest) {
    if (!is_judged[guest] || guest == conductor) {
      check.guests.push_back(guest);
    }
  }
  scenario.checks.push_back(std::move(check));
}

}  // namespace simclock::scenario
