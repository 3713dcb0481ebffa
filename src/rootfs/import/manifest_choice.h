#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rootfs/import/manifest.h"

namespace simclock::rootfs {

// The only image that guests can run, among those that have this name, tag or digest unless it is empty. Of builds for
// several levels of x86-64 it is the highest up to `level`, or else the lowest. Throws InputError.
Manifest choose_manifest(std::vector<Manifest> manifests, const std::string& name, int level = 1);

// With Docker's defaults: redis and docker.io/library/redis:latest both give redis:latest.
std::string usual_name(std::string_view name);

// Whether `asked` names an image whose own name is `own`.
bool is_name_for(std::string_view asked, std::string_view own);

}  // namespace simclock::rootfs
