#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "common/clock.h"

namespace corvid {

using Json = nlohmann::json;

// One call to etcd's JSON gateway, such as /v3/lease/grant. Empty if the member refuses it or is too slow.
std::optional<Json> call_etcd(const std::string& member, const std::string& path, const Json& request,
                              Duration timeout);

}  // namespace corvid
