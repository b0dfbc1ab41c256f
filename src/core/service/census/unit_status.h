// What a console knows of one unit.
#pragma once

#include "core/entry/target_receipt.h"
#include "core/port/config.h"
#include "core/service/console/command.h"

namespace emberline {

inline constexpr std::uint8_t battery_percent_max = 100;

inline constexpr std::size_t topics_max = 8;  // of one unit

struct TopicReport {
    std::string name;
    std::optional<bool> is_ready;  // a program serves it. Nothing if none is expected
    bool has_position = false;     // which the unit's state gives
    LogIndex index = 0;            // of its last standing command; 0 if there is none
    // Of that command. The node fills these in.
    LogMark mark{};
    ReceiptState receipt = ReceiptState::delivered;
    std::string reason;
    bool operator==(const TopicReport&) const = default;
};

// What a unit's application says of it.
struct UnitState {
    std::optional<std::uint8_t> battery_percent;
    std::string text;  // a short text, such as "closed"
    std::vector<TopicReport> topics;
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
