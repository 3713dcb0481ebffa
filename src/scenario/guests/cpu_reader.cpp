#include "scenario/guests/cpu_reader.h"

#include <cctype>
#include <charconv>
#include <cmath>

#include "scenario/units.h"

namespace simclock::scenario {
namespace {

Cpu::Model read_model(const Field& field) {
  return field.choice<Cpu::Model>({{"modelled", Cpu::Model::kModelled},
                                   {"free", Cpu::Model::kFree},
                                   {"measured", Cpu::Model::kMeasured},
                                   {"default", Cpu{}.model}});
}

}  // namespace

uint32_t parse_speed(const std::string& text) {
  double factor = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, factor).ptr != end || std::isnan(factor) || factor < 0.001 || factor > 1000) {
    throw InputError("'" + text +
                     "' is not a speed: write a factor from 0.001 to 1000, such as 2 for cores that are twice as fast");
  }
  return std::lround(factor * 1000);
}

uint32_t parse_quota(const std::string& text) {
  double cores = 0;
  const char* end = text.data() + text.size();
  if (text != "max" &&
      (std::from_chars(text.data(), end, cores).ptr != end || std::isnan(cores) || cores < 0.001 || cores > 1000)) {
    throw InputError("'" + text + "' is not a quota: write a number of cores from 0.001 to 1000, such as 1.5, or max");
  }
  return std::lround(cores * 1000);
}

void check_quota(uint32_t thousandths, const Cpu& cpu) {
  if (thousandths > 0 && cpu.budget_for(thousandths) < 1ms) {
    throw InputError("as on Linux, a quota must give at least 1ms in each period of " + format_duration(cpu.period));
  }
}

Cpu read_cpu(const Field& field, ProfileFiles& profiles) {
  Cpu cpu;
  if (!field.is_map()) {
    if (const std::string text = field.text(); !text.empty() && std::isdigit(static_cast<uint8_t>(text[0])) != 0) {
      field.fail("to give a guest cores, write cpu: {cores: " + text + "}");
    }
    cpu.model = read_model(field);
    return cpu;
  }
  field.allow_keys({"model", "cores", "speed", "profile", "quota", "period"});
  if (const auto model = field.find("model")) {
    cpu.model = read_model(*model);
  }
  cpu.cores = field.integer_or("cores", cpu.cores, 1, Cpu::kMaxCores);
  field.read("speed", cpu.speed_thousandths, parse_speed);
  field.read("profile", cpu.profile, [&](const std::string& path) { return profiles.add(path); });
  field.read("period", cpu.period, parse_duration);
  if (cpu.period < 1ms || cpu.period > 1s || cpu.period % 1us != 0ns) {
    field.require("period").fail("as on Linux, it must be whole microseconds, from 1ms to 1s");
  }
  if (const auto quota = field.find("quota")) {
    cpu.quota_thousandths = quota->as(parse_quota);
    quota->blame([&] { check_quota(cpu.quota_thousandths, cpu); });
  }
  return cpu;
}

void check_cpu_of_vm(const Field& field, const Cpu& cpu) {
  if (cpu.model == Cpu::Model::kMeasured) {
    field.fail("a guest of kind: vm cannot have cpu: measured");
  }
  if (cpu.cores != 1) {
    field.require("cores").fail("a guest of kind: vm has one core");
  }
  if (cpu.speed_thousandths != Cpu{}.speed_thousandths) {
    field.require("speed").fail("a guest of kind: vm has only the usual speed");
  }
  if (cpu.profile != Cpu{}.profile) {
    field.require("profile").fail("a guest of kind: vm has only the built-in profile");
  }
}

}  // namespace simclock::scenario
