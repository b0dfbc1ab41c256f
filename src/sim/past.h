#pragma once

#include "core/port/config.h"
#include "core/port/disk.h"

namespace emberline {

// What a mesh has been through before a run begins. None of its messages was a command, so its log is empty.
struct EarlierUse {
    ViewNumber views = 0;
    Stamp stamp = 0;
    std::uint64_t messages = 0;
};

// A node's data folder after that past and a power cut, with founders as the voters and no source.
[[nodiscard]] Records records_after(const EarlierUse& past, const NodeConfig& config);

}  // namespace emberline
