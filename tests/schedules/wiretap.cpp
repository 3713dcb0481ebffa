#include "schedules/wiretap.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "schedules/world/world.h"

// The linker sends the product's calls to the functions named __wrap_*. See CMakeLists.txt.
#define TO_WIRE(type) \
  "_ZN8simclock7cluster7to_wireINS0_" type "EEENSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERKT_"
#define ORDER_FROM_WIRE "_ZN8simclock7cluster9from_wireINS0_5OrderEEET_St4spanIKhLm18446744073709551615EE"

namespace simclock::schedules {

using namespace cluster;

std::string real_to_wire(const Order& order) asm("__real_" TO_WIRE("5Order"));
std::string real_to_wire(const Notice& notice) asm("__real_" TO_WIRE("6Notice"));
Order real_from_wire(ByteView bytes) asm("__real_" ORDER_FROM_WIRE);
std::string tapped_to_wire(const Order& order) asm("__wrap_" TO_WIRE("5Order"));
std::string tapped_to_wire(const Notice& notice) asm("__wrap_" TO_WIRE("6Notice"));
Order tapped_from_wire(ByteView bytes) asm("__wrap_" ORDER_FROM_WIRE);

namespace {

Wiretap* tap = nullptr;

double seconds_of(Instant instant) { return in_seconds(instant - kStart); }

std::string details_of(const auto&) { return ""; }
std::string details_of(const Trouble& trouble) { return trouble.reason; }
std::string details_of(const Stall& stall) { return stall.describe(); }
std::string details_of(const Accepted& answer) { return std::to_string(answer.sequence); }
std::string details_of(const Logged& logged) { return fmt::format("{} bytes", logged.log.length); }
std::string details_of(const Merged& answer) { return fmt::format("{}[{}]", answer.volume.name, answer.volume.length); }
std::string details_of(const Start& start) { return fmt::format("from {} s", seconds_of(start.from.at)); }
std::string details_of(const Checkpointed& answer) {
  return fmt::format("{} s, fits {}", seconds_of(answer.at), answer.fits);
}

std::string details_of(const Obtained& answer) {
  return fmt::format("{}, fits {} {}", answer.id, answer.fits, answer.missing.value_or(""));
}

std::string details_of(const Commit& commit) {
  const Ledger& ledger = commit.ledger;
  return fmt::format("{}: shown {} s, saved {} s, checkpoint {} s, members {}", ledger.version.sequence,
                     seconds_of(ledger.shown_until), seconds_of(ledger.saved_until), seconds_of(ledger.checkpoint.at),
                     host_names(ledger.members()));
}

std::string details_of(const Obtain& request) {
  std::string text = fmt::format("{}, purpose {}:", request.id, static_cast<int>(request.purpose));
  for (const Wanted& wanted : request.files) {
    text += fmt::format(" {}[{}]<{}", wanted.file.name, wanted.file.length, fmt::join(wanted.sources, ","));
  }
  return text;
}

std::string describe_message(const auto& message) {
  return std::visit(
      [&](const auto& body) {
        const std::string type = boost::core::demangle(typeid(body).name());
        return fmt::format("{} {} {}", message.epoch.name(), type.substr(type.rfind(':') + 1), details_of(body));
      },
      message.body);
}

}  // namespace

Wiretap::Wiretap() { tap = this; }

std::string tapped_to_wire(const Order& order) {
  world().scheduler.at_once([&] { tap->on_sent(order); });
  return real_to_wire(order);
}

std::string tapped_to_wire(const Notice& notice) {
  if (const Duration delay = tap->delay_of(notice); delay > 0s) {
    world().scheduler.sleep(delay);
  }
  world().scheduler.at_once([&] { tap->on_sent(notice); });
  return real_to_wire(notice);
}

Order tapped_from_wire(ByteView bytes) {
  Order order = real_from_wire(bytes);
  world().scheduler.at_once([&] { tap->on_taken(order); });
  return order;
}

std::string describe(const Order& order) { return describe_message(order); }
std::string describe(const Notice& notice) { return describe_message(notice); }

}  // namespace simclock::schedules
