#include "rootfs/import/config.h"

#include "base/error.h"
#include "rootfs/import/json_fields.h"

namespace simclock::rootfs {

Config parse_config(const std::string& json) try {
  using Words = std::vector<std::string>;
  const Json whole = Json::parse(json);
  const Json config = field(whole, "config");
  const Json health = field(config, "Healthcheck");
  const auto span = [&](const char* key) { return Duration(field<int64_t>(health, key)); };
  Words volumes;
  for (const auto& [path, nothing] : field<Json::object_t>(config, "Volumes")) {
    volumes.push_back(path);
  }
  return {.layer_digests = field<Words>(field(whole, "rootfs"), "diff_ids"),
          .entrypoint = field<Words>(config, "Entrypoint"),
          .command = field<Words>(config, "Cmd"),
          .environment = field<Words>(config, "Env"),
          .user = field<std::string>(config, "User"),
          .working_folder = field<std::string>(config, "WorkingDir"),
          .stop_signal = field<std::string>(config, "StopSignal"),
          .volumes = volumes,
          .health = {field<Words>(health, "Test"), span("Interval"), span("Timeout"), span("StartPeriod"),
                     span("StartInterval"), field<int64_t>(health, "Retries")}};
} catch (const Json::exception& error) {
  throw InputError(std::string("its configuration is damaged: ") + error.what());
}

}  // namespace simclock::rootfs
