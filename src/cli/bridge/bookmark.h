#pragma once

#include <string>

#include "core/base/types.h"

namespace emberline {

// The last entry that the broker has taken.
struct Bookmark {
    LogIndex index = 0;
    std::string hash;  // empty before the first entry, and in a cursor of an earlier release
    bool operator==(const Bookmark&) const = default;
};

}  // namespace emberline
