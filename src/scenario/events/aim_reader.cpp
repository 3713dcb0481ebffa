#include "scenario/events/aim_reader.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/log_uniform.h"
#include "base/syscall_names.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/events/settings_change.h"
#include "scenario/events/transcript.h"
#include "scenario/guests/process_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

void read_calls(const Field& call, Aim& aim) {
  if (!call.is_list() && (call.text() == "any" || call.text() == "disk")) {
    aim.subject = call.text() == "any" ? Aim::Subject::kAnyCall : Aim::Subject::kDiskCall;
    return;
  }
  aim.subject = Aim::Subject::kNamedCall;
  for (const Field& name : call.items()) {
    const std::optional<uint32_t> number = syscall_number(name.text());
    if (!number) {
      name.fail(fmt::format("'{}' is no system call; write disk, any, or names such as [rename, fsync]", name.text()));
    }
    if (std::ranges::count(std::array{SYS_execve, SYS_execveat, SYS_exit, SYS_exit_group, SYS_rt_sigreturn}, *number) >
        0) {
      name.fail(fmt::format("a call counts as it returns, and {} never does", name.text()));
    }
    aim.calls.push_back(*number);
  }
  if (aim.calls.empty()) {
    call.fail("it names no call");
  }
}

// Few things are new, and the rarest come last.
void read_nth(const Field& upon, Random& random, Aim& aim) {
  const auto nth = upon.find("nth");
  const bool is_any = nth && nth->text() == "any";
  aim.only_new = upon.boolean_or("new", is_any && aim.subject != Aim::Subject::kNamedCall && random.chance(0.7));
  if (is_any) {
    aim.nth = !aim.only_new ? draw_log_uniform(random, 1, 1000) : 1 + random.below(aim.is_at_a_call() ? 16 : 8);
  } else if (nth) {
    aim.nth = nth->as([&](std::string_view text) { return draw_integer(text, 1, INT32_MAX, random); });
  }
}

Duration draw_time(const Field& field, Random& random) {
  return field.as([&](std::string_view text) { return draw_duration(text, random); });
}

}  // namespace

Aim read_upon(const Field& event, Random& random, DocumentNode& as_drawn) {
  const Field upon = event.require("upon");
  if (!upon.is_map()) {
    upon.fail("write what the guest watches for, such as {call: disk, nth: any, by: db}");
  }
  upon.allow_keys({"call", "packet", "nth", "new", "by", "within", "delay"});
  Aim aim;
  const Field subject = upon.require_one_of({"call", "packet"});
  if (subject.key() == "call") {
    read_calls(subject, aim);
  } else {
    aim.subject = subject.choice<Aim::Subject>(
        {{"sent", Aim::Subject::kSentPacket}, {"received", Aim::Subject::kReceivedPacket}});
  }
  read_nth(upon, random, aim);
  as_drawn = map_of_nodes("upon", {Transcript::copy_of(subject)});
  if (aim.only_new) {
    as_drawn.children.push_back(literal_node("new", "true"));
  }
  as_drawn.children.push_back(literal_node("nth", std::to_string(aim.nth)));
  if (const auto within = upon.find("within")) {
    aim.within = draw_time(*within, random);
    as_drawn.children.push_back(literal_node("within", format_exactly(aim.within)));
  }
  // Beside a `when` or an `after`, the event's own counts from that.
  const auto of_event = event.find("when") || event.find("after") ? std::nullopt : event.find("delay");
  if (of_event && upon.find("delay")) {
    of_event->fail("its 'upon' has a 'delay' already");
  }
  if (const auto delay = of_event ? of_event : upon.find("delay")) {
    aim.delay = draw_time(*delay, random);
    as_drawn.children.push_back(literal_node("delay", format_exactly(aim.delay)));
  }
  return aim;
}

void read_blow(const Field& event, const Field& action, Random& random, Aim& aim) {
  using Kind = GuestEvent::Kind;
  static const std::map<std::string_view, std::pair<Kind, Kind>> kBlows{
      {"crash", {Kind::kCrash, Kind::kRecover}}, {"kill", {Kind::kKill, Kind::kStart}},
      {"pause", {Kind::kPause, Kind::kResume}},  {"signal", {Kind::kSignal, Kind::kSignal}},
      {"guest", {Kind::kSet, Kind::kUnset}},     {"partition", {Kind::kCutOff, Kind::kRejoin}},
      {"hold", {Kind::kHold, Kind::kHold}}};
  const auto blow = kBlows.find(action.key());
  if (blow == kBlows.end()) {
    action.fail("an 'upon' goes with crash, kill, pause, signal, partition, guest or hold");
  }
  std::tie(aim.blow, aim.undoing) = blow->second;
  if (aim.blow == Kind::kHold) {
    aim.length = draw_time(action, random);
    if (aim.length == 0ns) {
      action.fail("it must be longer than 0");
    }
    if (aim.subject == Aim::Subject::kSentPacket) {
      action.fail("a packet is held where it arrives, so write 'packet: received', by the guest that gets it");
    }
    if (aim.delay > 0ns) {
      action.fail("it holds that very call or packet, so it cannot have a 'delay'");
    }
  } else if (action.is_list() || action.is_map() || action.text() != "self") {
    action.fail("no other guest could hear of it at that instant, so write 'self'; 'when' can reach others");
  }
  if (aim.blow == Kind::kSignal) {
    aim.value = event.require("with").as(parse_signal);
  }
}

void admit_aim(const Aim& aim, Scenario& scenario, GuestId id) {
  if (const Guest& guest = scenario.guests[id]; guest.kind == GuestKind::kVm) {
    throw InputError(fmt::format("{} is of kind: vm, so its calls and packets cannot be watched", guest.name));
  }
  if (aim.blow == GuestEvent::Kind::kSet) {
    if (std::ranges::any_of(scenario.changes[aim.value].keys, [](const std::string& key) {
          return key.starts_with("access.") || key.starts_with("cards.");
        })) {
      throw InputError(
          "a link cannot hear of it at that instant, so it cannot set 'access' or 'cards'; use 'hold' or 'partition'");
    }
    admit_change({.kind = aim.blow, .value = aim.value}, scenario, id, true);
  }
}

}  // namespace simclock::scenario
