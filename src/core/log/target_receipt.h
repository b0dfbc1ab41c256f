// One target's word on one entry, as a transport takes it to that entry's console.
#pragma once

#include "core/base/types.h"

namespace emberline {

struct TargetReceipt {
    enum class Word : std::uint8_t { done, delivered, failed };

    LogIndex index = 0;
    std::uint16_t place = 0;  // of its writer among the entry's targets; in a zone, its id
    Word word{};
    BootTag boot{};  // of its writer, so that twins show
    bool operator==(const TargetReceipt&) const = default;
};

}  // namespace emberline
