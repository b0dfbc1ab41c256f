#include "core/service/console/endings.h"

#include "core/service/console/tagging.h"

namespace emberline {

namespace {

// A name's low half finds a word. That has the name's top bits, and below them the ending. Disk formats 4 and
// 5 had the same pages, where the second state was "cancelled".
constexpr std::array states{CommandState::expired, CommandState::expired, CommandState::in_doubt,
                            CommandState::unsent};
constexpr std::uint32_t predates_tags_flag = 8;
constexpr std::uint32_t name_mask = ~std::uint32_t{15};

std::uint32_t top_of(std::uint64_t name) {
    return static_cast<std::uint32_t>(name >> 32U) & name_mask;
}

}  // namespace

void Endings::keep(const CommandRecord& command) {
    if (!has_key(command) || command.progress.state <= CommandState::accepted) {
        return;
    }
    const auto state =
        static_cast<std::uint32_t>(std::ranges::find(states, command.progress.state) - states.begin());
    for (const std::uint64_t name : hashes_of(command.submission)) {
        const std::uint32_t word = top_of(name) | state | (command.predates_tags ? predates_tags_flag : 0);
        if (std::ranges::count(pages_.words_of(name), word) == 0) {
            pages_.add(name, word);
        }
    }
}

// A retry's ticket may have ended the first one's doubt.
std::optional<CommandEnding> Endings::find(const Submission& retry) const {
    std::optional<CommandEnding> found;
    for (const std::uint64_t name : hashes_of(retry)) {
        for (const std::uint32_t word : pages_.words_of(name)) {
            if ((word & name_mask) == top_of(name) && (!found || found->state == CommandState::in_doubt)) {
                found = {states.at(word % states.size()), (word & predates_tags_flag) != 0};
            }
        }
    }
    return found;
}

}  // namespace emberline
