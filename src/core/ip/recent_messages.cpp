#include "core/ip/recent_messages.h"

#include <utility>

namespace emberline::ip {

namespace {

constexpr Duration keep_time = std::chrono::seconds{14};
constexpr std::size_t kept_max = 8192;

}  // namespace

bool RecentMessages::follow_view() {
    const Membership& view = order_.membership();
    if (view.number == view_) {
        return false;
    }
    // Any source index may have changed hands in the views between.
    const bool is_next = std::exchange(view_, view.number) + 1 == view.number;
    std::erase_if(kept_, [&](const auto& kept) {
        const auto [stamp, source] = kept.first;
        return !is_next || ((view.source_indexes_changed >> source & 1U) != 0 && stamp > view.start);
    });
    return true;
}

bool RecentMessages::add(const Message& message) {
    if (kept_.contains(name_of(message))) {
        return false;
    }
    kept_.emplace(name_of(message), Kept{message, {}});
    if (kept_.size() > kept_max) {
        const bool has_passed = kept_.begin()->first.first <= order_.watermarks().commit_point.through;
        kept_.erase(has_passed ? kept_.begin() : std::prev(kept_.end()));
    }
    return true;
}

void RecentMessages::retire(Instant now) {
    const Stamp commit_point = order_.watermarks().commit_point.through;
    for (auto next = kept_.begin(); next != kept_.end() && next->first.first <= commit_point;) {
        const Instant passed = next->second.passed.value_or(now);
        next->second.passed = passed;
        next = now > passed + keep_time ? kept_.erase(next) : std::next(next);
    }
}

const Message* RecentMessages::find(MessageName name) const {
    const auto found = kept_.find(name);
    return found == kept_.end() ? nullptr : &found->second.message;
}

std::vector<MessageName> RecentMessages::names_after(Stamp stamp) const {
    std::vector<MessageName> names;
    for (auto next = kept_.lower_bound({stamp + 1, 0}); next != kept_.end(); ++next) {
        names.push_back(next->first);
    }
    return names;
}

}  // namespace emberline::ip
