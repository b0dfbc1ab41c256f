// What a console knows of one unit.
#pragma once

#include "core/port/config.h"
#include "core/service/console/command.h"

namespace emberline {

inline constexpr std::uint8_t battery_percent_max = 100;

// What a unit's application says of it.
struct UnitState {
    std::optional<std::uint8_t> battery_percent;
    std::string text;  // a short text, such as "closed"
    bool operator==(const UnitState&) const = default;
};

// Why it cannot travel, in words; nothing if it can.
[[nodiscard]] std::optional<std::string> state_fault(const UnitState& state);

struct LastCommand {
    Entry entry;
    ReceiptState receipt = ReceiptState::unknown;
    std::string reason;
    bool is_receipt_proven = false;       // to this console. Otherwise any unit could have made it up
    bool is_done_by_former_unit = false;  // and not, as far as is known, by its replacement
};

struct UnitStatus {
    // Whether it answered a census in the last two minutes. Nothing if none was finished in that time.
    std::optional<bool> heard;
    std::optional<Duration> heard_age;  // of its last answer
    UnitState state;
    std::optional<Duration> state_age;    // when the unit last stood by that text
    std::optional<Duration> battery_age;  // older if a receipt brought the text
    std::optional<LastCommand> last_command;
    bool knows_last_command = true;  // false if it may lie in a part of the log that this console lacks
};

}  // namespace emberline
