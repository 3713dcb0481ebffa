#include "common/flags.h"

#include <getopt.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace corvid {

std::string numbered(std::string pattern, uint64_t number) {
  const size_t mark = pattern.find('%');
  return mark == std::string::npos ? pattern : pattern.replace(mark, 1, std::to_string(number));
}

void show_usage(const std::vector<Flag>& flags) {
  std::fprintf(stderr, "usage: %s [--FLAG VALUE]...\n", program_invocation_short_name);
  for (const Flag& flag : flags) {
    std::fprintf(stderr, "  --%-13s %s\n", flag.name, flag.help);
  }
  std::exit(2);
}

void parse_flags(int argc, char** argv, const std::vector<Flag>& flags) {
  std::vector<option> table(flags.size() + 1);
  std::ranges::transform(flags, table.begin(), [](const Flag& flag) { return option{flag.name, required_argument}; });
  int which = 0;
  for (int result = 0; (result = getopt_long(argc, argv, "", table.data(), &which)) != -1;) {
    if (result != 0) {
      show_usage(flags);
    }
    if (!flags[which].store(optarg)) {
      std::fprintf(stderr, "%s: --%s cannot be '%s'\n", program_invocation_short_name, flags[which].name, optarg);
      show_usage(flags);
    }
  }
  if (optind != argc) {
    show_usage(flags);
  }
}

}  // namespace corvid
