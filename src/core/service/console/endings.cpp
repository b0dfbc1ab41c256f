#include "core/service/console/endings.h"

#include "core/service/console/tagging.h"

namespace emberline {

namespace {

// A name's low half finds a word. That has the name's top bits, and below them the ending.
constexpr std::uint32_t state_mask = 3;  // counted from `expired`
constexpr std::uint32_t lost_targets_flag = 4;
constexpr std::uint32_t format_1_flag = 8;
constexpr std::uint32_t name_mask = ~std::uint32_t{15};
constexpr auto first_state = static_cast<std::uint32_t>(CommandState::expired);
static_assert(first_state + state_mask + 1 == command_state_names.size());

std::uint32_t top_of(std::uint64_t name) {
    return static_cast<std::uint32_t>(name >> 32U) & name_mask;
}

}  // namespace

void Endings::keep(const CommandRecord& command) {
    if (!has_key(command) || command.progress.state <= CommandState::accepted) {
        return;
    }
    const bool lost_all_targets = !command.submission.targets.empty() && remaining_targets(command).empty();
    for (const std::uint64_t name : hashes_of(command.submission)) {
        keep(name, {command.progress.state, lost_all_targets, command.from_format_1});
    }
}

void Endings::keep(std::uint64_t name, CommandEnding ending) {
    const std::uint32_t word = top_of(name) | (static_cast<std::uint32_t>(ending.state) - first_state) |
                               (ending.lost_all_targets ? lost_targets_flag : 0) |
                               (ending.from_format_1 ? format_1_flag : 0);
    if (std::ranges::count(pages_.words_of(name), word) == 0) {
        pages_.add(name, word);
    }
}

std::optional<CommandEnding> Endings::find(const Submission& retry) const {
    for (const std::uint64_t name : hashes_of(retry)) {
        if (const std::optional<CommandEnding> ending = find(name)) {
            return ending;
        }
    }
    return std::nullopt;
}

// A retry's ticket may have ended the first one's doubt.
std::optional<CommandEnding> Endings::find(std::uint64_t name) const {
    std::optional<CommandEnding> found;
    for (const std::uint32_t word : pages_.words_of(name)) {
        if ((word & name_mask) == top_of(name) && (!found || found->state == CommandState::in_doubt)) {
            found = {static_cast<CommandState>(first_state + (word & state_mask)),
                     (word & lost_targets_flag) != 0, (word & format_1_flag) != 0};
        }
    }
    return found;
}

}  // namespace emberline
