// When a command was given, by whom, and what about. standing.h judges commands by these alone.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/clock/clock_name.h"

namespace emberline {

// The command was given between these two times of that clock. They say nothing against another clock's.
struct ClockSpan {
    ClockName clock{};
    std::optional<Stamp> start;
    Stamp end = 0;
    bool operator==(const ClockSpan&) const = default;
};
inline constexpr std::size_t clock_spans_max = 2;

// The command was given between these two times of the order's clock. No span ends after its entry's stamp.
struct Span {
    std::optional<Stamp> start;  // nothing: at any time before its end
    Stamp end = 0;
    // Where the order's clock is broken, that span is wide, and many commands have the same. Their consoles'
    // clocks can still tell those apart.
    std::vector<ClockSpan> on_clocks;
    bool operator==(const Span&) const = default;
};

// Whoever can put its own commands in order: one boot of a machine, a browser, or a run of the bridge.
struct Giver {
    std::uint16_t name = 0;
    std::uint32_t count = 0;  // rises with each command, as milliseconds do, and wraps around
    bool is_token = false;    // both come from the retry key, so every try of the command has the same
    bool operator==(const Giver&) const = default;
};

// From a name and a count of any length.
constexpr Giver giver_of(std::uint64_t name, std::uint64_t count, bool is_token) {
    return {static_cast<std::uint16_t>(name ^ name >> 16U ^ name >> 32U ^ name >> 48U),
            static_cast<std::uint32_t>(count), is_token};
}

// A topic is what a command sets at its targets: a word, spelled as plain_name() does. Empty for none.
inline constexpr std::string_view gate_topic = "gate";
inline constexpr std::string_view siren_topic = "siren";
inline constexpr std::string_view message_topic = "message";  // no message supersedes another

}  // namespace emberline
