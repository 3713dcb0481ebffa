#include "scenario/units.h"

#include <gtest/gtest.h>

#include <map>

#include "base/error.h"
#include "scenario/shadow/quantities.h"

namespace simclock::scenario {
namespace {

TEST(Units, ReadsSpansOfTimeExactly) {
  for (const char* text :
       {"100us", "100 us", "100µs", "100 μs", "0.1ms", "1e5ns", "100 microseconds", "100\u00a0us", ".0001s"}) {
    EXPECT_EQ(parse_duration(text), 100us) << text;
  }
  EXPECT_EQ(parse_duration("0"), 0ns);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  EXPECT_EQ(parse_duration("2 min 3 secs"), 123s);
  EXPECT_EQ(parse_duration("86400.000000001s"), 24h + 1ns);
  EXPECT_EQ(parse_signed_duration("-5ms"), -5ms);
}

TEST(Units, RefusesWhatIsNoSpanOfTime) {
  for (const char* text :
       {"", "5", "ms", "-1s", "5 parsecs", "1,5s", "nan s", "inf s", "1e30s", "5mss", "5s5", "5Mbps"}) {
    EXPECT_THROW(parse_duration(text), InputError) << text;
  }
}

TEST(Units, TellsBitsFromBytes) {
  for (const char* text : {"8Gbps", "8 Gbit/s", "8 Gb/s", "8gbps", "8 Gbit", "8000 Mbits/sec", "1GBps", "1 GB/s",
                           "8e9bps", "8 gigabits"}) {
    EXPECT_EQ(parse_bandwidth(text).bits_per_second, 8'000'000'000U) << text;
  }
  EXPECT_EQ(parse_bandwidth("1MiB/s").bits_per_second, 8U << 20);
  for (const char* text : {"10", "10G", "10GB", "0bps", "-1Mbps", "1000Tbps", "fast", "5ms"}) {
    EXPECT_THROW(parse_bandwidth(text), InputError) << text;
  }
}

TEST(Units, ReadsEverySpellingOfShadows) {
  const std::map<std::string, uint64_t> prefixes{
      {"", 1},          {"K", 1e3},     {"kilo", 1e3},    {"M", 1e6},     {"mega", 1e6},    {"G", 1e9},
      {"giga", 1e9},    {"T", 1e12},    {"tera", 1e12},   {"Ki", 0x1p10}, {"kibi", 0x1p10}, {"Mi", 0x1p20},
      {"mebi", 0x1p20}, {"Gi", 0x1p30}, {"gibi", 0x1p30}, {"Ti", 0x1p40}, {"tebi", 0x1p40}};
  for (const auto& [prefix, scale] : prefixes) {
    for (const std::string number : {"3", "3 ", "+3  "}) {
      const std::string scaled = number + prefix;
      for (const char* suffix : {"", "bit", "bits"}) {
        EXPECT_EQ(parse_shadow_bandwidth(scaled + suffix).bits_per_second, 3 * scale) << scaled << suffix;
      }
      for (const char* suffix : {"", "B", "byte", "bytes"}) {
        EXPECT_EQ(parse_bytes(scaled + suffix), 3 * scale) << scaled << suffix;
      }
    }
  }
  const std::map<Duration, std::vector<std::string>> times{
      {3ns, {"ns", "nanosecond", "nanoseconds"}},        {3us, {"us", "μs", "microsecond", "microseconds"}},
      {3ms, {"ms", "millisecond", "milliseconds"}},      {3s, {"", "s", "sec", "secs", "second", "seconds"}},
      {3min, {"m", "min", "mins", "minute", "minutes"}}, {3h, {"h", "hr", "hrs", "hour", "hours"}}};
  for (const auto& [time, units] : times) {
    for (const std::string& unit : units) {
      EXPECT_EQ(parse_shadow_time("3 " + unit), time) << unit;
    }
  }
}

TEST(Units, ReadsSizesAndQueues) {
  EXPECT_EQ(parse_bytes("512KB"), 512'000U);
  EXPECT_EQ(parse_bytes("1.5 KiB"), 1536U);
  EXPECT_EQ(parse_bytes("64_000 bytes"), 64'000U);
  EXPECT_THROW(parse_bytes("1Mb"), InputError);
  EXPECT_EQ(parse_queue_size("100 packets"), (QueueSize{100, true}));
  EXPECT_EQ(parse_queue_size("1 packet"), (QueueSize{1, true}));
  EXPECT_EQ(parse_queue_size("30000"), (QueueSize{30'000, false}));
  EXPECT_THROW(parse_queue_size("1.5 packets"), InputError);
}

TEST(Units, ReadsFractionsDriftsAndIntegers) {
  EXPECT_EQ(parse_probability("0.1%"), 0.001);
  EXPECT_EQ(parse_probability("0.001"), 0.001);
  EXPECT_THROW(parse_probability("5"), InputError);
  EXPECT_EQ(parse_drift("-20 ppm"), -20'000);
  EXPECT_THROW(parse_drift("20"), InputError);
  EXPECT_EQ(parse_integer("1e6", 0, 1'000'000), 1'000'000);
  EXPECT_THROW(parse_integer("2.5", 0, 9), InputError);
  EXPECT_EQ(parse_seed("18446744073709551615"), UINT64_MAX);
  EXPECT_THROW(parse_seed("18446744073709551616"), InputError);
}

TEST(Units, ReadsListsOfSeeds) {
  EXPECT_EQ(parse_seeds("9,1..3,2"), (std::vector<uint64_t>{1, 2, 3, 9}));
  for (const char* text : {"", "3..1", "1..", "1,,2", "0..18446744073709551615"}) {
    EXPECT_THROW(parse_seeds(text), InputError) << text;
  }
}

TEST(Units, FormatsForPeople) {
  EXPECT_EQ(format_duration(24'123ns), "24.1 us");
  EXPECT_EQ(format_duration(600s), "600 s");
  EXPECT_EQ(format_bytes(14'400'000'000), "14.4 GB");
}

}  // namespace
}  // namespace simclock::scenario
