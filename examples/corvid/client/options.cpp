#include "options.h"

#include <algorithm>

#include "common/flags.h"
#include "values.h"

namespace corvid {
namespace {

std::vector<Flag> flags_for(Options& options) {
  const auto burst = [&](std::string_view text) { return number(options.bursts.emplace_back(), 0)(text); };
  return {
      {"primary", "HOST:PORT of a group's primary, with % for the group's number", address(options.members[0])},
      {"second", "the same, for its first replica", address(options.members[1])},
      {"third", "the same, for its second replica", address(options.members[2])},
      {"groups", "how many groups there are (200)", number(options.groups, 1, 1e6)},
      {"first-group", "the number of the first (0)", number(options.first_group, 0)},
      {"client", "this client's number, from 0", number(options.client, 0, 1e6 - 1)},
      {"clients", "how many clients share the loading (1)", number(options.clients, 1, 1e6)},
      {"keys", "how many keys there are (1000000)", number(options.keys, 1)},
      {"value-size", "bytes in a value (256)", number(options.value_size, Values::kLabelBytes, 1e8)},
      {"seed", "for arrivals and keys (1)", number(options.seed, 0, UINT32_MAX)},
      {"skew", "the Zipf exponent; 0 is uniform (0.99)", number(options.skew, 0, 10)},
      {"rate", "requests a second (1000)", number(options.rate, 1e-6, 1e8)},
      {"writes", "the fraction that are SET and WAIT (0.1)", number(options.writes, 0, 1)},
      {"start", "seconds from the program's start to the loaded phase (2)", number(options.start, 0)},
      {"seconds", "the length of the loaded phase (10)", number(options.seconds, 0)},
      {"patience", "seconds to wait for the last replies (10)", number(options.patience, 0)},
      {"burst-at", "seconds into the loaded phase at which to send a burst; repeatable", burst},
      {"burst-bytes", "what a burst sends to each of its servers (64000)", number(options.burst_bytes, 1, 1e8)},
      {"burst-stride", "a burst goes to the primary of every Nth group (1)", number(options.burst_stride, 1)},
  };
}

}  // namespace

Options parse_options(int argc, char** argv) {
  Options options;
  const std::vector<Flag> flags = flags_for(options);
  parse_flags(argc, argv, flags);
  if (options.client >= options.clients) {
    show_usage(flags);
  }
  std::ranges::sort(options.bursts);
  return options;
}

}  // namespace corvid
