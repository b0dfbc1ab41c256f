// One target's word on one entry, as a transport takes it to that entry's console.
#pragma once

#include "core/service/command/entry.h"

namespace emberline {

// A receipt names an entry by its index, and in a log that has forked an index may mean another command. So
// it also carries a little of that entry's hash, which covers all before it.
enum class LogMark : std::uint16_t { none };
inline constexpr unsigned log_mark_bits = 8 * sizeof(LogMark);
constexpr LogMark mark_of(LogHash hash) {
    return static_cast<LogMark>(hash % 0xffff + 1);
}

struct TargetReceipt {
    enum class Word : std::uint8_t { done, delivered, failed };

    LogIndex index = 0;
    std::uint16_t place = 0;  // of its writer among the entry's targets; in a zone, its id
    Word word{};
    BootTag boot{};  // of its writer, so that twins show
    LogMark mark{};
    bool operator==(const TargetReceipt&) const = default;
};

}  // namespace emberline
