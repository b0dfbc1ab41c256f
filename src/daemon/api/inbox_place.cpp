#include "daemon/api/inbox_place.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <ranges>

#include "table/text.h"

namespace emberline {

namespace {
constexpr std::size_t owed_max = 32;
}  // namespace

InboxPlace::InboxPlace(std::string_view after) {
    std::vector<std::string> parts;
    boost::split(parts, after, [](char letter) { return letter == inbox_mark; });
    place_ = parts.front();
    for (const std::string& part : parts | std::views::drop(1)) {
        const std::size_t point = part.find('.');
        if (const std::optional<LogIndex> index = parse_number<LogIndex>(part.substr(0, point))) {
            owe(*index, parse_number<NameCode>(part.substr(point + 1)).value_or(0));
        } else {
            place_ = part;
        }
    }
}

std::string InboxPlace::cursor_for(const std::string& entry) const {
    std::string cursor = entry;
    for (const auto& [index, topic] : owed_) {
        cursor += fmt::format("{}{}.{}", inbox_mark, index, topic);
    }
    return entry == place_ ? cursor : cursor + inbox_mark + place_;
}

void InboxPlace::reach(LogIndex index, std::string cursor) {
    if (owed_.erase(index) == 0) {
        place_ = std::move(cursor);
    }
}

// An application needs only the last of each topic, so the oldest that has a sequel makes room.
void InboxPlace::owe(LogIndex index, NameCode topic) {
    owed_[index] = topic;
    if (owed_.size() > owed_max) {
        const auto spare = std::ranges::find_if(owed_, [&](const auto& one) {
            return std::ranges::count(owed_ | std::views::values, one.second) > 1;
        });
        owed_.erase(spare != owed_.end() ? spare : owed_.begin());
    }
}

bool InboxPlace::owes_before(LogIndex index, std::string_view topic) const {
    return std::ranges::any_of(
        owed_, [&](const auto& one) { return one.first < index && one.second == code_of(topic); });
}

void InboxPlace::note_given(LogIndex index, std::string_view topic) {
    std::erase_if(owed_, [&](const auto& one) {
        return one.first < index && one.second == code_of(topic) && topic != message_topic;
    });
}

}  // namespace emberline
